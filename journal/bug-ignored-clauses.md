# TRUNCATE of one partition deleted every row

**How it showed.** `TRUNCATE t PARTITION (a = 2)`, which PostgreSQL refuses, emptied the table. `UPDATE` ran window functions and set-returning ones in its `SET`, and ignored new names for its table's columns.

**The cause.** The parser accepts other dialects' clauses, and these were not looked at. An `UPDATE` becomes a `SELECT`, where such functions are allowed.

**The fix.** [Each is refused](../crates/language/sql/src/write/change.rs).

**The test.** `test_a_write_stores_what_postgresql_does` in [`test_rewritten_queries.py`](../tests/sql/test_rewritten_queries.py).

**The cost.** None.
