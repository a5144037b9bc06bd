# A backfill ignored the memory limit

**How it showed.** A view of every record was created over a long log. Workers were killed for memory 86 times in 90 s, and again after a restart.

**The cause and the fix.** The limit only refused input. It now holds for builds too, and [suspends the view](views-apart.md).

**The test.** `test_a_backfill_that_would_pass_the_workers_limit_is_suspended` in [`test_isolation.py`](../tests/isolation/test_isolation.py).

**Checked again.** The view was suspended, no worker was killed, and `peaks` stayed within 1.5 s. It was 6.5 s stale only while the whole cluster was being restarted.
