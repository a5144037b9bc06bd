# Subscriptions with large limits took a worker past its own

An independent tester (a model) found this, with [other large requests](bug-swollen-requests.md).

**How it showed.** Thousands of different subscriptions to a top 2,000 took a worker a gigabyte past its limit.

**The cause.** A worker remembers each row that a subscription follows, at about 200 bytes. Nothing counted those.

**The fix.** All of a worker's watches share [a limit](../crates/engine/serve/src/cell/watch_memory.rs): a quarter of `--memory-limit-mib`, or 128 MiB if that is more.
Past it, the readers that hold the most [end their largest watches](../crates/engine/serve/src/cell/responder/ending.rs) with `53200`.

Charging the view was rejected, since a reader could then have it suspended. A short top-N by a count or a sum is never ended, because its crowds decide what it follows.

**The tests.** `test_a_subscription_that_would_have_its_worker_follow_too_many_rows_ends_by_name` in [`test_wide_answers.py`](../tests/isolation/test_wide_answers.py) was seen to fail without the fix.
[`wide.rs`](../crates/engine/serve/tests/reads/wide.rs) checks which subscriptions end, and that the others stay exact.

**The cost.** One uncontended lock for each request of a reader that follows over 80 groups. A worker without a memory limit has none for subscriptions either.
