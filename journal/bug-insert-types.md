# An INSERT stored other values than it was given

**How it showed.** `INSERT INTO t SELECT s.*, '007' FROM s` stored `'7'` in a text, and a timestamp lost its time of day, if the table had more columns than the query.
With `now()` or a subquery anywhere in `VALUES`, 9007199254740993 was stored as ...992, because another row had a double in that column.

**The cause.** A quoted constant after a `*` was given the type of a column counted from the table's end. And such a `VALUES` runs as a query, which brings each column's rows to one type.

**The fix.** [The columns of each `*` are counted](../crates/language/sql/src/write/insert.rs), and each row's value is converted for its column by itself.

**The test.** `test_a_write_stores_what_postgresql_does` in [`test_rewritten_queries.py`](../tests/sql/test_rewritten_queries.py).

**The cost.** After a `*` over a system table, or over a subquery that has a parameter, a quoted constant or a NULL for a column that is not a text needs a cast.
