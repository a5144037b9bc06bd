# The input log's format

**Decision.** Input entries hold our own bit-packed columns, instead of Arrow IPC with zstd. A record takes 24.0 to 25.6 bytes
instead of 27.0 to 31.7, and is written about three times as fast. The first reason, though, was that Arrow's reader can panic
or abort on a bad entry, which would stop every router that replayed it.

Every input byte is written to three disks and read back by a router, so the log's bytes limit the
rate before anything else does. The plan was Arrow IPC with zstd. We ended with our own columns:
bit-packed words, with steps or a dictionary where they help (`crates/storage/input/src/words.rs`).

All times are from one core of a 32-core host that was shared, at times heavily. Compare them only
within a run. Sizes do not depend on the load.

## Why not IPC

Speed was not the first reason. Arrow's reader slices buffers at whatever offsets a message names,
and allocates whatever length a compressed buffer claims. The first panics and the second can abort,
which no `catch_unwind` survives. One bad entry would then kill each router that replayed it, for
ever. So the first version (d6a1aaf) already had its own checked layout, with zstd on each column.

The gateway must accept IPC, so it has a reader of its own for flat columns, which takes only the
verified metadata from Arrow. It survived 4.2 million damaged bodies (IPC, NDJSON and CSV) in one
long run of `damage_never_panics`; the usual run is 280,000.

## Column by column

`examples/columns.rs` at cb01548 tried five encodings on each column. These are bytes a value (and ns
to encode it) for 1,000 usage records, about one entry at 2M events/s over 8 partitions:

| column | zstd 1 | byte planes, zstd | steps, planes, zstd | dictionary | bit-packed |
|---|---|---|---|---|---|
| `ts` | 1.13 (79) | 0.46 (29) | **0.45** (34) | 6.63 (43) | 3.26 |
| `job_id` | 4.41 (73) | 6.66 (103) | 8.02 (103) | **4.16** (40) | 8.01 |
| `task_index` | 2.57 (50) | **2.19** (39) | 2.43 (46) | 3.87 (42) | 2.38 |
| `machine_id` | **8.00** (47) | 8.02 (60) | 8.02 (54) | 8.03 (29) | 8.01 |
| `cpu` | 7.55 (63) | **6.74** (55) | 6.83 (54) | 8.01 (25) | 6.76 |

The last column is a computed size; nothing was packed, so it has no time.

We expected byte planes to win. They do make doubles smaller, but they spoil hot ids, whose repeats
are then paid for once in each plane. The surprise was that plain bit-packing comes within 9% of the
best on two of the three hard columns and ties on the third: zstd was spending 50 ns a value to find
that random bits are random. Only times (steps) and hot keys (a dictionary) need more, and the first
64 values show which. NULLs now take no room, which matters for task events without a machine.

## Whole entries

`cargo run --release -p skewproof-input --example encodings`, on the mix of four streams. IPC is
flattered: it leaves out producers and sequence numbers, and reading it filters no duplicates.

| encoding | bytes a record, 1,172 an entry | 12,500 an entry | ns to write, read at 1,172 | at 12,500 |
|---|---|---|---|---|
| *first run* | | | | |
| IPC | 49.2 | 46.6 | 49, 19 | 16, 5 |
| IPC, lz4 | 38.2 | 34.0 | 119, 44 | 73, 21 |
| IPC, zstd | 31.7 | 27.0 | 303, 131 | 143, 55 |
| zstd 1 on each column (cb01548) | 28.9 | 26.6 | 236, 102 | 128, 57 |
| *second run, load about 95* | | | | |
| IPC, lz4 | 38.2 | 34.0 | 200, 83 | 124, 34 |
| IPC, zstd | 31.7 | 27.0 | 524, 198 | 245, 85 |
| **packed words** | **25.6** | **24.0** | 150, 69 | 86, 38 |

So entries are 11–19% smaller than IPC with zstd, and written about three times as fast. Higher
zstd levels were not tried.

## What is left

Of a usage record's 29 bytes or so, 8 are a scattered machine id and 13.5 are two random doubles.
Only a dictionary kept across entries could shrink the id, and then an entry could not be read alone.

Two cautions. The feed's times are evenly spaced, which flatters steps. And doubles with few decimal
digits, such as prices, will pack worse than zstd would compress them unless they repeat; we have
not measured by how much.
