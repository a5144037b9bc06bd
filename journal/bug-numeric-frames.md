# A RANGE frame over a NUMERIC misses rows at its edge

**How it showed.** Over the values 0.3 and 1.0, `count(*) OVER (ORDER BY n RANGE BETWEEN 0.7 PRECEDING AND CURRENT ROW)` leaves 0.3 out of the frame of 1.0.
Also, `ntile(k)` is NULL for a whole partition if `k` is NULL in its first row. PostgreSQL starts at the first `k` that is not.

**The cause.** [`range_bound`](../crates/language/sql/src/bind/query/windows.rs) computes exactly only for a `DECIMAL(p,s)`, and takes any other `NUMERIC` for a double.
[`ntile`](../crates/language/execute/src/window.rs) reads its argument in the first row only.

**The fix.** The limit is computed as a `NUMERIC`. An `ntile` whose argument is NULL in the first row and not in another is refused by name. There is no other cost.

**The test.** `test_a_window_has_postgresqls_rows` in [`test_windows_kept_reads_and_modes.py`](../tests/sql/test_windows_kept_reads_and_modes.py).
