# Overload

**The problem.** A gateway refused input while its oldest saved entry had waited 3 s, and a batch was refused only after it had crossed the network. On separate machines
[retries sent three and a half times the feed](machines-and-kafka.md#ten-and-twenty-million), filled the gateways' links, and kept an overload going. The gate was also all or nothing:
it let in whatever producers had queued for 3 s, and then refused everybody until that was applied.

**The design.** A gateway stops *reading* a channel that has no credit, so TCP holds back the producer, whichever release it is from. The credit is what the cluster has applied of that gateway's input in the last 2 s,
and it counts only once an entry has waited a second. Each entry remembers how much had been let in when it was appended, so nothing is tracked for each batch. The window ages only when something is applied, so a stall does not shrink it.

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

**What remains.** A critical view that has waited a second on a worker no longer counts as unapplied, so neither the routers' credit nor this one sees its backlog. If few bytes are much work for it, it lags, holds its channels, catches up and lags again.
In the simulator the workers were then busy for at most 89% of the time in the runs that we measured, and the channel was refused in several. Cuts would have to carry the critical views' own progress.
If the simulated producer also made up for lost time at any speed, versions grew until one took a worker over 3 s. In 5 seeds of 16, workers were then evicted as cut off, and in one the view could not be read by the end.
A simulated worker pays for a version in one piece, where a real one reports between slices, so this may be the simulator's own doing. We did not settle that, and the scenario's producer keeps a steady pace.

Plain requests are still refused after their bodies have crossed the network. The first second of a flood is not rationed, so one that is sixty times the capacity leaves a minute of work in the log.
