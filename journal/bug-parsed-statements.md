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
