# Freezing jobs whose tasks have gone

**Decision.** A side factor's row freezes once no root row matches it, hot or frozen. Readers know nothing of this.

## The problem

In the main views, jobs are a side factor, and those never froze. A range covers tasks and their usage, but not jobs' events, so each job stays for good.
A model-run study put that at 170 MB a day on each production worker, which fills 4 GB in about ten days.

## The options

| Option | Verdict |
|---|---|
| Freeze any quiet side row | Every read of a frozen result would need a second segment, and subscriptions name side rows by number. A row that moved would disturb all the entries under it. |
| Move quiet pages of the table to disk, and keep their numbers | The index stays, which is about a third of the memory. |
| Join jobs as a dimension | Each of a job's events would then write all its results. |
| Drop such jobs | That would be wrong: a late task must still meet all of its job's events. |
| **Freeze only the *orphans*** | Chosen. An orphan is in no entry at any readable version, so the ordinary machinery does the rest. |

A job thaws when it gets an event, as any row does. It must also thaw when a result with its key appears. Looking up the job of each changed result would add a probe for each event.
But the root factor has an index by job already, and that notes the keys that it gains. They are thawed at the end of the version, and before any result freezes.

Whether a frozen result has the job is asked of the segments' directory, and nothing is read. So a job waits until the last segment that ever had one of its results has gone.

In [a model test](../crates/engine/join/tests/model/frozen.rs), 50,000 such jobs keep under a fifth of their memory. No cluster has run for long enough to show that.

## What remains

- In a view with no range, each job has results, so none freezes.
- A frozen job keeps a few bytes in its table's directory.
- Side rows are not attached. A recovery inserts every job again, and they freeze as they come. A shadow does share their segments.
