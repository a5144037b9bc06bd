# An INSERT can store another value than it was given

**How it showed.** Into columns `(BIGINT, TEXT, INT)`, `INSERT ... SELECT *, '007' FROM one_column` stored the text `7`. With a `DATE` in the last place, a timestamp lost its time of day.
And `VALUES (9007199254740993, ...), (2::float8, ...)` stored 9007199254740992, if any of its values was `now()` or a subquery. Both statements succeeded.

**The cause.** Both are in [`insert::query`](../crates/language/query/src/write/insert.rs). It takes the constants after a `*` to fill the table's last columns, and casts them to those columns' types, although the
list may be shorter than the table. And it runs such a `VALUES` as a query, which gives all the rows one type for each position. PostgreSQL converts each value straight to its column's type.

**What was tried.** No fix.

**The test.** `test_an_insert_stores_the_values_that_it_was_given` in [`tests/test_known_issues_rechecked.py`](../tests/test_known_issues_rechecked.py), which is expected to fail.
