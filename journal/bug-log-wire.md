# One bit on the way to the embedded log changed an acknowledged record

## How it showed

A relay flipped one bit of an append, and `alice` was acknowledged and stored as `clice`. One bit in a read was taken for a damaged disk.

## The cause

The server computed an entry's checksum from what it had received. Requests and replies had none, so a partition, an offset or the log's
identity could change too. A reader gave up at the first record that failed its checksum.

## The fix

Every message ends with a CRC-32, and an append carries its entry's, computed by the sender. Either side drops a connection that fails
one. A reader tries a failing record three more times, over new connections, before it reports damage.

On Kafka an entry already has its checksum as its key, and a reader that meets a bad one asks every broker again, the leader included.
Offsets in Kafka's own protocol have no checksum, which was [a bug of its own](bug-shifted-batch.md).

## The test

`crates/storage/log/tests/wire_damage.rs` flips a bit in each byte of an append, its answer, a request to read and what is read.

## The cost

The protocol changed: the greeting is `skewproof log 2`. Each append is hashed twice more. Files are unchanged.
