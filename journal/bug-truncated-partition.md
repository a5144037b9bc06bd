# TRUNCATE of a partition empties the whole table

**How it showed.** `TRUNCATE t PARTITION (a = 2)`, as Hive writes it, deleted every row of `t`. In PostgreSQL it is a syntax error.

**The cause.** The parser accepts other systems' clauses, and [`change::target`](../crates/language/query/src/write/change.rs) does not look at those of `TRUNCATE`.
It also passes over `ON CLUSTER`, and the column names in `UPDATE t AS x (b, a)`. An `UPDATE` may call a window function or `generate_series`, which PostgreSQL refuses.

**What was tried.** No fix. Refusing those clauses would do.

**The test.** `test_truncating_a_partition_does_not_empty_the_table` in [`tests/test_known_issues_rechecked.py`](../tests/test_known_issues_rechecked.py), which is expected to fail.
