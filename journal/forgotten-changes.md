# Changes that a copier cannot see

**Decision.** A change is applied only if its key is known to have no later change in another partition. The copier knows that from the topic, from the hash of the key, or from the table's `key_partition = 'fixed'`. Otherwise it rejects the change.

## The problem

[A review](review-of-topics.md) left two ways for a moved key to get its older row back, with no reject. `ALTER TABLE` applied a put again after the topic had dropped the key's deletion from another partition.
And a change that came over 8,192 offsets late was compared with nothing. Both have one cause: "I remember no later change" was taken for "there is none".

## Options

| Option | Outcome |
|---|---|
| Store each key's partition and time, deleted keys included | Rejected. It grows for ever. And tables of 36e11a6 have no such record, though it is their upgrade that needs `ALTER TABLE`. |
| Compare a change with the row that it would replace | Rejected. A missing row may have been deleted later, or its put may have been rejected, and those need opposite answers. |
| Apply again only what is later than everything that the topic has dropped | Exact, but a compacted topic has holes up to its last segment, so most of it would never be applied. |
| Also accept a change if no key has moved since its time | Chosen. |

If every message since some time is in the partition that one hash of its key gives, no key has been in two partitions since. That takes no memory, and it covers the stock partitioners, so an ordinary topic has no new rejects.
Testing each message alone would not do: with two partitions and three hashes, seven messages in eight pass by chance. So 32 different keys in a row must agree.

## A second reading

It scans the copied offsets first, because compaction shows only as holes, and a hole can lie far ahead of the change that it endangers. The result is one time for all partitions, and it is saved.
A limit for each partition, or one that was found again after a restart, could apply a key's earlier change and pass over its later one. The scan reads the topic once more, without decoding it.

The markers of transactions look like holes. They cost rejects only in a topic with a partitioner of its own, and those name the option.

## A late change

Rejecting all that is older than the window would hurt busy topics: at 100,000 messages a second in a partition, 8,192 offsets are 82 ms. Remembering millions of keys all the time would cost every table 100 MB or more, and seconds at each start.
So the window grows sixteenfold only when a change needs it, by the same restart that finds a rewritten tail.
