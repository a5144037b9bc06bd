# One bit in an offset on the way from Kafka lost messages

## How it showed

A relay flipped one bit of a batch's offset, and a stream missed 16 of a topic's 40 messages. With a bit that lowered the offset by one, it
missed one message and counted another twice. A reader of the log's own topics skipped one entry and repeated another in the same way.

## The cause

Kafka's checksum does not cover a batch's offset or leader epoch. Checking jumps in offsets is not enough. The client silently drops
whatever seems to come before the offset that it asked for, so a lowered batch arrives with exactly the offsets that were expected.

## The fix

A copier reads its topic with two consumers, and believes a message once both have given it at the same offset and epoch (`agreement.rs`).
If they differ, it starts again. It also asks both where a partition starts and ends. In a backlog the two may fetch different partitions
first, so each may be millions of messages ahead of the other. A first limit of half a million made a healthy topic fail again and again.

The log's own entries need not be read twice, because we write them. Each has a header that names its producer and counts that producer's
entries. A reader fetches again only where those counts do not carry on, or where it has no earlier count and the entries do not end at
the partition's end (`serials.rs`).

The header has a checksum of its own. Without one, a broker that damaged those bytes was not reported, as `test_a_damaged_leader_is_read_round_and_named_until_it_is_replaced` showed.

## The offset in an acknowledgement

A wrong one lost nothing. But a high one made that gateway refuse input until it was restarted, as it waited for an entry that did not exist. A low one let a write
return before it was visible.

Other gateways append to the same partition, so a producer cannot tell which offset to expect. The gateway asks where the partition ends instead (`ends.rs`), twice, and
takes the lesser answer. A write that waits to be visible waits for the last entry before that end. If its own offset is not before the end, it appends an empty entry and tries with that one's.
And once an entry has seemed unapplied for a second or so, those beyond the end no longer count as a backlog.

## The test

`test_a_bit_that_flips_in_an_offset_on_the_way_from_a_topic_changes_nothing` in `tests/topics/test_kafka_rewritten_topics.py`, and
`crates/storage/log/tests/kafka_wire.rs`. `tests/kafka_log/test_kafka_acknowledgements.py` raises and lowers acknowledged offsets.

## The cost

A source topic is fetched and decompressed twice, and a copier has four consumers in place of one. On a busy machine, a backlog of six
million tiny messages took about 22 s in place of 13 s. An entry of the log is 28 bytes longer.
A reader that starts far behind, or meets a failed append, fetches once more, which takes about 0.2 s. Entries from earlier builds have
no header, and are not checked.

On Kafka, a write that waits to be visible costs six small requests, which writes that wait together share. They are sent while it waits for its version.
Other writes, and the embedded log, are as before.
