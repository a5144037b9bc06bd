# A review of attaching, sinks, slots and narrow sharing

A model that had written none of it read the newest code for ways to lose data or answer wrongly, and forced each suspicion on real processes.

## What it found

| Find | What became of it |
|---|---|
| The store failed, and a router was killed with a view's deferred rows. The view's intact cells were dropped, and it was lost. | [Fixed](bug-deferred-only-copy.md) for rows that come once the failure is known. The fix also held through two kills, a new leader, strides, and a kill just after the loss was accepted. |
| The same with rows that were deferred before the store was lost. | [Fixed later](bug-deferred-only-copy.md), by another design. |
| `ROLLBACK TO` left a later cursor open, so it showed writes that had been undone. | Fixed. `test_drivers.py` compares it with PostgreSQL. |
| A new test file had the name of `test_rewritten_queries.py`, and so deleted its tests of past wrong answers. | They are back, and pass. Only a diff of the tests showed it. |

Once an operator has accepted the loss of the store, `SELECT` from a stream leaves out the archived records without a word, even if the stream has no retention. A new view is refused for the same reason.
[Such a read now fails](reading-streams.md#lost-records).

By reading only: a cluster that is set back to an older copy of its files keeps its id. Its sinks then use sequence numbers again, which a receiver would take for repeats. [It was forced and fixed later](sinks.md#files-that-are-set-back).

## What it did not find

Some of these ran on branches before they were merged. The second and the last also ran on the merged code.

| What was forced | Compared with |
|---|---|
| About 1,900 attachments, under kills, drains, restores, `ALTER` and shuffled plans. The views had ranges, side factors, triangles, boxed values and failing records. | DuckDB, for views, top-Ns, reads of a stream, and what sinks had delivered by each version |
| Kept reads of extremes, and sinks of joins without an aggregate, through over 400 migrations. | DuckDB |
| A segment that was damaged beyond repair before a recovery. | It fell back on the log, or failed with `55000` if that was trimmed. |
| Bursts of up to 125 alike views, with replacements, new priorities and one narrowing: 12,600 reads. | DuckDB |
| 3,726 reads whose constants changed under one shape, in two time zones. | The same text without a remembered plan, and PostgreSQL for parameters |
| 118 views of column-wise functions, `EXISTS` with an inequality, and grouping by a key. | PostgreSQL |
| Bounds and orders in reads of a stream, before and after trimming. | A view of the same records |
| `RETURNING`, and statements of 60,000 to 96,000 rows. | Their tags and rows, by eye |
| Fifteen views made by 36e11a6, then upgraded, frozen, recovered and replaced. | DuckDB |

Wrong guesses: that a survey's slices could differ between dependents (their count is the cluster's), that shared calls would confuse `1 month` with `30 days` (literals are compared exactly),
and that a parameter could reach a plain view's text (it is refused).

The second parity object, flat requests and logged rules were only read.

**Files as people save them.** 176 variants of a CSV, an NDJSON and a JSON file went through HTTP and through `load`. None was misread. Each gave the right rows, or was refused with its place or a remedy.
