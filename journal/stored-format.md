# A stored format that can change, and reading format 25

**Decision.** Control entries are MessagePack with named fields. A log of format 25 is replayed by the released code itself, in a separate
program, and its state is appended to the same log as one snapshot. Pages of checkpoints have an encoding of their own. A cut grows from 150 to 533 bytes,
and takes 2 µs to decode.

## The problem

Format 25 was positional, and logged each definition as text. A short log has no snapshot, so the ids of its views depend on how the compiler lowered
each statement. Its stored meaning was therefore whatever that binary computed, and the last change of format had abandoned all data.

## The encoding

From `cargo run -p skewproof-control --example encodings`: the best of many runs, in a test build on a busy host. Trust the ratios.

| value | postcard | MessagePack, by name |
|---|---|---|
| a cut of 12 partitions | 150 bytes; 0.6 µs to encode, 0.5 to decode | 533 bytes; 1.9 and 2.0 µs |
| a cut of 256 partitions | 2,347 bytes; 6.6 and 3.9 µs | 7,123 bytes; 22 and 22 µs |
| a catalog of 4,000 small joins | 2.2 MB; 16 and 38 ms | 6.2 MB; 25 and 43 ms |

At 50 cuts a second, that is 27 kB/s and a ten-thousandth of a core for each reader. A snapshot holds each view in the catalog and in one or two layouts, so it is two or three times
the last row. Compressing it should remove most of that, and has not been tried. The limit on a definition's size still counts postcard's bytes, so no view that was valid is refused.

The others were ruled out without measuring. JSON has no NaN and only text keys, and the state needs more. Protobuf would need a second copy of about a
hundred types. CBOR would do as well as MessagePack.

Blobs and input entries stay positional. They are large, and have few types. That is a debt: a partition's state can gain only trailing fields.

## Reading the old log

| option | for | against |
|---|---|---|
| Keep the old types and rules in today's crates | No second program | It freezes the compiler, which was the problem. |
| Copy the old crates into the tree, and link them | No tools needed for an upgrade | About 40,000 lines to build with every binary, and to trip over in every search |
| Fetch them from git when needed | Nothing added to the tree | It fails in a checkout without history, and for a copied binary. |
| **Carry them as an archive, and build on demand** | 0.6 MB, and no cost until it is used | It needs Cargo once, or a prebuilt copy. The build took 51 to 65 s on a busy host, and 3.7 minutes of CPU. |

The exporter is not optimised, since it runs once. It has no overflow checks or debug assertions, because a panic inside the old compiler
refused a definition, and so changed later ids. The migration fails on any field that today's types would ignore. Otherwise a renamed field with a default would lose its data silently.

## Where the converted state goes

A new log beside the old one needs an atomic switch, which Kafka lacks. It would also change the cluster's id, which names the store's folder and is in every witness's note.
Appending a snapshot to the same log changes none of those, and leaves nothing to clean up after a kill.

A snapshot alone is not enough. An old node that is still running could log a cut between the export and the snapshot, and serve it. So a fence goes first, and the state is taken at the fence.
The old manual says that a build refuses another format before it appends. It does so only if the log's first entry has that format, and otherwise appends its marker while it catches up.
New nodes therefore pass over old entries that follow the fence.

## What else is stored

| what | on an upgrade |
|---|---|
| witnesses' notes | Unchanged. They name offsets and checksums, which stay. |
| input entries and their pieces, with positions in topics | Read as they are |
| partitions' states, archives, manifests, reservations and the store's marker | Read as they are |
| pages | Read as they are: one without a header has the columns of its view, in order. |
| `up.json` and the embedded log's files | Unchanged |

## Pages

Pages and frames shared one encoder, so any work on frames would have changed stored data. Pages now have their own, with a header of about three bytes a column that names
each column's role and type. The body is the same as in format 25, so one reader serves both. The two encoders are alike today, on purpose. The new one is simpler, and its speed has not been compared.
