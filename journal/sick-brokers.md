# Sick brokers

**The problem.** Every append waits for every replica that is in sync, and Kafka trusts a broker again as soon as it is heard. A broker with 50 ms of delay each way kept dashboards 3.4 s stale for as long as that lasted, and a flapping one cost 6.2 s.

**The design.** Guards time round trips to each other. A broker stands aside if two others both find it slow, lossy or flapping, and find each other sound. Its probation doubles.

**Measured,** in one run each on a busy host, with the median still taken over 4 s: the delayed broker cost 3.5 s and was dropped after five seconds, the flapping one cost 4.2 s and then stayed dropped, and 5% loss cost 2.3 s.
The first two runs' final answers were not checked. So the stall ends, but its peak is hardly lower: a flap is only known at its second outage.

## The cheap things that did not help

Each cell is the worst staleness of one run, in seconds, at 30,000 events/s on three brokers and a busy host, with the guard as above. All were exact. A star marks a broker that also led the control log.

| Producers for input | Requests in flight | 50 ms each way | flapping | paused |
|---|---|---|---|---|
| 4, as now | 1, as now | 3.1* | 3.2 | 3.9* |
| 4 | 5 | 3.3* | 3.8 | 3.7* |
| 6, one for each partition | 1 | 2.4 | 6.3* | 3.6* |

Neither change gains more than runs differ by, so neither was kept. A broker serves one request of a connection at a time, so more in flight save only the client's own round trip, and they [once cost an entry](bug-inferred-acknowledgement.md).
With three brokers every partition has a copy on the sick one, so a producer of its own spares none. That may differ with six, which was not run.

**So a flapping broker that leads the control log still costs 6 s,** against a goal of 4. The peak is Kafka's own failover, met twice before the flapping is known.

## Why there are no two lanes

The plan was to append every cut and record to two independent sets of brokers, and to take whichever answered first. On Kafka alone that took at most 33 ms around a sick broker.
It was not built. It needs six brokers, so the usual three would gain nothing. It also changes what a version and an acknowledgement mean, through fences in both lanes and partitions that are chains of segments,
and trimming, backups and restores would all have to follow. That could not have been simulated and tested independently in the time that was left, and a mistake would lose acknowledged records to save two or three seconds.
