# Topics as streams, producers, and deployment

**Decision.** A Kafka partition is a producer and its offsets are sequence numbers. A request can say that the numbers before it
hold nothing, which covers a topic's holes for one byte a request. Bad records go to a stream of their own, and `skewproof
deploy` only writes files. These were chosen by argument. One thread copied a backlog of 2 million records in 5.9 to 6.7 s on a
loaded host.

## Offsets are not dense

The plan was simple: a partition is a producer, an offset is a sequence number, and the duplicate
filter does the rest. But the filter keeps ranges, and a topic has holes: one for each transaction's
marker, each bad record, and most of a compacted partition. Each hole would stay in the filter, in
every checkpoint and in `skewproof.producers` for ever, and `next_sequence` would stick at the first.
Of these we built only the last:

- **Number the records ourselves, densely.** Two gateways that read before and after a compaction
  would give one record two numbers.
- **Resume from the end of the last range.** Saves finish out of order, so a hole that is empty cannot
  be told from one whose save failed.
- **Fill holes with marked rows.** Every view would have to filter them, and a topic that starts at
  offset 10⁹ needs 10⁹ of them.
- **Let a request say that the numbers just before it hold nothing** (`Records::skipped`). It costs a
  byte a request before compression and one line in the filter. `next_sequence` is then the offset to
  resume from. If two gateways disagree about a compacted offset, the first in the log decides.

## Bad records are a stream

They must be durable, counted once and visible, and a stream already is all three. So they go to a second
stream under the same numbers, and are saved *before* the main stream skips their offsets. In the other
order, a crash between the two would lose them. A system table would have needed its own storage. The
price is one more view for each topic, which grows with the rejects; it can be dropped.

Fields that match no column are an error over HTTP, but are ignored here. A topic has other readers,
and a field added for one of them must not turn the whole feed into rejects.

## A topic that is made again

Its offsets start again from 0, so all its first records would be discarded as duplicates. Noticing that
the end has moved back is not enough: the new topic may outgrow the old while nobody looks, as a test
now arranges. So the producer's name holds the topic's id, which is checked again between each fetch
and its save. The `rdkafka` crate does not expose it, which is why `describe.rs` calls the C library.
A broker that still answers with the old id after the new topic is serving records could fool this.

## Who copies

No consumer group, and no assignment in the control log. Each gateway takes its place among those that
the coordinator lists, and copies every nth partition. Disagreement only repeats work, and a test
pauses and wakes a gateway to cause some. The weak spot is a gateway that is healthy but cannot reach
the topic's brokers: nobody takes its share.

One thread copies each stream on each gateway. It took 6.7, 5.9 and 6.3 s over a backlog of 2 million
five-field records, for 2.7 to 3.0 s of the gateway's CPU. That was a development build on a shared
32-core host at a load of about 160, and we have not tuned it.

## The producer library

The benchmark's producers and the library were twins only in one request and the meaning of its answer,
so that is shared. The benchmark keeps to a timetable with many requests in flight. The library has one
in flight, so that "saved" is one number and a rejection leaves no gap.

## Deployment only writes files

`skewproof deploy` connects to nothing: operators have their own ways to copy files. Each node gets a
whole unit, not a template and an environment file, so `systemctl cat` shows all there is. Settings are
the flags of `skewproof node`, checked by that command's own parser, so there is no second list to keep.
The units passed `systemd-analyze verify` long before they ran under systemd. Then they were tried once,
by hand, with systemd 252 as the first process of its own namespaces: three brokers and five secured nodes
on one host, installed as the documents say. The nodes' units worked as written, through a killed worker, a
killed broker and a restart of the target. Kafka's never started: `create` had left its files to root, and
once they were its own it asked Maven for a second copy of Kafka, with no home to keep it in. After five
quick failures systemd gave up on it. It now uses the copy that `create` fetched, and is always restarted.
A boot of a whole machine has not been tried.

Listing the formats found one without a version: the embedded log's label. It has one now.
