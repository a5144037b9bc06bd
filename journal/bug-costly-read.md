# One read stopped all input after its reader had left

**How it showed.** One `SELECT` with a long `LIKE` and a timeout of 2 s had all writes refused a minute later.

**The cause and the fix.** Workers ran a read to its end. The work for one row is now limited, and reads [run in slices](reads-on-workers.md) that stop when nobody waits.

**The test.** `test_a_costly_statement_is_refused` in [`test_costly_sql.py`](../tests/isolation/test_costly_sql.py), and `test_workers_stop_a_read_that_has_timed_out` in [`test_large_reads.py`](../tests/reads/test_large_reads.py).

**Checked again.** The read is refused with 54001, and no write is. `peaks` stayed within 0.7 s for the minute after it. On a far busier host it was up to 2.5 s stale before the read, and 3.9 s after it.
