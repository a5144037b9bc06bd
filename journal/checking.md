# Checking the promises from outside

**Decision.** An outside checker records what clients send and receive while real nodes fail, and checks every answer instead of
a sample. It found no wrong answer, lost record or backward read, but it did find several stalls and one needless halt. In its
longest run, 14 machines went through 105 faults in 1,847 s with no violation, and 503,622 answers were checked exactly.

The history checker was written from the documents, by someone who had not written the engine.
[guarantees.md](../docs/using/guarantees.md) says what it checks. This is how it was built and what it found.

## Choices

**Check every answer, not a sample.** A reference that re-runs the join costs seconds a version, and there
are 35 versions a second. So the workload is shaped for the checker: a record is a function of its number,
and 65,536 keys make the reference a few dense arrays. A 616 MB history, with 141 million records, 52,000
versions and 337,000 answers, is checked in 102 s of Python. The price is small state and brief migrations,
so the long run has Corvane's views beside it. DuckDB checks the reference.

**Do not trust `skewproof.producers`.** It is the engine's claim of what a version holds. The claim must
never shrink, hold nothing refused, end by holding all that was acknowledged, and explain every count.

**A network namespace for each node, inside one private namespace for each test.** Proxies would not catch
the addresses that Kafka and the nodes advertise, and rules on the host's loopback outlive a killed test.
Here packets are really dropped, one way if need be, ports never clash, and all ends with the test's first
process. Eight clusters can run at once.

## What it found in the engine

No wrong answer, lost record or backward read, in any run. It found four ways to stall.

| what | cause | now |
|---|---|---|
| After everything was killed, 78 and 84 s to recover. | A node that asked for metadata while a partition had no leader was told so by librdkafka's cache for the next 60 s. | `bounds` refreshes first. Five outages take 130 s, not 453 s. |
| A router that reached the coordinators but no worker stopped all versions until the link healed. | It looked healthy. | Routers probe workers, and one that has lost them gives up its partitions. |
| A leader cut off from every worker evicted them all, and then led an empty cluster. | It still logged signs of life, so the standby waited. | A standby that hears workers claims when the layout has had none for 1.5 s. |
| Under overload, versions stopped for 15, 19, 21, 28 and 34 s, and again for 29 s at an eighth of the load. | The view was many-to-many, and a migration inserted a piece of history in one step. 400 rows can join with the whole cell. | History goes in by strides of about 10 ms (`worker/loader.rs`). |

