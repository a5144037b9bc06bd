# One producer could have every other's requests refused, or held up

## How it showed

A tester of clients left 32 uploads of 16 MiB one byte short. Every other request to that gateway got 429, however small, for 30 s, and the uploads could be renewed.
Bodies of 56 kB that listed `1e1999` in a `JSONB` value, from 32 clients, raised another producer's median from 0.01 s to 1 s.

## The cause

All bodies shared 512 MiB, with no share for a user. And a body of up to 64 KiB was decoded on the threads that serve HTTP, though such a number swells to 2,000 digits.

## The fix

[Bodies](../crates/front/http/src/body.rs) are counted in [the same kind of pool](bug-held-memory.md) as other memory that users share. A body can be evicted only while it is arriving.

For a stream with a `JSONB`, unscaled `NUMERIC` or array column, any body over 1 KiB is [decoded on another thread](../crates/front/http/src/ingest.rs). Only eight bodies of one stream wait for those threads, so another stream's is never far back.
Small bodies have threads and turns of their own. At first they shared those of large ones, and a tester of this fix found that plain bulk loads then delayed a body of 2 kB by a second.

## The test

[`test_http_neighbours.py`](../tests/ingest/test_http_neighbours.py).

## The cost

Bodies can take 640 MiB, and small ones as much again, where all took 512 MiB. Small bodies of such streams pass between threads, and each request takes a lock a few times. Neither has been timed.
Costly bodies still delay others of the same stream and size. Without logins all producers are one user, so enough unfinished uploads can still have others of their size refused.
