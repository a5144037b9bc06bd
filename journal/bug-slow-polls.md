# Many dashboards that poll wait for seconds

**This is not fixed, and nothing has been tried beyond [keeping reads](kept-reads.md).** No answer is wrong.

**How it shows.** In the benchmark, 400 pollers of `peaks` at 2M events/s had a p99 wait of 11 s, and subscribers were 2.9 s stale, against 0.5 s without them.

**The cause,** as far as it is known: a poll that is not kept scans its view, and such scans queue behind one another. Why subscribers suffer too has not been found.

**The test.** `test_dashboards_that_poll_are_answered_in_time_and_delay_no_subscriber` in [`test_known_issues_staleness.py`](../tests/test_known_issues_staleness.py), which is expected to fail.
A hundred pollers of 300,000 rows on one worker waited up to 11.5 s on a busy host. At that size the subscriber stayed fresh, so the test shows only the waits.
