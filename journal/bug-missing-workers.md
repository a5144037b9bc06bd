# A view was lost for good because workers were missing for a while

The holds that this page describes have been replaced by [a suspension that loses nothing](suspension-without-loss.md).

**How it showed.** A tester of the operator's tools stopped a cluster, as for an upgrade, and started its four workers 8 s apart. A view that took 58% of their memory limits was suspended.
It stayed so when all were back, and after the next trim it could not be resumed. Draining two of the four did the same with no fault at all, and reported them `drained`.
A table or a critical view hung for good instead: its recovery paused on the first worker, at twice the limit, beside three empty ones.

A tester of [an earlier fix](bug-full-recovery.md) found three relatives, with workers 54 to 66% full. One worker's death suspended a second view that the survivors had room for. The fourth short outage in ten minutes, as in a rolling restart,
suspended a view that always fitted. And a table or a critical view had its input refused for 64 s.

**The cause.** Cells are given to the workers that are there. A view that overfills them is suspended, and nothing asked whether others were missing. Nothing resumed it, and a suspended view does not hold back trimming.
A drain never asked whether the cells would fit. A lost cell goes whole to one survivor and stayed there for a minute, whatever that crowded out. Rebuilds that had succeeded still counted towards a view's three attempts.

**The fix.**

- A view that is suspended for its size or its speed while workers are missing *awaits workers*. Its reason says so, and its checkpoints and the input after them are kept.
  It is resumed whenever there are more workers than at its last attempt, and otherwise after 5 s, 10 s and so on up to ten minutes. It goes back to waiting after each attempt that fails.
- Workers count as missing if the leader has seen more in the last hour, or if some view's checkpoint has more cells than there are workers, which a new leader knows too. They also do while a worker holds two cells of one view.
- A grid is [reshaped](../crates/cluster/coordinator/src/building/reshape_delay.rs) for the survivors at once if input is refused for want of memory, or a view awaits workers, unless half its workers are gone.
- A build whose input is refused is given up if more workers have come since it began. The next is placed on them all.
- Overflows on fewer workers do not count towards a view's three attempts.
- A worker stays `draining`, and keeps its cells, while the views would not [fit on the others](../crates/cluster/coordinator/src/nodes/room.rs) however they were spread. If they seem to fit and do not, the first rule keeps the view.

Another tester broke the first form of this in four ways, which are mended too. A view was resumed before the others had made room, and was then suspended for good. A lost worker was forgotten after two checkpoints. And a migration hung where only a recovery was given up. A drain that would have fitted also waited, because second copies were counted that would go with it. The first cure for that let drains through that did not fit, so second copies are now left out only if one worker stays.

We did not simply leave such a view detached, because it would be built again without a pause, and each time fill the workers that the other views need.

**The tests.** [`test_missing_workers.py`](../tests/recovery/test_missing_workers.py).

**The cost.** The log grows while a view awaits workers, until it has been built or is dropped. That holds too if it has meanwhile outgrown all the workers: it is then tried every ten minutes. A reshaping that no longer waits is wasted if the worker returns within the minute. There is a new kind of decision in the control log, which an older build cannot read.

## A new leader did not know of the loss

**How it showed.** A tester of that fix changed the leader more than two checkpoints after a worker's death. A view that then outgrew the survivors was suspended like any that is too large, and lost with the next trim.

**The cause.** Only the leader's memory held how many workers there had been. It also forgot that whenever a drained worker was still running.

**The fix.** The control state counts the evictions of the last hour that no admission has made up for. That follows from entries which the log already had, and changes nothing else that they do.

**The tests.** The last in [`test_missing_workers.py`](../tests/recovery/test_missing_workers.py), and those in `lost_workers.rs` for restarts and snapshots.

**The cost.** A snapshot that is taken while workers are missing is a new kind of entry, which an older build cannot read. A loss from before an older build's snapshot is not known.
After an hour the cluster counts as smaller for good, and a view that outgrows it is [suspended like any other](bug-lost-by-suspension.md#what-remains).
