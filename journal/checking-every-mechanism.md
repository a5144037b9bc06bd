# Checking every mechanism at once

A reviewer who had written none of the engine read its newest code, and then checked recorded histories against [the list of promises](../docs/changing/promises.md). The reviewer was a model.

**On the last engine, 32 minutes of histories had no lost record, no wrong answer and no version that went backward.** Two aims were missed, on a host that was short of cores.
The clusters accepted only 63,000 to 92,000 records a second, where 100,000 were wanted. And no calm period was fresh.

## What was found

Each was forced on real processes, and is fixed and tested.

| Find | How it was found | Cause and fix |
|---|---|---|
| **A critical view was lost** after the store had been emptied, although `skewproof.checkpoints` had given the documented all-clear. | A rehearsal on eb9b9139, seed 5. A worker was paused a few seconds after the last error had gone. | Discarding a checkpoint's partition states also discards its views, but only the partition states got an error. The view was lagging, so the next checkpoint left it out, and cleared that error. A view that is left with no checkpoint is now in doubt until it has been saved. |
| **`SELECT` from a stream left out old records with NaN**, as in `WHERE cpu = 'NaN'`. | The same 181 queries here and on PostgreSQL, as views and as reads. | A read skips earlier input by each column's greatest value. For a double that was either infinity as a stand-in, or Arrow's maximum, which puts a negative NaN lowest. Doubles no longer end a search. Correcting the marks would have left the stored ones wrong. |
| **An alias `global` before `JOIN` made it an `ASOF JOIN`**, which gave 5 rows for 9. A column `asof` in that place was not found. | Reading `respell.rs`. | `GLOBAL` stands for `ASOF` in the parser's tree. The user's own word is now quoted. The first fix forgot that a rename prints the tree and parses it again, so printing now restores `ASOF`. |

The first fix makes the error true. It does not save a view whose worker is lost while that error shows, which remains a [known issue](../docs/known-issues.md).

One test of an S3 outage also hung in about half its runs. A read of a dead server took 3.7 to 5.8 s to fail, and after 5 s the warning that the test awaits was skipped.

## The scenario

The older scenario `lasting` had no shared, ordered or ranged view, and a fixed list of faults. [`assorted`](../tests/support/faults/assorted.py) adds those, and draws its faults from a seed.

A second reference for each kind of view would have been slow to run and easy to get wrong. Instead each kind reaches one of the model's answers [by a detour](../tests/support/history/detours.py).
Fifteen shared views add up to `by_task`, and so does a running total once it is undone. Only the range and a join by machine and job needed references of their own, which are tested against DuckDB.

Every run has three Kafka brokers, two workers in each of four processes, strides, a channel, kept reads, tables, a sink, and a stream that is altered every two seconds. Input is kept for two seconds, and cuts are 100 ms apart.

It took three tries to size it. With 1 MiB of hot rows in a cell, the joins froze rows that they needed again at once, and half the requests were refused.
With every sample in a group that freezes, two views lagged before any fault, and one was suspended. Now a cell has 8 MiB, and one sample in fifteen has such a group. A run needs 7 to 10 cores.

## The histories

The engine was fa769754, in release. One warning in a log has changed since. The producers offered 125,000 records a second once the views were built, which took up to 49 s.
Four runs went side by side beside a large build, and had about 12 cores between them.

| Seed | Seconds | Records | Accepted a second | Answers compared exactly | What happened |
|---|---|---|---|---|---|
| 35831 | 463 | 39,993,123 | 86,000 | 11,744 | The store lost with both routers, the store down, a suspension, old and empty disks, one core for all workers, a kill during a drain, some links cut |
| 37169 | 508 | 46,561,204 | 92,000 | 12,713 | A backup and its restore, old disks, a broker killed, the store lost with both routers |
| 39566 | 469 | 35,768,365 | 76,000 | 13,057 | Second copies, a router killed while behind, two nodes at once, a suspension, all clocks a year ahead, a kill during a drain, a replacement |
| 42757 | 502 | 31,687,970 | 63,000 | 18,252 | Shuffled plans, a backup and its restore, all clocks a year ahead, the sink's receiver down, a worker and a gateway cut off |

