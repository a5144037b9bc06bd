# The embedded log

**Decision.** After each fsync, the log notes how far its file is synced, and recovery cuts off a torn tail only beyond that
mark. Damage is therefore never mistaken for a crash. A run of the power-loss test acknowledged 7,600 entries and lost none. We
removed writing over preallocated zeros, because it beat a plain append in only three pairs of runs out of six.

Figures come from `crates/storage/log/examples/latency.rs` (development profile, optimised): 8 input partitions,
16 MB/s of checkpoints in 4 MB entries, and 50 control entries a second. Latency runs from when an
entry was due to when a reader has it. The 32-core host and its one disk were shared, at a load
average of 90 to 350, so only large differences mean anything.

## Telling a torn tail from damage

A crash leaves a half-written tail, which must be cut off. A flipped bit must not be treated the same
way, or every acknowledged entry after it vanishes. We weighed three rules, and built only the last.

1. Cut at the first bad checksum. This is the loss described above.
2. Cut only if no good record follows. Wrong both ways: the pages of one group can reach the disk out
   of order, so a torn tail can have good records after a hole, and damage to the last entry has none.
3. Write down how far the file is known to be synced, after each fsync and before the acknowledgement.
   Recovery looks only beyond that mark.

The mark needs no fsync of its own, because an older mark is still true. It also makes a start cheap:
nothing before the mark is read. Damage stays in place and fails the reader that meets it, so one bad
checkpoint does not stop the server. The gap that remains needs two faults: after a power loss the
mark can lag by one group, and damage within that group would look torn.

The power-loss test shuts down a real ext4 file system under load without flushing its journal, ten
times. One run acknowledged 7,600 entries and lost none. With the fsync removed, the test fails.

## Noticing a shortened log

Offsets are reused when an old copy of the directory comes back, and it may have grown again before a
reader reconnects. So each record's header checksum includes the one before. That chain costs nothing
extra, and one comparison at reconnection covers the whole history.

## Keeping control entries quick

Each partition has its own file and writer thread, and each request in flight its own connection. So
a control entry waits for nothing but the disk.

**A wrong guess.** We expected its fsync to wait for ext4's journal, and so for the bulk files, because
an append changes the file's size. Writing over zeros laid down earlier avoids that. We built it (it is
in e2e9e33) and ran pairs, back to back. Control latency, p50 / p99 in ms:

| input | over zeros | plain append |
|---|---|---|
| 50 MB/s | 6.5 / 14.7, 3.0 / 13.5, 2.2 / 14.6 | 3.2 / 13.4, 3.1 / 19.9, 2.5 / 13.3 |
| 300 MB/s | 5.3 / 53, 6.7 / 71, 7.5 / 90 | 5.7 / 59, 20.6 / 167, 6.6 / 58 |

Each won three of the six on p99, so we removed it. It is worth one more try on a quiet host.

As it stands, at a load average of 94:

| input | control | input | checkpoints |
|---|---|---|---|
| 50 MB/s | 2.2 / 18 | 2.7 / 22 | 17 / 27 |
| 300 MB/s | 1.4 / 36 | 3.1 / 69 | 15 / 22 |

## A full disk

Freeing space takes a checkpoint, then a control entry, then a trim. If all three topics fill the disk
together, none of that can happen. So input is refused with 256 MiB left (an eighth of a small disk),
checkpoints with half of that, and control entries only when a write fails.