A fifth was Kafka's: a broker that can connect out but accepts no connections kept its leaderships. Its guard
now [takes it out of service](kafka.md#a-broker-that-answers-nobody).

## What was wrong with the checker

Each of these let a real stall pass, and was made stricter.

- It looked for progress as soon as a fault began. The leader that had lost its workers passed on the
  versions already in flight. It now looks after the fault has lasted 5 s.
- Staleness counted only records that showed up. A cluster that refused everything had no stale record, and
  passed. A refusal while healthy is now stale for ever.
- The first overload was 1.4 times capacity and not three, because capacity was measured once on a busy host.
  The load now follows the most that has got through.

## Overload

On an idle 8-core VM, with four workers on one core and a view that tries each record against 400 others:

| | got through, a second | offered | after the load fell to half of capacity |
|---|---|---|---|
| before `loader.rs` | 2,100 to 5,000 | 15,000 | still refusing at 38 s |
| after | 3,300 to 7,100 | 21,200 | p99 staleness 0.36 s from 30 to 40 s |
| again | 3,400 to 6,900 | 20,600 | last refusal at 47 s, then p99 2.9 s |
| on the shared 32-core host | 1,500 to 4,300 | 12,800 | refusals between 30 and 40 s |
| there again | 2,200 to 8,800 | 26,400 | last refusal at 14 s, then p99 3.0 s until 29 s; not measured later |

So the long stalls were gone, but **the aim of 30 s was met in only one of the three runs that measured it**. The hot key
moves, the planner followed it, and each move of this view repeats all its joining, on the one core. For a while CI
required only that refusals end, which was wrong. The planner now [prices a move by its work](saturation.md), and
`overload` holds the cluster to the 30 s again.

We later looked for flakiness in it, on the shared 32-core host at a load of 20 to 240. Six runs on four builds all passed, with p99 between 0.40
and 0.56 s against the limit of 2. On three of those builds, the last of them 24bf6c8, every other scenario passed too.

No acknowledged record was lost, and no node grew by more than 14 MiB from the first half to the second.
Staleness *during* overload is not bounded by the 3 s at which gateways refuse: they have by then taken 3 s of
the offered load, which may be many more of work.

## Thirty minutes of random faults

At 2cbb34c, a release build, on 14 AMD EPYC VMs joined by tunnels: three 4-core brokers, two gateways and four workers
of 2 cores, two routers and two coordinators of one, and a 6-core client. A process that exited was started again after
1 s, as the shipped units do. The recorded clients offered 110,000 records a second, with a hot key that moved every 6 s.
`generate` sent 10,000 more for Corvane's views, until a minute before the faults ended. Plans were shuffled every 20 s.

There were 105 faults in 1,847 s. A seeded script drew the order, victims, lengths and gaps of 104, with the rare kinds
shuffled in among the rest, and some overlapped. We added one by hand: every broker's clock an hour ahead and back.
No broker's disk was lost unless every replica had caught up. The longest lull, between two such losses, was 98 s.

| faults | |
|---|---|
| Partitions | 34: one machine cut off both ways (8) or one way (22), or the cluster split (4) |
| Power loss | 18 on one machine, 15 of them with no reset sent until it returned; 3 on all 13 at once |
| Kills, pauses, lossy links | 9, 7 and 3 |
| Machines destroyed | 3: a gateway, a worker, and the broker that was the active controller |
| Full disks, slow disks | 8 and 4; one of each on all three brokers |
| Clocks, by 5 s to an hour | 8 |
| Kafka's active controller back with an empty or an old disk | 2 of each alone, and one more of each after power loss on all (counted above) |
| Another node back with an empty or an old disk | 4 |

| result | |
|---|---|
| violations of any promise | **none** |
| acknowledged in 1,988 s | 211.4 million recorded records and 18.6 million more: 116,000 a second, outages included |
| versions, and answers checked exactly | 77,467 and 503,622; 9,204 more were checked between versions |
| p99 staleness in the minute before the faults, and in that from 20 s after them | 0.37 s and 0.37 s |
| migrations | 602: 110 recoveries, and the rest shuffles |
| `task_peaks`, by `skewproof reference` | exact in the 18th minute and at the end (1,215,184 rows). `peaks` was not compared: we ran out of time |
| processes that ended by themselves | only brokers whose disks were full |

### Every standstill

No subscriber saw a new record for over 2.5 s 37 times, 198 s in all. Each began with a fault that hit a broker.

| how long | what happened |
|---|---|
| 2.5 to 4.7 s, 23 times | One broker failed, or its disk slowed. Kafka takes about 3 s to go on without one. |
| 24 s, in two | All three brokers' disks were full for 17 s. They exited, and the guard had them serving 7 s after there was room. |
| 11.7, 15.6 and 15.3 s | Power was off everywhere for 3, 5 and 5 s. The second time the controller's disk was old, and the third time empty. |
| 12.9 s, in three; and 5.3 s | One broker's disk was slow: 100 operations a second for 18 s, and 20 for 10 s. In the first Kafka kept it in sync, so every append waited for it. |
| 12.4 s | A split of 9 s took both routers, two workers and a broker. A router had the input again 0.6 s after it healed, and the cells were back 2.8 s later. |
| 9.3 and 6.8 s | Two brokers were out at once, for 4 and 7 s. |
| 8.5 s, in two | A router, a worker and a broker failed within 5 s. |

Some subscribers stood still for over 6 s while others went on. Either their own gateway was down or cut off, or they had
yet to reconnect after power loss on all (up to 4.5 s more), or a lost worker's cells were being rebuilt. **That rebuilding
grew slower as the run went on**: 1.9 to 3.6 s in the first eight minutes, and 2.6 to 10.5 s in the last, even 5.5 s for a cell
of 24 kB. [One cause has been removed since, and others remain](recovery.md#why-recovery-slowed-in-the-long-run).

### What it took to get there

The run above was the third start from the same seed.

- **A rehearsal left Kafka without a controller for 98 s**, after a clock had been set back. The guard now gives it a
  [steady clock](kafka.md). That is why we added the fault above; the next controller to be lost was replaced in the usual 3 s.
- **The first start, at 7b2c86c, halted for good after 12 minutes of faults**, with nothing lost: a router believed
  [a deposed leader](kafka.md#a-deposed-leaders-word). The checker objected to 8,586 failed reads, and that it never converged.
  Its 192,715 exactly checked answers were right. In the last run the same split drew the same false answer from Kafka, this time
  about a checkpoint, and the router asked again.
- The second ran on a stopgap for that. We ended it after three minutes of faults, unchecked, when the real fix was ready. By then
  one broker's slow disk had stopped it for 10.5 s.

## The whole suite, at f9cd9f4

Someone who had written none of the code ran everything on one 32-core host, and held the documents against the tests.
**One test failed**, from [a race in Kafka's guard](kafka.md#controllers-with-bad-disks) that crashed a controller back with an old disk.
ffba658 mends it, and the fault scenarios ran twice with that. The second time was in a whole `scripts/test` at 6e7d3cc, which passed in 13 minutes.

| scenarios | records acknowledged | answers checked exactly | and between versions | violations | p99 after `overload` |
|---|---|---|---|---|---|
| 33 | 20,382,247 | 215,544 | 5,781 | 0 | 1.52 s |
| 33 | 20,205,997 | 211,509 | 5,630 | 0 | 0.45 s |

The records leave out the five scenarios that lose the log on purpose. From seed 1840454000, the simulator passed 10,000 seeds of `faults`
(recovery: p99 2.2 s, longest 11.0 s, against a limit of 15) and 500 of each other scenario. It caught all 18 planted bugs, `no-fencing` only by seed 374.
The memory limit and a real gateway's affinity header had no test. They now have, and both worked.

## The whole suite and a wide cluster, at 464a736

Again by someone who had written none of the code, on one 32-core host. `scripts/test` passed in 18.6 minutes, with other checks running
beside its first two thirds. Its clusters of four workers never make a read wait for a subscription's round, so we added
[four scenarios of 32](../tests/support/faults/wide.py), and ran each once on a release build. A debugger, in a separate run, saw reads wait.

| | faults | records acknowledged | answers checked exactly | and between versions | violations | p99 when calm |
|---|---|---|---|---|---|---|
| CI's 33 scenarios | | 20,937,707 | 220,458 | 5,879 | 0 | 0.36 to 0.39 s |
| `lost-together` | 10 | 7,146,931 | 21,628 | 1,511 | 0 | 0.47 s before, 0.37 s after |
| `lost-together-shuffled` | 10 | 6,944,287 | 20,976 | 1,506 | 0 | 0.42 s, 0.39 s |
| `new-views` | 9 | 3,959,941 | 12,974 | 964 | 0 | 0.47 s before |
| `first-records` | 9 | 2,763,758 | 6,022 | 608 | 0 | not measured |

The last two aim their faults by the clock, so some may have missed the moment. The simulator caught all 20 planted bugs. From seed 1799091047
it passed 10,000 seeds of `faults` (recovery: p99 2.2 s, longest 3.6 s), and 500 of each other scenario but for **one seed of `debut`**, 1799091301.
There a router's report of positions overtook its report of traffic, so one entry was cut before input was held, and the first plan moved
975 bytes. No answer was wrong. The two reports are now one message. `debut` had also checked only the hot half of its rows, and now checks both.

After that fix, 2,000 seeds of `debut`, 3,000 of `faults` and the fixed seeds passed, as did 32 of the 33 scenarios. In `migration-paused` the
paused worker died without a word, in the second when the shell that had started the suite ended. A stopped `sleep`, started likewise, died of
SIGHUP, so we blame that. Its 5,518 answers were right, and the scenario passed when run once more, in the foreground. The rest was not repeated.

## Fifteen minutes of random faults, at 464a736

Someone who had written none of the code repeated [the long run](#thirty-minutes-of-random-faults) once, with a new seed: a release build, on
14 AMD EPYC VMs of the same sizes, under the same load. **It was half as long**, 47 faults in 881 s, because time ran out. It also came
before 16da72b, which joined a router's two reports. We chose the rare kinds, and required that workers be lost both early and late.
The script drew the order, victims, lengths and gaps.

| faults | |
|---|---|
| Partitions | 12: one machine cut off both ways (4) or one way (6), or the cluster split (2) |
| Power loss | 11 on one machine; 2 on all 13 at once, after one of which Kafka's active controller had an old disk |
| Kills, pauses, lossy links | 2, 3 and 2 |
| Machines destroyed | a worker and a broker |
| Full disks, slow disks | 4 and 2; one of each on all three brokers |
| Clocks, by 5 s or an hour | 4 |
| Other bad disks | the active controller's, empty; a coordinator's and a worker's, old |

| result | |
|---|---|
| violations of any promise | **none** |
| acknowledged in 1,025 s | 108.8 million recorded records and 10.2 million more: 116,000 a second, outages included |
| versions, and answers checked exactly | 39,715 and 259,775; 4,168 more were checked between versions |
| p99 staleness in the minute before the faults, and in that from 20 s after them | 0.40 s and 0.40 s |
| `peaks` and `task_peaks`, by `skewproof reference` at the end | exact: 831,212 and 832,554 rows |
| processes that ended by themselves | only brokers whose disks were full |

No subscriber saw a new record for over 2.5 s 15 times, 94 s in all. The longest were 20 s in two, when all brokers' disks were full for 15 s
and one then lost power, and 16.8 and 11.8 s, when power was off everywhere for 6 and 3 s. The rest took 2.6 to 7.2 s. All but one began with a
fault that hit a broker.

**Recovery is quicker, but still grows with the state.** These are the times from the start of a rebuild until the slowest view was whole.

| what was lost | seconds into the faults | rebuilt in |
|---|---|---|
| one worker | 21, 105, 165, 292 | 0.6, 0.6, 1.7, 0.7 s (the last held a cell of only one view) |
| one worker, later | 596, 774 | 2.3, 2.3 s |
| a worker, the leader, a gateway and a broker, in a split | 285 | 1.9 s, which began 4 s after the split |
| a worker, while a router lost 20% of its packets and delayed the rest 200 ms | 50 | **9.7 s**, until that link healed |
| a worker, and 3 s later a router, which started one view's rebuild again | 815 | 6.1 s |
| every worker | 339 | 4.9 s |
| every worker, and 3 s into the rebuild a split took two of them, a router and a broker | 696 | **14.6 s**; views' subscribers had waited 22 s since the power failed |

Over the same first 15 minutes, the long run's slowest view took 2.8 to 4.8 s, and its smallest 1.2 to 3.0 s (once, rebuilt alone, 0.4 s).
Here, with one worker lost, the smallest
took 0.3 to 0.4 s, early and late. But the long run's worst came in its second half, so this one cannot show that those 10 s are gone.

## An earlier run on 14 machines

Only half of this was random, and we spoiled part of it. The runs above replace it as evidence.

Three 3-core brokers, two 2-core gateways, one core each for two routers, two coordinators and four workers,
and a 4-core client; AMD EPYC VMs. The build had debug assertions, and only the first fix above. The recorded
clients offered 100,000 records a second, and `generate` 10,000 more for Corvane's views. Plans followed the hot keys, and
were also shuffled every 20 s.

There were about 80 faults in 30 minutes. Those of the first 16 minutes were drawn at random; the rarer kinds
were then scheduled. Among them: power loss on one machine, and five times on all; three machines destroyed (a
worker, a broker, a router); full disks and slow disks, on one broker and on all; clocks moved by up to an hour;
pauses; partitions, some one-way; and Kafka's active controller back with an old or an empty disk, both alone
and after power loss on all.

| | |
|---|---|
| acknowledged in 1,953 s | 183.3 million recorded records and 18.6 million more: 103,000 a second, outages included |
| versions, and answers checked exactly | 68,154 and 445,542; 7,768 more were checked between versions |
| migrations | at least 256 |
| wrong answers, lost records, backward reads, halts | none |
| `peaks` and `task_peaks`, by `skewproof reference` | exact, 248,000 rows each |
| p99 staleness in the 45 s before the faults, and after | 0.39 s, and **6.1 s, reported as a violation** |

We had ended the faults too soon: the last 45 s began one second after a gateway that had lost power was
started again, and one subscriber took 15 s to time out its dead connection. From when it had reconnected,
p99 was 0.46 s.

**It stood still for 225 s, and then broke the rule of one bad disk, both by our own mistake.** We had given a
broker an old disk with `cp` and no `sync`. The next power loss emptied its `meta.properties`, so it would not
start (we infer: its output was lost), while a second broker came back empty as planned. The guard held everyone, as it should. Then the schedule
destroyed the first broker. Repeating the steps on another emptied that file, and it did not start. With two
empty disks, one controller crashed once (`inconsistent with current leader`), and on its restart the guard
elected the only copy. That copy happened to be whole, which is not promised.

The other four losses of all power stopped answers for 10 to 15 s each.
