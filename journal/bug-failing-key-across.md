# A key that failed on two streams' values was left out silently

**How it showed.** A view grouped by `12 / (a + c)`, with `a` and `c` from different streams, and one combination divided by zero. `SELECT *` failed, as it should. But a read with `WHERE q > 0`,
or a view with such a `HAVING`, answered without that combination and without an error.

**The cause.** A failed key is NULL, so a condition on a key that can fail must also visit those groups. Only keys of one stream were known to be able to fail.

**The fix.** [Any key whose own expression can fail](../crates/engine/serve/src/gateway/compile.rs) counts too.

**The test.** `test_a_key_that_fails_on_two_tables_values_is_not_left_out` in [`test_rewritten_queries.py`](../tests/sql/test_rewritten_queries.py).

**The cost.** A lookup by such a key visits one more slice.
