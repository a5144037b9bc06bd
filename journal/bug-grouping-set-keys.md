# A key is not NULL in a grouping set that lacks it

**How it showed.** These differ from PostgreSQL 15, in reads and in views alike.

- `SELECT k, a FROM (SELECT a AS k, a FROM t) x GROUP BY ROLLUP (k, a)` gives each finest row twice, and no subtotal.
- `SELECT 5 AS k, count(*) FROM t GROUP BY ROLLUP (1)` has 5 in its total, in place of NULL.
- `SELECT CAST(a AS bigint) FROM t GROUP BY a, ROLLUP (a::bigint)` is never NULL.

**The cause.** The rewriting of grouping sets finds keys by their text, after it has replaced each column by what that is computed from. So two columns
with one source are one key, and two spellings of one expression are two. A constant in the select list is left as it is.

A lesser difference was found beside it. The parser takes `NOT EXISTS (...)` for one operand, so `NOT EXISTS (...) IS NULL` applies `NOT` first, where PostgreSQL applies it last.
No other pair among 50 operators gave another value, in 8,334 expressions without parentheses, but for a cast that follows `ESCAPE`.

**What was tried.** No fix.

**The tests.** `test_a_key_is_null_in_the_grouping_sets_that_lack_it` and `test_not_binds_less_tightly_than_is` in [`tests/test_known_issues_rechecked.py`](../tests/test_known_issues_rechecked.py), which are expected to fail.
