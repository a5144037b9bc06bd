# One worker's loss ended the others, as they compared a table

**Found by** a tester (a model). A view joined a table that was several times the memory of three workers. One was killed, and the other two passed twice their limit.

**Cause.** A surviving cell nets a snapshot of its sources against the rows that it holds. The two come in different orders, so the netting grew to the cell's whole share before much cancelled.

**Fix.** A [netting](../crates/cluster/worker/src/resync.rs) has a bound: a quarter of the cell's memory if it has frozen rows, and otherwise twice it. Past that it takes no more loads, and is inserted as it is.
That is exact, since weights add in any order and nobody reads the cell meanwhile. It replaces the special case for cells that were nearly empty.

| Other option | Why not |
|---|---|
| Net fingerprints in place of rows | It still grows with the table. |
| Spill the netting to the disk, by hash | It joins no row twice, and so is faster. But it is a second way to freeze rows, with its own handling of a full or lost disk. |

**Test.** [`resync_tests.rs`](../crates/cluster/worker/src/resync_tests.rs), which fails without the bound. In the tester's script, workers now peak at 274 MiB under a ceiling of 420, and the view is back in 26 s.

**Cost.** A cell with frozen rows joins most of its sources' rows twice in a resync.
