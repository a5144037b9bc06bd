# Views were lost, or held up the log, because another was slow or suspended

The holds that this page describes have been replaced by [a suspension that loses nothing](suspension-without-loss.md).

A tester of the core found these in plain use, with no fault.

| how it showed | the cause | the fix | the cost |
|---|---|---|---|
| A `RESUME` was refused for trimmed input, and worked ten seconds later. Meanwhile the view below it, which was the only record of another stream, had lost its cells and checkpoints. | A view that cannot be built fails, and so do its readers. | It is [suspended again](../crates/cluster/coordinator/src/building/builds.rs) instead, if a reader could not be rebuilt. | None. A table or a critical view cannot be suspended, and still fails. |
| A view was suspended for 5 s, and could not be resumed, although its stream's retention was 20 s. | Another stream's retention moved the log's origin past its checkpoints. | Its suspension keeps the input for its own shortest retention, up to an hour, and says so. That is in the reason, so old logs replay as they did. | The log can be an hour longer. After that hour the view is lost as before. |
| A cheap view that waited for a slow one was suspended within seconds, and then lost. | Its own input piled up while it waited, and a second backlog was [held against it](../crates/cluster/coordinator/src/remedies/lag.rs). | Not within 3 s of a view that it reads being slow. | It is built again each time its backlog overflows. |
| After that slow view was suspended, the cheap one's input was refused, and it was never saved, which stopped all trimming. | It counted as behind until it had resynced, which it could not. | It has caught up once it has applied its own input. | None. |
| Two kills of a router, 6 s apart, suspended a costly view that otherwise kept up. Another tester reproduced this one. | Rows that were lost with a router counted as the view's second backlog. | Not within 30 s of a change of routers. | A view that its routers cannot keep up with is suspended up to 30 s later. |

A tester of these fixes found two gaps in the second, which are closed. The time ran from the view's last checkpoint, which is old on an idle cluster, and a stream that was created after the suspension was overlooked.
The third was mended again too. It had missed a source that was not yet logged as lagging, and had excused a view for ever below a suspended one. The first of those two has no test of its own yet.

**The tests.** [`test_kept_for_resuming.py`](../tests/isolation/test_kept_for_resuming.py), and for the lost router [`lag_tests.rs`](../crates/cluster/coordinator/src/remedies/lag_tests.rs).

## Two kinds of suspension kept no input

**How it showed.** It was found by reading. A view that was suspended for its owner's quota, or for falling 1,024 versions behind its sources, lost its checkpoints with the next trim for any other stream. The second did so even while workers were missing.

**The cause.** The leader adds the hold to a suspension's reason, and overlooked quotas. The other suspension was never logged: every node derived it from the cut.

**The fix.** A quota's suspension gets the same hold. And the leader [tries a decision out](../crates/cluster/control/src/lag.rs) while some view that reads others has been detached. If that suspends the view, it adds the suspension to the decision, with its hold. Old logs replay as they did.

**The tests.** The third in [`test_kept_for_resuming.py`](../tests/isolation/test_kept_for_resuming.py), and [`decider_tests.rs`](../crates/cluster/coordinator/src/decider_tests.rs).

**The cost.** The log can be an hour longer for these views too. Meanwhile the leader applies each decision twice. No format has changed.

## What remains

A view that stays suspended for longer than its streams' shortest retention, or than an hour, cannot be resumed once the log is trimmed.
Exactness needs every record since its checkpoint. To keep those without limit would let one forgotten view fill the log's disks, and would keep records past their retention, which [is promised](../docs/using/retention.md#retention) not to happen.
Past the hour, a view with a longer retention could be built from its checkpoint and the archives. That was not tried: a replay can start only at the log's origin or after it.
