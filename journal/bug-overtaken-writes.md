# Later writes overtook earlier ones

**Found by** an independent tester (a model).

**How it showed.** A `COMMIT` that timed out landed after the session's next `INSERT`, and replaced it. On a channel, a deletion overtook a large batch.

**Cause.** Nothing followed the records of an interrupted commit, and a partition runs four appends at once.

**Fix.** A task follows each commit's records until they are visible, and voids a failed append with an empty entry of the same id. The session's reads and commits wait for that, as do the gateway's other commits to that table. A channel's batches for an ordered table are appended in turn. [A later page](bug-abandoned-commits.md) has what this missed.

**Test.** `crates/storage/input/tests/appender.rs`, and `tests/tables/test_writes_beside_definitions.py`.

**Cost.** A statement after `08007` may wait for up to 60 s. Channels have one append at a time for a partition's ordered tables; not measured.
