# Many connections' prepared statements could fill a gateway's memory

## How it showed

Any user who can log in prepared a statement of 2 MB on each of eight connections. Each syntax tree takes some hundreds of megabytes, and the gateway passed 2 GB.

## The cause

Statements and portals were limited for each connection, and nothing counted their sum.

## The fix

[`trees.rs`](../crates/front/postgres/src/wire/trees.rs). A gateway keeps the trees of 4 MiB of prepared statements, and of as much for portals that have not run. Any other keeps only its text,
and is parsed again when it is used. Refusing it instead would have hit drivers that cache hundreds of ordinary statements on each of hundreds of connections.

## The test

[`test_prepared_memory.py`](../tests/isolation/test_prepared_memory.py).

## The cost

A statement that found no room is parsed at each use, for as long as it is prepared. That has not been timed. Every prepared statement now keeps its text.

Requests that are running, and texts, were [bounded later](bug-held-memory.md).

## Freed trees counted too

The test later failed once, at 2,088 MiB. Only 630 were in use. A gateway keeps freed memory for a minute, and each parse frees 880 MiB, of which the next reuses a varying part: runs ended at 1,526 and 1,966 MiB.
So [freed memory is given back](../crates/skewproof/src/allocator/mod.rs) while running statements count for over 256 MiB. Doing that in a task still reached 1,794 MiB, as the parse held up the runtime's timers. With a thread of its own, the peak is 1,140 MiB.
