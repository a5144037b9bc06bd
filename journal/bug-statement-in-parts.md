# A large statement was seen in parts

**How it showed.** [Tables](../docs/using/tables.md#writing-in-sql) said that a statement's records enter one version, up to about 200 MB. During
an `INSERT` of 400,000 rows and 80 MB, another session counted 53,318, 159,954 and 266,590 rows. `UPDATE` and `COPY` were seen half done too.
A table of four integers was cut after 157,287 rows.

**The cause.** `Batches` ends a batch at 12 MiB, and the writer appended each batch as an entry of its own, so a cut could fall between
them. The 200 MB was only how much `COPY` kept before it started to save. A gateway that died between two entries left the first saved.

**A first attempt** made a statement one entry, and did little else. One version could then hold 200 MB, which passed the routers' limits for a view that copies its text.
Three `COPY`s of 195 MB, 3 s apart, suspended two of six self-joins, and with a retention those were lost for good. It was taken out again.

**The fix.**

- A statement is one entry. If the log cannot take that, it is appended in pieces of 4 MiB, and every record enters at the last. Nothing waits for the pieces, so a dead gateway stalls nothing.
- A statement of over 256 MiB is refused with `54000` before anything is saved. One of over 24 MiB waits out overload for up to 60 s, as it used to between its parts.
- A router defers the views of an entry that decodes to over 32 MiB. It keeps the entry packed, and routes and delivers it a few megabytes at a time. Replays and the archiver take it in the same parts.
- A worker takes those parts only once the view has applied every earlier version, so later statements wait on the router. It does not count them as a backlog.
- Routers report the version of such a statement. Until a view is well past it, the coordinator does not suspend it for a second backlog, and gives it ten times as long to catch up.
  That covers what can still be detached: views beyond the [new bounds](../docs/using/isolation.md#large-statements), views whose router dies, and views that read a table's changes, which come whole.
- A cell finds all of a version's changes again for each page of them that a dependent asks for. Pages now grow with the changes, or 12 million rows would take three times as long.
- A view whose changes from other views would make a frame that no worker accepts is built again.

An HTTP request was always one entry, and one that is too large gets 413. That now has a test.

**The tests.** [`test_large_statements.py`](../tests/tables/test_large_statements.py), and [`pieces.rs`](../crates/storage/input/tests/pieces.rs). A test in `test_interrupted_writes.py` expected a `COPY` that fails
after 250 MB to admit that some rows were saved. It now requires that none is.

**The cost.**

- A statement of over 256 MiB, even a `TRUNCATE`, used to be saved in parts, and must now be divided by its sender.
- The views of a large statement lag while they take it in, and a router's death in that time has them built again. A worker holds a view's rows of the whole statement before it applies them.
- Views that read a table get its changes of one statement whole. Six self-joins of a table were each detached by 195 MB, and took half a minute to come back. With one, which was not detached,
  a write and a read of another stream once took 3 s together, on a loaded machine.
- While large statements keep coming, any view that cannot keep up is suspended later.
- The pieces of a gateway that died stay in its partition's router and checkpoints for the next 4,096 entries.
- Messages have format 16. The log has a new kind of entry, and the stored format is 25.

## A statement with a threshold

A statement turns its rows into records as they come, so that the gateway never holds them all. A test of that passed its limit of 600 MiB now and then.
We first blamed memory left over from loading the table, and narrowed the test to `TRUNCATE`. That guess was wrong, and the test measures every statement again.
A condition such as `v < 100` is answered by a search, in which cells pass over most rows quickly, but the gateway holds all that it finds.

These are for `INSERT INTO copy SELECT * FROM t WHERE v < n` on a table of 2 million rows, with two workers. Each design ran three times in a release build on a busy host, the first two alternately.

| design | 10 rows: CPU-seconds | 500,000 rows: CPU-seconds | the gateway's peak |
|---|---|---|---|
| Always search (eb9b9139) | 0.05 to 0.10 | 2.7 to 3.3 | 385 to 417 MiB |
| Always read page by page (9cc53108) | 0.76 to 1.09 | 1.3 to 1.6 | 126 to 133 MiB |
| **Search, and start again by pages once it holds 16 MiB** | 0.05 to 0.08 | 1.4 to 1.6 | 128 to 134 MiB |

The second design was merged before its small case had been timed, and that case turned out thirteen times dearer. A plain `SELECT` with a threshold still always searches.
