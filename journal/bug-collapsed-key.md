# A change of plan can gather a large, quiet key on one worker

**This is not fixed, and no fix has been tried.**

**How it shows.** A job was hot, its rows are spread evenly, and it has ended. Adding workers a minute later turns 11, 11, 11 and 11 MB into 44 MB on one worker. If that is over the
memory limit, input is refused for good, and still more workers do not help. Adding three workers to three that were full likewise left one of the six over its limit.
A shift in traffic can do the same without new workers.

**The cause.** The [planner](../crates/engine/hypercube/src/planner/mod.rs) sees recent traffic, and not the rows that are stored. It knows nothing of the size of a value that the present grid spreads
by another variable, and its [estimate](../crates/engine/hypercube/src/planner/split_history.rs) for a value that was split did not keep that split. Once input is refused, there is no traffic from which to plan again.
A fix needs workers to report a sample of their stored rows.

**The test.** `test_more_workers_do_not_gather_a_large_quiet_key_on_one` in [`test_known_issues_stalls.py`](../tests/test_known_issues_stalls.py), which is expected to fail: 6 MiB on each of four workers become 25 MiB on one of six.

**Until then,** raise the workers' memory limit.
