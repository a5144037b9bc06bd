# Check each fetch in the broker, because a reader cannot tell that a batch is shifted

**Decision.** The guard adds one call to Kafka's `UnifiedLog.read`. An answer may not start after the offset that was asked for, and
holds a batch only if what follows the batch starts where it ends. That closes the two holes which
[the work on damaged logs](damaged-log.md) left in a batch's header.

| one damaged byte on the leader | before | now |
|---|---|---|
| The newest batch's first offset is lowered by 2 | the reader is given entry 118 as entry 116, without an error | every entry is right |
| The newest batch's length is wrong, and one entry is appended | acknowledged while only the leader holds it | acknowledged once a follower holds it |

Both rows are tests in `kafka_damage.rs`, and both failed on the first run without the check. The first also raises an offset, and
lowers one in the control log. The check costs a 61-byte read for each batch that is served, and one more for each fetch. That was not
measured, since the host had a load average of 60 to 110.

## Why the reader did not notice

Kafka numbers a batch's entries from the offset in its header, which no checksum covers. A client asks for an offset, gets whole
batches, and silently drops the entries before that offset. So when a batch is shifted by less than its size, the first entry to arrive has
exactly the offset that was expected, and its own checksum is good. Only the next batch shows the fault, and there may be none yet.
The earlier tests missed it because each of their batches held one entry.

A lowered offset skips entries. A raised one repeats them, for a reader that starts inside the batch.

## Why an append was acknowledged too early

A leader looks for an offset by stepping from batch to batch by their lengths. A wrong length takes it past the end of the file.
`LocalLog.read` then tries the later segments, and if they have nothing either, it returns no records and *the end of the log* as the
place where it read. The leader records that place, and not the offset that was asked for, as the follower's position. Both followers
then seem to have everything, so the high watermark moves. We confirmed the first half in Kafka's bytecode, and the second by the test, which
passes once such an answer is refused.

The entry was safe again after the guard's repair. But had the leader failed first, a follower would have taken over without it. No
router could have read it, so no cut would have named it, and we had no argument that the loss would be noticed.

## Options

Only the last was built.

| option | why not |
|---|---|
| Hold entries back until the next batch or the partition's end confirms them | librdkafka hides where batches end, and drops the very entries that would show an overlap. |
| Put each entry's offset under its checksum | A producer does not know the offset until after the append. |
| Number each writer's entries, and ask a second broker after any break in the numbers | Every new reader and every new writer is a break. Each node would open a second consumer just when a failover is waiting for it. It does nothing for the early acknowledgement. |
| Read each entry back from a follower before acknowledging it | It adds a round trip to every append, and doubles the traffic of reads. |
| Have the background check look at the newest batches more often | That shortens the window and does not close it. |
| **Check the answer in the broker** | One rule covers readers and followers, and adds no round trip. |

The price is that Kafka is no longer unmodified. It has no plug-in that sees a fetch's answer, so the guard inserts the call with
Javassist, which was already among Kafka's jars. If a later Kafka renames the method, the broker fails to start, and does not run unchecked.
Brokers without the guard keep both holes, and the documents say so.

A mismatch does not say which of two neighbouring batches is wrong, so the good batch before the damaged one is refused too. A follower
can therefore stop one batch earlier than the guard used to look. So a refusal now tells the guard to check that segment.
