# Versions, fencing and flow control

**Decision.** A coordinator's entry counts only if it carries the checksum of all that counted before it, so there is no
consensus or lease of our own. That allows one decision in flight, which takes 2 ms on the embedded log and 10 ms on Kafka,
against cuts 20 to 40 ms apart. Gateways refuse input that has waited 3 s, and routers keep about a second of work in flight.
The latter took an overloaded cluster from 301,000 visible events a second to 751,000.

## The problem

Any node may be killed, paused or cut off, and a version number must still mean one prefix for ever.
We did not want to write consensus, and Kafka acknowledges a deposed leader's appends like any other.

## Who may decide

| option | why not, or why |
|---|---|
| Leases by the clock | A paused leader wakes believing that it still leads. Safety would rest on clocks. |
| Kafka transactions, with a fenced producer id | The embedded log and the simulator would each need their own fencing, and only Kafka's would be the one that matters. |
| **Each entry names what it follows** | One rule in one pure function (`control/state.rs`), the same on every log. |

A claim or a decision counts only if it carries the running checksum of all that counted before it.
The first design named the previous entry's *offset*. A log that lost its tail gives the same offsets
out again, so a checksum took its place before any code was written. The price is one decision in
flight at a time: a cut waits for the last to be read back. That took 2 ms on the embedded log and 10 ms
on Kafka at the median ([kafka.md](kafka.md)), against cuts 20 to 40 ms apart, so we never pipelined them.

Routers and workers need no fencing. A frame is a function of the log, so a zombie's is as good as
any, and a cell's id is never reused. Two things did have to go into each frame:

- **The layout's epoch.** A worker that was evicted while paused still holds cells that routers no
  longer feed. To it, "no rows for your cell" and "your cell is gone" would look the same.
- **The worker's membership id.** A restarted worker listens at its predecessor's address.

## Who says that a version is complete

The starting design had workers report each version to the coordinator, which would publish it. That
puts a hop and 1,000 messages a version on the path that staleness measures. Instead a gateway sends
its questions as soon as it reads the cut, and each worker answers when it has applied it. The
coordinator hears from workers eight times a second, and only for flow control. With 200 workers at
2M events/s it used 0.1 of a core.

## Where the time goes

200 workers, 4 routers, 2M events/s, 400 dashboards, embedded log, on an otherwise idle 32-core EPYC;
one 24 s run each, at commit 5b63b0b. A gateway logs these ages at `RUST_LOG=debug`.

| view | cut interval | cut to all routers done | cut to published | staleness p50 | p99 | cores, workers / all |
|---|---|---|---|---|---|---|
| `peaks` | 20 ms | 15 ms | 19 ms | 57 ms | 791 ms | 7.0 / 15.1 |
| `peaks`, without huge pages | 40 ms | 19 | 23 | 68 | 167 | 4.5 / 11.0 |
| `task_peaks` | 20 ms | 19 | 34 | 74 | 257 | 9.9 / 18.3 |
| `task_peaks` | 40 ms | 23 | 37 | 85 | 275 | 8.1 / 15.7 |

Halving the number of versions cost 11 ms at the median and saved a sixth to a quarter of the CPU, so
the default became 35 µs a link: 28 ms here. These runs are too short for their p99 to say much: in
each, the worst seconds were the first and the one with a migration ([migration.md](migration.md)).
The first two rows also differ in huge pages, so they do not show which change helped.

We first measured on a host that was also compiling, saw a median of 400 ms, and went looking for a
fault in the pipeline. There was none. A version waits for the slowest of 200 processes, so one that is
not scheduled holds up all, and **staleness on shared cores measures the neighbours**.

## One signal for overload

A gateway refuses input when its oldest saved entry has waited 3 s for every worker to apply it. We
considered a signal for each cause (queue depths, router lag, worker time). The one age covers them
all, including a dead router, needs no message of its own, and is in the unit that users care about.
Three seconds is above the time that it takes to replace a node, so a single failure refuses nothing.

## Refusing is not enough

With 64 workers held to 2% of a core each and 2M events/s offered, `task_peaks` published nothing for
30 s. Cuts were bounded in number (32 in flight) and in memory, but not in *work*. Three seconds of input
were cut under the first plan, a third of it for one worker, and the plan that would have spread it
could start only behind all that.

Now a router keeps no more records in flight than the workers applied in the last second, plus 65,536
(`router/window.rs`). One pair of runs, side by side on a shared host, with `benchmarks/stress.py --quota 0.02
--up '--workers 64 --cut-interval-ms 250' -- --view task_peaks --seconds 40 --shift-every 12 --give-up --dashboards 16`:

| | visible, events/s after the first 10 s | what happened |
|---|---|---|
| before (98680cd) | 301,000 | Workers were evicted, and nothing was accepted in the last 10 s. |
| after (f9eaaf9) | 751,000 | No read failed. The longest pause between versions was still 5.1 s. |

A horizon of half a second would halve that pause. But the window is also a bound on throughput: if a
version takes longer than the horizon to come back, the window shrinks to its minimum. We kept the second.
The window was later [measured at the busiest worker](saturation.md#the-routers-window).
The cost is a slow start: from idle, the window needs a few round trips to open.

## A router that has lost only the workers

It still sends heartbeats and follows the log, so it looked healthy while every version waited for it.
We first had workers complain of silent partitions, and exiled the router for a while. The simulator failed
that in 3 seeds of 400, with input refused long after the fault: an exiled router can only be tried by giving
it partitions again, and we believe that each trial stalled the cluster anew. Now a router probes a few workers
four times a second and reports when none answers, so it shows by itself when it is well. All 400 pass.
