# Getting a lost worker's cells back

**Decision.** A lost cell is rebuilt from a checkpoint that holds each row once, and from the input since. We also built a warm
standby. It saved half a second with small state and two seconds with 8.7 GB, but needed twice the memory and nearly twice the
network bytes all the time. Starting to rebuild on suspicion cut the longest pause from 2,296 to 1,318 ms.

## The problem

A worker holds its cells only in memory. When it dies, no version can be published until they exist again,
and that must take seconds however long the input is. No other cell may roll back.

## What a checkpoint holds

| option | size at the full feed | to restore one cell |
|---|---|---|
| Each cell as it is | For `task_peaks`, 200 copies of 150,000 machines: 30 million rows, beside some 4 million of tasks (by count) | Read that cell's pages. The plan must be the same. |
| **Each row once** | The 4 million, and the machines once | Read that cell's pages, and other cells' pages that hold shared rows. |

We chose the second. It uses the rule that a migration already has, as if handing all rows to a plan with one
cell. A checkpoint is then independent of the plan, so a crash just after a migration needs no special case.

Pages are copy-on-write and remember when they last changed, so a round writes only those that did, and every ninth
writes all, so that the log can be trimmed. A round starts 10 s after the last ended, which bounds the replay. Workers never talk to the
log: routers store and replay for them, which spares a thousand Kafka clients.

## Rebuilding, or a warm standby?

We built the standby (9730798). Each cell has a twin on another worker that gets the same frames and history, and the
eviction itself hands over to it. It passed 240 simulator seeds. It flatters the idea a little, since a cell that has used its
twin gets no other. Each row is one run of `task_peaks` at 1M events/s, with one worker killed, on a 32-core host that was
shared, at a load average of 35 to 85. Rebuilding is d54e2cd, and the standby was measured on top of that.

    benchmarks/stress.py --json out.json --kill worker@22 --up '--workers 64 --routers 4' -- \
        --view task_peaks --rate 1000000 --seconds 32 --seed 12 --check-rows 20000 --dashboards 100
    benchmarks/stress.py --json out.json --lead 35 --kill worker@17 --up '--workers 32 --routers 4' -- --feed deep \
        --view task_peaks --rate 1000000 --seconds 32 --send-every-ms 100 --seed 43 --check-rows 5000 --dashboards 40

| feed | | state | bytes to workers, a record | cores: workers, routers | p99 in each second from the kill, ms |
|---|---|---|---|---|---|
| `corvane` | rebuild | 596 MB | 26 | 2.8, 0.74 | 999, 947, 75 |
| | standby | 1,184 MB | 50 | 3.5, 0.78 | 489, 431, 98 |
| `deep` | rebuild | 8,692 MB | 27 | 6.1, 0.61 | 3,855, 3,743, 2,735, 1,735, 991, 207 |
| | standby | 16,799 MB | 48 | 6.4, 0.55 | 1,319, 1,719, 1,055, 245 |

The standby saves half a second at small state and two seconds at `deep`, for twice the memory and nearly twice the bytes,
all the time. We had guessed twice the CPU as well; it was 27% and 6% more. Memory is what sizes a cluster, checkpoints are
needed for a full outage anyway, and rebuilding is within the 5 s allowed. **We rebuild.**

The margin is thin at `deep`. A cell of 270 MB took 2.3 s to load, all on one survivor, so cells of twice that size
would miss. That run also passed 2 s again 6 and 11 s after the kill (2.1 and 3.6 s), which the standby's did not. We did not find why.

## Noticing sooner

Half of the 3 s that a kill used to cost was the 1.5 s of silence that we wait before evicting. A shorter wait would evict
workers that are merely slow, and an eviction stops their views until their cells are back. Two changes avoid that choice.

- **A dead process hangs up.** Its kernel closes its connections. A node that does so and opens no other by 0.3 s after
  its last heartbeat is dead. This serves for routers and for the leading coordinator too.
- **A lost machine says nothing, but rebuilding can start on suspicion**, after 0.6 s, since it stops nothing. If the
  worker speaks, the build is given up. If the build ends first, the worker is evicted then.

With the first command above, `--silently` stops the worker with SIGSTOP. One 28 s run each, with the log in memory
and the host at a load of 90 to 130, where p99 was 0.4 to 1.7 s with no fault at all:

| | longest pause between versions | worst second's p99 |
|---|---|---|
| waiting for the eviction | 2,296 ms | 2,367 ms |
| rebuilding on suspicion | 1,318 ms | 1,655 ms |

Neither has been timed at 1,000 workers.

