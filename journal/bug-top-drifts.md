# The overall top 50 of `task_peaks` falls behind in a long run

**This is not fixed, and no fix has been tried.**

**How it shows.** [On ten machines](ten-machines.md#fifteen-minutes-without-a-range), at 2 million events a second, the dashboards of the overall top 50 had a p99 of 4.3 s, and 5.3 s in the fifteenth minute.

**The cause.** It is not known. We suspect the [near ties](near-ties.md) in `matches`.

**The test.** [`test_known_issues_full_size.py`](../tests/test_known_issues_full_size.py) is that run on one host. It is too large for `scripts/test`, which skips it, and it has not been run in that form.
