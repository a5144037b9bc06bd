# Overload

**The problem.** A gateway refused input while its oldest saved entry had waited 3 s, and a batch was refused only after it had crossed the network. On separate machines
[retries sent three and a half times the feed](machines-and-kafka.md#ten-and-twenty-million), filled the gateways' links, and kept an overload going. The gate was also all or nothing:
it let in whatever producers had queued for 3 s, and then refused everybody until that was applied.

**The design.** A gateway stops *reading* a channel that has no credit, so TCP holds back the producer, whichever release it is from. The credit is what the cluster has applied of that gateway's input in the last 2 s,
and it starts to count once an entry has waited a second. Each entry remembers how much had been let in when it was appended, so nothing is tracked for each batch. The window ages only when something is applied, so a stall does not shrink it.

A slowed channel is told so several times a second. Without that, the Rust producer would hedge to whichever gateway had just got credit, and give up after 15 s. A gateway that sees nothing applied
for 3 s stops saying so, since it may be the sick one, and after 10 s it refuses as before.

| Option | Verdict |
|---|---|
| Each answer grants bytes, which the client obeys. | Not needed. Not reading has the same effect with no change of protocol. |
| Hold plain requests for credit too. | No. Senders with few requests in flight would never see the 429 that the interface promises, and those with many would fill the gateway's connections. A request is held for up to 2 s, and only while the backlog is under 5 s old, which rides out a migration's stall. |
| Charge all input against the channels' credit. | No. A flood of requests keeps 3 s of work waiting, which is more than the credit, so channels would get nothing. |
| Hold a channel only for the whole cluster's backlog. | That was the first version. The simulator's flood was still refused: at a sudden rise the routers' credit lets through more than 3 s of work, and a critical view then counts as lagging. A channel now waits for that too, if it has carried no stream that would be taken. |

**Measured,** in one run each on a busy host, with eight workers, Kafka and 50,000 events/s. With the gateways' links narrowed to twice the feed and six times offered, the cluster took in 2.0, 1.9 and 2.1 times the feed in three periods of 10 s,
against 1.8, 1.8 and 2.5 before. So that case was already at its limit, and is no worse. With throttled workers the runs were too noisy to compare, and one [found a wrong eviction](slow-workers.md). The final answers of these runs were not checked.
[`test_overload.py`](../tests/ingest/test_overload.py) raises a channel's flood until it is slowed; without credit it gets 429. The case of separate machines was not run again.

## The flood that was made easier

The simulator's first flood made up for lost time at any speed. It had healthy workers evicted, and one seed failed its final count. Commit b06d6a27 then made the producer steady and dropped two assertions, which hid three faults.
The strict version had never been committed, so it was written again from this page. It allows no refusal, and the busiest worker must run for 90% of the flood.

On the old code it failed in 11 seeds of 16. Nine were refused. In two the view could not be read, and still could not 450 s later. No count that could be read was wrong.

| Fault | Cause | Change |
|---|---|---|
| Evictions without end | A worker that got no version for 3 s, and did not say that it was busy, counted as cut off. Rebuilding its cells kept the next worker as long in one step. A simulated worker reports the end of a turn before it has paid for it. A real one is busy during a step, so it was exposed only between turns. | A worker says that it is busy for a heartbeat after a long turn. Saying so only until its next turn still failed in 1 fresh seed of 200. Its real counterpart was [workers that get no turn](bug-needless-evictions.md#workers-that-get-no-turn). |
| Bursts of any size | Rationing ended whenever the backlog emptied, so all that the producer had been kept from sending came at once. The oldest waiting entry also counted as applied, however large. | Rationing lasts while channels use all their credit. Only applied entries earn it, and one that took over 2 s earns part. |
| Versions that grew | Input that is let in together returns its credit together. In one seed, versions grew from 0.1 s of work to 5.9 s in 20 s. | A quarter of the credit may be used in each 50 ms. |

A channel also waits for a lagging view for 60 s, in place of 10. Three times the capacity is enough for a first lag of 10 s.

## A critical view that lagged in cycles

Beside any view that keeps up, a critical view is left behind after a second, and then no credit sees its backlog. Its input was refused once a version had waited 3 s, and until none had waited 1 s.
But a wait says little about a queue. Offered *k* times the capacity, a version has waited 3 s only when 3*k*²/(*k*−1) seconds of work have been accepted, and the wait stays long until all of that is done.

| Option | Verdict |
|---|---|
| Never leave a critical view behind. | Not built. Its overload would refuse and delay every other stream. |
| Cuts carry each critical view's progress, and gateways keep a credit for each stream. | Not built. It is the exact cure, and needs a new field in the log and a map from old versions to offsets. |
| Always go by the work that is left. | Not built. After a stall at the start of a feed there is nothing to estimate from, and input would be refused sooner than promised. |
| **Go by the work that is left, for 10 s after the view has lagged.** | Chosen. Each cell [measures its speed](../crates/cluster/worker/src/speed.rs). The view lags with 2 s of work, and is live with 1 s. If a cell is stuck or awaits rows, the old rule holds. |

**A wrong guess.** At first the view also had to have waited a second before it lagged again, and under 2.5 s before it was live. Its queue then emptied in each cycle, and each opening lasted 1.6 s, which let in ten seconds of work.

## Measurements

The changes were measured in these groups, and not each by itself. The figure is the part of the flood for which the busiest simulated worker ran. No channel was refused after the first row.

| Build | `slow-worker` | `flooded-view` |
|---|---|---|
| Before | 11 of 16 seeds fail | not run |
| Busy after a long turn, lasting rationing, and the wrong guess | 0.92 or more, in 16 seeds | 0.90 or more; 1 of 16 fails |
| And small bursts, and work alone (123a1344) | 0.99, in 32 seeds | 0.89 to 0.99; 3 of 32 fail |
| And a channel resumes from a part of its last rate, in place of one batch | 0.99, in 32 seeds | 0.98 or more, in 32 seeds |

The second row's figures are too high, up to 1.10, since a simulated worker is charged before it works. The scenario now leaves out what has yet to be done.

The real runs below were on a 32-core host with a load average of 85 to 165, with assertions on. This is what got through in each 15 s of the fault scenario `overload`, in records a second.

| Build | Least and most | p99 afterwards |
|---|---|---|
| Before | 0 in five periods of eight, and up to 7,360 | 0.5 s, with no load at all, since the median was 0 |
| The wrong guess | 1,213 to 2,820 | under 2 s |
| 123a1344 | 1,898 to 2,493 | **2.26 s, which fails.** No view lagged then, and eight other clusters were starting. |
| With the resuming, twice | 1,572 to 2,985, and 2,106 to 2,695 | 0.89 and 1.01 s |

One worker was also offered three times its capacity for 45 s, by a producer that makes up for lost time, in one run each. Its thread was ready to run for 96 to 98% of the time in all eight, and every count was exact.

| | Refused before | Refused after | Longest gap before | After |
|---|---|---|---|---|
| A channel | 37% | none | 44 s | 5 s |
| A channel, beside an idle view | 76% | none | 10 s | 18 s |
| Eight requests in flight | 35% | 39% | 54 s | 20 s |
| The same, beside an idle view | 35% | 43% | 40 s | 19 s |

A second run of the requests had 23 to 26% refused on both builds, with gaps of 35 and 34 s before, and 28 and 11 s after. A second of CPU time took in the same number of records.

## What remains

- Plain requests are refused after their bodies have crossed the network, so 23 to 43% were sent twice, against an aim of 10%.
- The first cycle of an overload is as long as before. The first second of a channel's flood is not rationed, so one that is sixty times the capacity leaves a minute of work.
- A view's first build gets a seventh of a worker beside critical versions, even its own. `ballast` took 150 to 175 s to create under overload, against 120 s when the workers had idle spells.
- An ordinary view whose lag refuses its stream still goes by the wait alone.