What is left is the replay. Routers read up to 17 s of input again to find one cell's share of it. That took 0.33 s in the first run
above, but 2.7 to 4.0 s at 2M events/s on 200 workers, with the host at a load of 78 and too busy to keep that feed fresh even before the kill.
More routers or a shorter `--checkpoint-interval-ms` should shorten it. Routers could also keep their frames since the last
checkpoint, some 800 MB in all at the full feed, and send one cell's again. We built that [later](losing-a-machine.md).

## Why recovery slowed in the long run

In the [30-minute fault run](checking.md), getting a worker's cells back went from about 3 s to as much as 10 s. Its logs say nothing of
checkpoints, so we timed each source of a build (`RUST_LOG=skewproof_router::history=debug`) in shorter runs. These had 12 cores of a
shared 32-core host, and one run each. Shuffled plans are drawn anew in every run, so the lost cells differ.

    SKEWPROOF_CHECKPOINT_PARTITIONS=2 benchmarks/stress.py --json out.json --kafka --kill worker@47 --kill worker@58 \
        --up '--workers 4 --routers 2 --shuffle-plans-ms 20000' -- --view both --rate 300000 --seconds 66 --seed 12 --check-rows 2000 --dashboards 20

**A cancelled round earned a rest, as if it had ended.** An eviction or a change of routers cancels the round, and the next began 10 s
later. Here both kills fall in rounds, and the second recovery used the same checkpoint as the first, by then 26 s old. Faults at that pace
could keep a checkpoint from ever ending. Now only a checkpoint earns a rest, and a cancelled round starts again once the cells are whole.

| | first kill | second kill | its longest replay |
|---|---|---|---|
| before | 2.4 s | 3.6 s | 3.3 s |
| with that, and the two changes below | 2.5 s | 1.6 s | 0.9 s |
| with that alone, as kept | 0.9 s | 2.2 s | 1.5 s |

The first kill took three cells in the first two runs and one in the last. The second took four, three and three.

That cannot be the whole story: one recovery of 8.6 s came 49 s after the last eviction or change of routers. **What grew steadily was the two large
views' state**, and their recoveries' lead over the smallest view's grew with it, from 0.5 s to 3 to 5 s. We found three ways in which state
costs time, and removed none then. [The first two have gone since](losing-a-machine.md#reading-only-the-owners).

- If the plan has changed since the checkpoint, any page may hold rows of the lost cell, so all are read. With `--feed deep --shrink 10` on
  12 workers that was 567 and 579 blobs, against 51 and 121 under an unchanged plan. The long run changed plans every 20 s, and had one
  partition for cells' blobs, so one single-core router read them all. Late in it, losing one cell of a view took about as long as losing four.
- Cells' blobs lie mixed in a partition, and a reader passes over up to 63 rather than seek. Those 51 lay among 1,213.
- A round that writes much takes longer, 7.8 s in one run, and the checkpoint is older by that.

We tried dealing a partition's manifests to all routers, and longer steps for a replay, so that a small view would not wait for
a large one's pages (db2d3c7). Neither showed a gain: see the first kill above, and 1.6 s against 1.3 s on that `deep` feed. Cells' shares are uneven, and
each router still reads through the whole partition. We took both out. Why the 24 kB view slowed too is not proved; it shares the routers' threads with the rest.

Small blobs were a wrong guess, at least on 200 workers with Kafka at 1M events/s. Before these changes the checkpoint was read in 0.45 s there, and 5 s of input replayed in 0.8 s.
We have since repeated the long run, but only [at half its length](checking.md#fifteen-minutes-of-random-faults-at-464a736).

## Losing a broker

    benchmarks/stress.py --json out.json --kafka --kill broker@15 --up '--workers 200 --gateways 2' -- --seconds 32 --seed 12

This kills the active controller at 2M events/s. All three runs were exact, but the host was shared, and only one was fresh before the kill.

| brokers' files | host's load | p99 before the kill | longest pause between versions | under 2 s again (target 10 s) |
|---|---|---|---|---|
| on the shared disk (36 s) | 33 to 71 | 2.9 to 6.8 s | 2.4 s | never |
| in memory | 49 to 75 | 0.6 to 0.9 s in the last six seconds | 3.7 s | **after 8 s**; the worst second was 8.5 s |
| in memory, after the change below | 125 | 5 to 13 s | 2.7 s | never |

In the second run records waited 5 s longer than versions did. Some of that is 429s and their `Retry-After`. By reading, some is the
routers' window, which took the outage for slow workers and closed just when there was a backlog. It now skips any spell of over a second in which
the control log shows nothing. We have no run that shows what that gains. **This needs a quiet host and real disks.**

## Afterwards

Our first version reshaped the grid for 199 workers, and again for 200 when the worker came back, moving most rows
twice. Now the lost cell shares a survivor for up to a minute, and moves alone to a worker that returns (841d8ee).
