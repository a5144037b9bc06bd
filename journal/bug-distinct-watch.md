# A subscription to a large `COUNT(DISTINCT)` falls far behind

**This is not fixed, and no fix has been tried.**

**How it shows.** With 12 million distinct values and ten new records a second, a subscriber to the one-row view got one version in 25 s, and the gateway took 2.3 GB, and over 2.5 GB in a later run.
Other views once went 6 s stale beside it. They now stay under 2 s, since reads [run in slices](reads-on-workers.md).

**The cause.** A group that has changed is [gathered again](../crates/engine/serve/src/cell/watch/mod.rs) with all its distinct values, and a group that spans cells sends them all to the gateway. So one record costs time in proportion to
what is stored: about 0.5 s of CPU with a million values.

**The test.** `test_a_new_record_costs_a_subscribed_distinct_count_little` in [`test_known_issues_staleness.py`](../tests/test_known_issues_staleness.py), which is expected to fail.
