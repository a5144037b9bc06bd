# Kafka: the client, and the guard on a broker's start

**Decision.** Every broker is started by a guard, which compares its log with the others' before it may lead. After a forced
full outage, plain Kafka lost 480 of 720 acknowledged entries to an old disk, and all 720 to an empty one. With the guard it
lost none. The client uses four producers with one request in flight each, a choice made from noisy runs.

Kafka 4.4.0, three brokers on one 32-core host with one disk. The host was shared, at a load average
of 60 to 350. That spoils latency figures, but it did shake out races.

## The guard

After a full outage, Kafka gives a partition to its last known leader whatever that broker's disk
holds. In a real outage a race decides who that is. The tests force it: brokers 1 and 2 die first, and
their controllers return alone for long enough to record that. Plain Kafka then lost 480 of 720
acknowledged entries to an old disk, and all 720 to an empty one. With the guard it lost none.

An old disk looks exactly like a crash, so no local check can work. Designs that we weighed, of which
only the last was built:

- **A wrapper that asks the cluster before starting Kafka.** After a full outage there is nobody to
  ask, since the controllers live in the processes being held back.
- **Separate controller processes.** This answers that, for twice the JVMs, and leaves the controllers'
  own disks unguarded.
- **Copy the furthest log over the others before starting.** It needs no election, but it rewrites
  Kafka's files, and nothing serves until tens of gigabytes have moved.
- **Be the process's `main`.** Start the controller, read its metadata, then start the broker. It costs
  one class that uses Kafka's internals. The disk and settings stay those of plain Kafka, which is
  how each test can run the same sequence with and without it.

**Two of three is not enough without a person.** Any two *intact* replicas hold everything. But if one
of the two is old and the other was lagging, only the silent third is whole. So guards wait for all
three, and `recover` is an operator's word that the two are intact.

Kafka 4.4 cannot be told whom to elect, so the guard reorders the replicas and asks for an unclean
election. That took about 0.3 s for each partition. The test has each survivor lag in turn, so that
Kafka's own choice would be wrong.

## Controllers with bad disks

This turned out to be worse than a bad broker. With one controller lagging and another old or empty,
the two elect a leader that has never heard of the topics. When the good node returns it follows them,
and its broker drops its copy as a stray. So the controllers' starts are ordered by their logs too.

The tests also met two crashes in Kafka itself, both in its Raft thread.

1. *"Received request or response with leader … which is inconsistent".* The active controller comes
   back with an old or empty disk, and a peer tells it that it is the leader. Our first rule let a
   lagging controller start as soon as both others were running, and so could hit this. Now it waits until
   they have a leader. If its vote is needed, the guard first moves it to a later epoch.
   That left a race, which the test met once on a busy host. Until a starting controller has read its disk, Kafka
   says that it is in epoch 0 with no leader, and the forgetful one believed it. With guards that poll every 2 ms
   instead of 100, it crashed in two runs of two. Now such a controller does not count as running, and it crashed in neither.
2. *"Received unexpected invalid request error".* A controller that voted for itself and lost restarts
   as a candidate, in an epoch that its log already holds. We first blamed the empty disk. Then we
   believed that this state alone was enough, and seven attempts did not crash. The voter must
   also know of no leader, as an emptied one does not. The script now clears such a vote.

Each has a test that we saw fail with its fix taken out.

A third failure was ours: a broker found its port taken, most likely by one of five clusters being
created at once. A cluster's ports are now reserved for as long as its directory exists.

## A broker that answers nobody

Kafka judges a broker by the heartbeats that it sends. One that accepts no connections still sends them, and so
went on leading. Our clients can do nothing about that, since a partition has one leader.

| option | why not, or why |
|---|---|
| Another guard moves its leaderships | It drops the followers that cannot fetch from it. It is then the only replica in sync, and only fencing it frees the partition. |
| It exits | It needs a supervisor, and a restart waits for every other guard. A wrong judgement under load could cause an outage. |
| **It holds its heartbeats back** | Kafka sees a network fault, which it already handles, and it ends as soon as the fault does. It costs one more use of Kafka's internals. |

A broker stands aside only if two others fail to get an answer from it while it gets answers from them, so brokers that
are all overloaded all stay. In `useless-broker`, the old guard made no progress in 180 s at the second of six faults.
The new one went on through all six, in about 10 s each, of which the test waits the first 5.

## A clock that is set back

On separate machines, a controller's clock was an hour ahead for 5 s. When the active controller later died, there was
none for 98 s, until we set that clock forward again. Kafka's timers remember the latest time of day that they have
seen, so that controller still believed in its leader and refused every vote. The guard now gives Kafka a steady clock.

## A deposed leader's word

On separate machines, a plain partition of 10 s halted the cluster for good, with nothing lost. As it healed, a router
learned of a cut from the new leader, and asked the old one for the entry. That broker had 1.1 s to go before it heard
of its fall, and answered that the offset was out of range. We had taken that answer as proof, and also three short ends
seen 2 s apart. Asking for longer only moves the race, since a broker that is cut off stays wrong for as long as that lasts.

But a deposed leader cannot acknowledge. So a reader that is told of a loss now appends an entry with no records, and
believes the loss only if that lands before the entry it wanted. The simulator's log had kept the `Log` trait's word
that an end is never early. It now lies too, and without the proof 2 of the first 100 seeds halt.

The proof had a gap. An entry before the log's start needs no append, as it is plainly gone; and a short end was reported as
the loss of the entry *at that end*, which the new leader may have trimmed. It now names the last entry that must be there.
A unit test shows the false verdict. The simulator, taught to give such ends, did not meet it in 2,400 seeds.

## The client

Each topic has its own producers and consumers, since a broker serves one request at a time on a
connection. Readers of different partitions share one consumer. A process that used all of them had
104 threads, of which 32 were its runtime's.

Input latency at 50 MB/s, with 8 partitions and an entry every 10 ms in each (p50 / p99 in ms, from
`crates/storage/log/examples/latency.rs`; the two constants were varied by hand):

| producers | requests in flight | three runs, at a load of 120 to 350 |
|---|---|---|
| 1 | 5 | 158 / 417 (one run) |
| 1 | 1 | 129 / 828, 1,100 / 3,100, 182 / 662 |
| 4 | 5 | 86 / 239, 135 / 890, 124 / 600 |
| **4** | **1** | 78 / 527, 162 / 889, 47 / 147 |
| 8 | 1 | 79 / 216, 59 / 350 (two runs) |

One producer had the worst median in every round. The rest is noise, so we took the fewer threads, and
one request in flight, which lets waiting entries share an fsync. **This needs measuring again on a
quiet host.** With an entry every 25 ms, at a load near 110, input took 13 / 49 and 14 / 130, and
control entries 10 / 47 and 10 / 113.

We suspected that readers were missing wake-ups, because many tails ended near 100 ms, which was then
their polling period. With the period at 5 s the longest wait was 196 ms, so they were not.

The longest wait for any entry when a broker failed, one run each at 5 MB/s, with none lost:

| | an ordinary broker | the active controller |
|---|---|---|
| killed | 2.1 s | 3.1 s |
| paused | 2.5 s | 3.4 s |

In the test that also kills all three and starts them through the guard, it was 11 s and 15 s in two runs.
