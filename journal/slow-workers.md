# Slow workers, and busy hosts

**The problem.** A worker was left behind for being slow only if its cells had second copies. With one copy, every version waited for it for as long as its machine was sick.
The opposite fault came with the quick detectors for routers and leaders: on a host that was merely overloaded, they moved healthy nodes' work again and again.

## Telling a sick worker from a busy one

Lateness alone says little, since the worker with the hot key is late too, and moving its cell only moves the trouble. Nor does low CPU time: a slow worker throttles the whole cluster, so its peers soon use as little as it does.
What sets it apart is being late *with no more work than peers that have time to spare*. So a process is sick if, in each of three seconds running:

- it is on average half a second late, and three times later than three quarters of the others;
- the usual process is busy for at most half the time.

Over those seconds together, its busiest worker must also have used less than one and a half times the usual CPU time.

It then becomes a suspect, which reuses all that replaces a silent worker: its cells are rebuilt from the checkpoint while it goes on serving, and it is evicted when they are ready. A drain was the other option, but that reads every row from the sick machine.
Nothing is done unless checkpoints are healthy and the cells fit elsewhere. Routers and workers share one [probation](../crates/cluster/coordinator/src/detecting/probation.rs), which doubles, and one patience, which doubles when the blame moves.
A laggard with a second copy keeps its own quicker rule, since dropping a copy costs no wait.

**A wrong guess.** The first version judged one period of 1.5 s against the median. When all eight workers were throttled alike, it blamed one of them as the overload began, and the recovery made that overload worse.
Hence the three seconds and the quartile.

## Busy hosts

The older measure of starvation needs heartbeats that are 175 ms late, from several workers, eight times in ten seconds. A thread with work to do waits far longer than the one that sends heartbeats, so routers and leaders were blamed well before that.
The leader and its standbys now take the delay that a quarter of all processes have shown in the last 30 s. Ten times that, up to 1.5 s, is excused in a router or a leader, and a worker must be later than that. One sick process cannot raise it.

We ran a healthy cluster for a minute on two cores, beside 130 busy loops, once for each build. Before, the lead changed hands six times and a router was left behind once.
With the excuse no router was, but the lead still changed four times, since a standby also claims it after 1.5 s without a decision. With the excuse added to that too, it changed once.

The simulator's slow worker was replaced in each of 24 seeds. On a real cluster with Kafka, at 200,000 and 700,000 events/s, a worker at a tenth of its speed was not late enough for long enough to be replaced,
and the worst seconds were 0.8 and 1.6 s. In the first of those settings, a paused router and a paused leader each cost 0.8 s. One of four workers that ran for 3 ms in every 100 under a costly view was evicted after about six seconds, and the view was exact. Each is one run on a busy host, with little state.

**What remains.** A core that is slow but fully used passes for busy, and so does a sick worker that holds the hot key. A worker that is silent for over 1.5 s at a time is evicted and admitted again with no probation. No worker was made sick among 1,000.