Recoveries took up to 80 s, so there were only 20 rounds of faults. Workers attached 91 cells, and only the last run's recent migrations had splits in place. No node panicked.

| Promise | Result |
|---|---|
| Saved, once, converges | Held for 154 million records. |
| Exact | Held for 55,766 answers, of which 8,390 were versions of the sink. It also held for 231 reads of the range, 482 reads of tables and two restored clusters. Another 3,197 answers lay between their neighbours'. |
| Forward | Held. |
| Refuses, never drops | Held. More than half of the requests got 429. |
| Fresh | **Broken in all eight calm periods**, since records were refused in each. So the scenario reported a failure in all four runs. |
| Apart | Not judged, since the clusters lacked the capacity. |
| Lasts | No view was given up, and both suspended views came back once their limit was lifted. No upgrade was tried. |

Two more runs had more cores each, and were stopped after three minutes to leave the host to the tests. Seeds 78458 and 80746 accepted 102,000 and 115,000 records a second through 21 rounds of faults, with a full outage in each.
Of their 21,861 answers, one differed: the sink had yet to get the version at which the run was killed. They never settled, so they do not show that every record was saved. One had a calm p99 of 5.4 s, and the other had refusals.

**The scenario has yet to pass whole at this rate.** Whether it is fresh on an idle host is not known. A rehearsal at 10,000 records a second had calm p99s of 1.2 and 1.9 s.

## Falsified histories

Ten lies were put into the history of seed 35831, one at a time, and the checker objected to each by the right promise.

| Lie | Objection |
|---|---|
| A record counted twice in the frozen view, one missing from the range, an empty answer of the shared views, a top-N's change left out | exact |
| One more record acknowledged on the channel | saved |
| A saved record marked as refused | nothing saved |
| An old read repeated at the end | forward |
| One of the sink's changes removed | in order |
| A row that is there after its deletion | latest row |
| A version with another producer's number | one prefix |

## The earlier reproductions

All 103 reproductions of earlier bugs were run once on b12426b5, 18 at a time. Of these 99 held, among them every one of a loss or a wrong answer.

| Case | Result |
|---|---|
| A burst of 20 MB texts must not hold up another view for 30 s | It did. Two more runs passed, after 24 and 25 s, and so did two on eb9b9139. So that view still waits for nearly as long as the case allows. |
| New views every 8 s must not keep the log from being trimmed | The log held 84 MB after 77 s, where 60 are allowed. It held 50 MB in a second run. Why the runs differ was not found. |
| A view of every record, far over the workers' memory, must leave another under 2 s stale | That one was 4.7 s stale with some input refused, and 20 s stale after a restart. The large view used to be suspended. We suppose that freezing now lets it go on. |
| More workers must relieve a cluster that is out of memory | No verdict: rows now freeze, so the cluster never refuses input as the case expects. It holds with freezing turned off. |

On fa769754, what the first release had stored was upgraded whole after a stop and after a kill, and a backup was restored exactly.

## What this does not show

The histories have no topics, S3, TLS, power cuts, cloned disks or limit on a worker's memory. Rows froze by a limit for each cell. No router had to route lost rows again, so only that mechanism's own tests cover it.
The checker tells a sink's repeats by `sequence` alone. A seed chooses the faults, and not the records' values. The other rows of the list rest on their tests.

## The reading

These were read: the batch kernels, packed rows, text functions, respelling, grouping by a primary key, windows, surveys, sieves and reads of streams.
So were the changes from eb9b9139 to fa769754: rerouting, spans, the interest in frozen blocks, reminders, the workers' schedule, and sinks beyond the prompt ones. The changes to connectors and to the producer's links were read only in part.

Four suspicions proved wrong:

- Dependents that share a survey might divide it into different slices. The number of slices is fixed for a cluster.
- A cell's greatest count might fall, and hide an old overflow. It only rises.
- A column with NULLs might pass for one that has left its range. Only a column that was added later does.
- A pass might outdate the reminders of a watch that it did not ask. It asks every watch of the entry.

Each older test that was changed since eb9b9139 is as strict as before. Three are stricter: the memory of statements, a returning worker's attached cell, and the rows that are lost with a router.
