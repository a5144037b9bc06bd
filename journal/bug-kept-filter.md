# A kept aggregate can filter groups in place of rows

**How it showed.** Over the values 1.0, 1.00 and 1.00, `SELECT count(*) FROM t WHERE scale(n) = 2 GROUP BY n` gives 2 until it is kept, and then no row.
The same happens to an interval, since a month equals 30 days.

**The cause.** [A kept aggregate](../crates/language/sql/src/kept/aggregate.rs) leaves to its reader any condition that reads only its keys. That is right only if equal keys are identical.

**The fix.** A condition on a `NUMERIC`, an interval, a double or an array stays in the hidden view, unless it only compares the key.

**The test.** `test_a_kept_aggregate_filters_rows_and_not_groups` in [`test_windows_kept_reads_and_modes.py`](../tests/sql/test_windows_kept_reads_and_modes.py).

**The cost.** Reads that differ in such a condition no longer share a hidden view.
