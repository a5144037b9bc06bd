# Second copies are made again where they do not fit

**This is still open.**

**How it shows.** One tester saw it once, and another reproduced it. Five workers were 71% full of a view with `replicas = 2`. It came through one's death intact, but 2 s later lost all its cells and was built again.
On three workers it was suspended until the worker returned. Nothing was lost, and the answers were exact.

**The cause.** The lost copies are [made again](../crates/cluster/coordinator/src/twins.rs) by counting cells, and not bytes. A worker that overflows drops the view, and its good copies go too.

**What was tried.** Nothing yet. The copies should wait until they fit, as [a drain does](bug-missing-workers.md).

**The test.** The last in [`test_known_issues_missing_workers.py`](../tests/test_known_issues_missing_workers.py) is expected to fail.
