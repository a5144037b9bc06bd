# One broker's bad disk erased the two good copies

## How it showed

A broker came back without its oldest segment, with no outage at all. It caught up, was given its partitions back, and the other two
trimmed their copies to match: 67 MB became 0.8, and all 13,000 acknowledged records were unreadable. The same cause let a broker keep
and serve a segment from another cluster, and let a last leader without its `partition.metadata` lead with an empty log.

Four relatives had been cured already, by `Copy.mend`, `Epochs` and the removal of Kafka's note of a clean stop: a bit in an older
segment, a bit in a lagging copy's epoch, a missing `leader-epoch-checkpoint`, and a folder that is missing or overlaid after a clean
stop. They now have tests beside the others.

## The cause

The guard compared only where copies end. Kafka believes all that comes before.

## The fix

One rule, in `Proof.java`: until a node's copies are proved, its broker does not start and it tells nobody how far they go. Every byte is
read, both ends of each segment are compared with the other nodes', and the copy's start must be a trim that another node knows of. A
copy that fails is moved to `set-aside`. [docs/operating/kafka.md](../docs/changing/guard.md#a-returning-copy-is-proved-first) has the details.

The hard part is the opposite mistake. A copy that starts later than both others may be the only whole one: it was trimmed, one of the
others is behind, and the third is the bad disk. So a start that nobody confirms condemns a copy only if its own list of epochs starts
earlier, or if another node leads, or has all that it has in a copy with no sign of a lost or foreign segment. (Without that last
condition the good copy gave way to the damaged one, which was set aside next: `tests/kafka_log/test_kafka_elections.py` forces it.) A copy that was trimmed to its end has no epoch to compare, so one that ends
before it now counts as behind.

## The test

`tests/kafka_log/test_kafka_disks.py` does eleven kinds of harm after a crash, a clean stop and an outage. Without the fix 13 of the 33 fail.
A test in `tests/kafka_log/test_kafka_lagging_copies.py` brings trimmed copies with different starts through two outages, and nothing may be set aside.

`tests/kafka_log/test_kafka_drawn_damage.py` draws eleven harms for each seed. Seeds 1 to 16 passed, and CI runs three. Seeds 1 to 12, or 132 harms, were run again once the guard had notes for every topic, the search
for holes and complaints. All passed at the first attempt, in six minutes for two at a time, and again once it [marked compacted copies](bug-first-compaction.md). A node may refuse to start
without its `meta.properties` or a controller's file; that loses nothing.

## The cost

A start reads all of Skewproof's partitions on that broker. With 1 GB in 20 segments, mostly cached, on a host at a load of 300,
one broker's start took 9.5, 12.7 and 11.5 s before, and 14.0, 10.4 and 13.0 s after. With cold files, add the time that the disk needs
to read them once. A copy that is set aside takes its space twice until the folder is deleted.

Guards have two more requests, `/extent` and `/mark`. One that is too old to answer is no witness, so nodes can be upgraded in turn.
No stored format changed. If two copies differ and nothing shows which is right, both nodes wait for an operator.
