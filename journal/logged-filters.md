# A second home for the duplicate filter

After each checkpoint, a router logs its partitions' states in the control log, and the control state holds the newest. No input is deleted past that copy.
The copies for 10,000 producers take 55 kB. While those producers sent and repeated requests, the store was emptied and one or both routers were killed, eight times.
Versions flowed again after 0.3 to 5.0 s, and the count of 532,120 records was exact, also after a restart of everything.

## The problem

A router got its duplicate filter only from the checkpoint store. With the store emptied and every worker alive, one router's restart stopped all versions. Once the
operator accepted the loss, the cluster halted for good, and even `CREATE STREAM` failed. A view can be saved again by its workers, but nothing could compute the filter again.

## Options

Only the last was built. The others were rejected on paper.

| where | for | against |
|---|---|---|
| Start with an empty filter | No cost. | A retry counts twice. |
| The workers' memory, or the routers' disks | No change to the log. | Gone after a full outage, or with the machine. The halt would only be rarer. |
| The input partition itself | It is trimmed with the input, and only routers read it. | The copy moves the partition's end, which calls for a checkpoint, which logs a copy, for ever. Without a retention every copy stays. Every reader of input has to skip them. |
| A third topic | Clean. | A new part for both logs, the guard, the rights on Kafka and the upgrade. |
| **The control state** | Snapshots and trimming already exist, and only the newest copy stays. | Every gateway reads and holds the copies too. |

## Details that mattered

- **The newest checkpoint's state, and not the origin's.** The origin's would be logged far less often, but a router would then read a whole retention of input before the next version.
- **Only a completed checkpoint's state.** Any received version seemed to do. But a deposed router could log a later one than a running attempt, and its successor would start past that attempt and never save it.
- **Pending pieces** of a large statement are part of the state, and can be 256 MiB. The router logs the last version before the checkpoint that had none, and the input stays from there.
  So a partition in which large statements overlap without any pause is not trimmed until they pause.
- **Size.** Copies go in pieces of 256 KiB, so that cuts do not wait, and at 64 KiB a second for each partition on average.
- **The store is still asked first.** Starting from the copy at once would be simpler and faster. But a failed read is how the leader finds a router that alone lacks the store. Without it, that
  router would keep its partitions and spoil every checkpoint. So a router waits up to 20 s, unless the leader has found the store failing too.

The filter at the log's origin has no copy. If the store loses it, new views are refused until the origin has moved on.

## The test

`test_lost_store.py`: 10,000 producers repeat a request after the store is emptied and all routers are killed. Another case has a statement's pieces pending meanwhile.
