# Two keys of a ROLLUP that had the same value were taken for one

**How it showed.** `SELECT k, a, count(*) FROM (SELECT a AS k, a FROM t) x GROUP BY ROLLUP (k, a)` gave `a`, and not NULL, in the rows for `k` alone.
`SELECT 5 AS k ... GROUP BY ROLLUP (1)` gave 5 in the total's row. So did a key that was spelled in two ways. Reads and views did the same.

**The cause.** Keys were compared after the subquery's columns had been replaced by their values. A constant was never taken for a key.

**The fix.** [Columns are compared](../crates/language/sql/src/bind/query/grouping_sets.rs) by their relation and name, and expressions by what they compute from those. A constant as a key that only some sets have is refused.

**The test.** [`test_rewritten_queries.py`](../tests/sql/test_rewritten_queries.py).

**The cost.** That refusal.
