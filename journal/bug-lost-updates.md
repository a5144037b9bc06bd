# Concurrent updates lost acknowledged writes

**Found by** an independent tester (a model). The manual had called it a limit.

**How it showed.** Two connections that each updated their own column of one row lost about half of 200 updates, even under `SERIALIZABLE`.

**Cause.** An `UPDATE` reads rows at one version and saves them whole. Nothing checked that they were still the same.

**Fix.** A commit names how many records its table had when it was read, and routers discard it if there are more. The gateway then logs a claim on the keys, reads the rows
again, and sends the commit under that claim. Routers let it in only if no record of those keys has come since. Claims form a queue, so a lone statement is run again
in its turn, and a commit of several steps finds a conflict before its first. A put can still fail a later step, which gives `08007`.

**Failed attempt.** A first draft kept the last guarded write for each of 256 buckets of keys. It could not tell which keys a put had, so it had to choose between starving beside a feed and
overwriting that feed's puts. It was given up before it ran.

**What the first version missed.** Another independent tester (a model) found these, which are fixed:

- An `UPDATE` at a held version wrote to a table that had since been altered or swapped. It now fails with `40001`.
- With a version column, puts reach other partitions than claims, and a transaction's own put may lose to the stored row. Such a commit now always claims its keys and reads them again.
- The second reading left out columns that had been added since.
- A `DELETE` without `WHERE` was not checked after its transaction had copied the rows, and a serializable pipeline did not write at the version that it had read.
- A lone statement was not run again if a Flush came before its Sync.
- A statement that kept losing to puts kept its turn for a minute. It now gives way after two runs.

**Test.** `crates/storage/input/tests/claims.rs`, and `tests/tables/test_concurrent_updates.py`.

**Cost.** Two calls to a router for each `UPDATE` or `DELETE`. Beside other writes to the table, the records are logged twice and the rows are read twice, a version apart, and routers decode the table's keys meanwhile.
Transactions can now fail with `40001`. The input log has a new kind of request, and a partition's state a new last field.

## What remains

Puts do not wait for claims. So a statement can fail after 60 s if one of its keys is put all the time. It used to succeed, by overwriting the put.
[A stage](one-commit-point.md) enters without the keys that were put since, so a put no longer leaves half a commit. The time between a claim and its stage has no such rule yet.

Rows are compared as SQL compares them, so another's change of a `NUMERIC` from 1.0 to 1.000 goes unnoticed. A lone statement whose Sync comes in a later packet gets `40001`, and is not run again.
