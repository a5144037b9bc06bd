# A crowd that reconnects

## The problem

100,000 paced subscriptions on 5,000 connections had a p99 of 4.4 s on a mostly idle host. Steady seconds had 1.2 to 1.5 s, and the rest was the wave in which they all reconnect.

A profile by thread and second, at a tenth of the feed on a busy host, showed two causes.

- **The wave took 15 s, in which no thread was full.** Requests passed a turnstile, one in each turn of the scheduler, so that they would not queue in front of producers. But that runtime's turns are long exactly when producers are busy, and it sleeps a millisecond between them.
  The first wave, before the feed began, passed in under 2 s.
- **One thread opened every subscription of a view**, which took it 3.7 CPU-seconds, during which its rounds published nothing.

## The changes

| Change | What it gained by itself |
|---|---|
| Requests are compiled on four threads of their own, and the turnstile is gone. | The longest resubscription fell from 15.2 to 8.9 s, on a host so busy that those threads had half a core among them. |
| Once a view has had 4,096 paced subscribers, [new ones are divided](../crates/cluster/gateway/src/lanes.rs) among four lanes, by their conditions without the bounds. | The busiest lane's thread took 3 CPU-seconds in a run, where it had taken 11. |

Each lane makes the workers pass over every changed row, so small crowds are not divided. Workers took 0.56 cores against 0.61 before, which is within the noise.

## What is left

Kept reads, which polling dashboards use, still have one lane for each view. A poll waits for the newest version, so 400 connections can answer 14,000 polls a second only while applying a version and its round take well under the time between cuts.
On a busy host that never holds, and so the profile showed only a collapsed queue.
