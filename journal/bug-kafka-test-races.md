# The log's Kafka tests failed now and then, and two kinds could pass without their fault

**How it showed.** `the_active_controller_returns_having_forgotten_that_it_was` failed about once in a hundred runs, and more often on a busy machine.
One cause was [a bug in the guard](bug-forgetful-controller.md). The others were in the tests.

| cause | fix |
|---|---|
| An append, `bounds`, a trim or a topic's creation got one try, though the log may refuse it. | They are retried while the log is unavailable. A refused entry is looked for before it is sent again, so offsets stay exact. The embedded log's own tests keep one try. |
| Pausing a node to copy its disk took over a second, since `status` waited for the paused guard. That deposed the controller being copied. | The pid is read from its file. |
| A test asked who leads, and took that to hold until its fault. | The fault is set up on a cluster whose failure detectors are slow (`STEADY`), and the disks are then checked to name that leader. Every start after the fault has the usual settings. |
| Fixed sleeps stood for an election, a deletion or replication. | The state is awaited, on each broker where that matters. Sleeps remain where a test gives Kafka time to do harm. |
| Two brokers were stopped together, and the second needed the first's controller to stop cleanly. | A third controller runs meanwhile. |
| The tests of power loss and of a full disk returned early if they could not mount a disk. | They fail. |
| A disk came back from a power cut still dead, if any process had made a mount namespace meanwhile. That kept the old file system, and `mount` reused its loop device. | The image is copied to a new file before it is mounted again. |

Only where an entry has been sent twice are first occurrences compared, in order. The outage tests now check order too. No limit was changed.

**The cost.** `scripts/test kafka` needs root and loop devices to pass.

## The README's example on Kafka

It failed once in a whole run, and its message was lost. Alone on a busy host, it passed 15 of 15 times. It was the only test whose brokers had a `TMPDIR` of their own, and so a separate list of reserved ports.
Another test's brokers could thus be given one of its nine ports while they started or were stopped. It now shares the list. That this caused the failure is inferred, not seen.
