# With one node down and another's disk slow, no controller stayed in office

## How it showed

`a_broker_with_a_slow_disk_stands_aside_until_the_others_need_it`, in `kafka_outage.rs`, failed now and then. Node 3's fsyncs take 300 ms,
node 2 is killed, and broker 3 must be back in sync within a minute. Until it is, no append is acknowledged.

## The cause

A controller gives up on its leader after 1 s, and a leader resigns after 1.5 s without a fetch. Taking office takes five fsyncs in the thread
that answers, which is 1.5 s here. So each leader was deposed at once or within seconds, and a resignation costs 2 to 4 s more. The brokers'
changes got through only in the moments between. With three controllers the slow one merely loses its office.

## The fix

While a controller's guard is silent, and one of the other two has taken 100 ms or more for every recent fsync, both timeouts are longer by
ten such fsyncs, and at most by 10 s (`Patience.java`). Raising the setting instead would have slowed every failover.

## The test

That same test, unchanged. It shows the bug only by chance. The same steps by hand, with Kafka's log on, took 39 s and five elections
without the fix, and 14 s with it.

## The cost

Each controller's guard asks the other two for their fsync times four times a second. Two more of Kafka's classes are changed as they load. A
leader that has a slow disk, and is cut off, resigns later; the others elect a new one as soon as before.

Disks are timed only once their broker serves, so a node that starts with a slow disk beside a dead one is not helped. Nor is the vote itself,
whose four fsyncs must still fit into the 2 to 4 s of an election.
