# Everything together

The other benchmarks measure one thing at a time. `benchmarks/together.py` runs both main views over tables and a range, under a memory limit, with team views, pollers, subscribers and sinks.
Meanwhile it adds a column, takes a backup and kills a tenth of the workers. The aim is a p99 of 250 ms outside the kill, with flat memory and disk, for 20 minutes.

## Choices

- **The team views read the tables.** Sending the events as streams too would have changed the feed.
- **The kill lasts eleven seconds**, from one before it. A window that ended at recovery would hide a slow recovery.
- **Every team view is checked**, by its top 20 at the end. The main views are checked as in any run of `bench`.
- **A run fails if no row froze.**
- **The main views' p99 includes the crowd of subscribers**, since it is that of the worst kind of dashboard.

## Short runs

These are single runs of 48 s on a busy host, at a load average of about 50. They had 50,000 events/s, a range of 36 s, ten workers and 400 team views. Both were exact.

| | Nothing frozen | At the limit |
|---|---|---|
| Each worker's limit | 160 MiB | 64 MiB |
| Dashboards, pollers and subscribers | 400, 400, 2,000 | 100, 100, 200 |
| Time between versions | the default, from 20 ms | 50 ms |
| State in memory, and frozen | 570 MB, none | 620 MB, 65 MB |
| Main views' p99 outside the kill | 375 ms | 783 ms |
| The kill's worst second | 1,375 ms | 2,431 ms |
| The median team view's p99, and the worst's | 999, 1,535 ms | 4,479, 9,215 ms |
| Requests refused | 0 | 3,531 |
| Cores, and the gateway's part | 11.4, 5.1 | 7.3, 1.7 |

They are too short to show whether memory and disk are flat. Both still grew.

## What it found

The first is [mended](#sharing-across-a-new-column).

- **Adding a column to a table ended the sharing of its readers.** They are all replaced, and a replacement was never shared. At 20,000 events/s on an overloaded host, `ALTER TABLE jobs` took 88 s,
  state grew from 0.35 to 1.66 GB, and input was refused. The script first altered both a stream and that table. It now alters the stream, which takes 0.1 s, and `--alter 'TABLE jobs'` gives the harder case.
- **Ordinary views can get a critical view's input refused.** A worker at its limit gives its cells 10 s to freeze rows before it suspends a view, and refuses the large critical views' input meanwhile.
  In the second run, the ordinary views held 70% of the memory.
- **Subscribers that get every version are costly when versions are frequent.** With 2,000 of them, the gateway took more cores than the workers.
  So larger runs set `SKEWPROOF_CUT_INTERVAL_MS=50`, which is what 200 workers have by default.

## Sharing across a new column

A table that gains or loses a column gets a new view, and each of its readers is copied to read that one.

| Option | Outcome |
|---|---|
| Leave the readers on the table's old view, which goes on working since it reads by slot | Not built. The table would be held twice for ever, and two views would answer to one name. |
| Give the table's rows slots, so that nothing is replaced | The right end, and not built. It changes the layout of stored rows while they are read. |
| Share the copies once they have been built | Not built. The harm is done by then, since hundreds of them have each been built alone. |
| **Copy each shared view too, and have the copy inherit** | Built. The statement logs the copies' templates and providers, so they never have cells of their own. |

Views that wait to replace others can now have templates. Reading the code that assumed otherwise found three places to change. Narrowing would have found no members and kept no rows.
Any other definition would have sent them all away as no longer shareable. And a copy that fails now fails the statement, since its views might otherwise start again from a trimmed log.

If a shared view reads a dropped column for a view that is gone, its views are built alone, as before. [The tests](../tests/views/test_altered_and_shared.py) force these cases, but for the narrowing and the failing copy.
The simulator's `mixed` passed the first 38 seeds from 1000 that draw tables, sharing and altered columns.

## The stall every 15 seconds

Over tables, the worst seconds were [15 s apart](late-multiplication.md#at-full-size), and we had blamed checkpoints. But those come every 10 s. It is a table's *era* that lasts 15 s, a quarter of the minute for which it remembers deletions.

At a tenth of the feed on a busy host, the same seconds were worst: 9, 24, 39 and 54. A profile by half seconds showed the queue of deletions being popped there, and the readers comparing each emptied row with its hidden past.
One version emptied all of an era's deletions, which are two million at the full feed.

| Option | Outcome |
|---|---|
| Shorter eras | Not built. The control state keeps each era's offsets, and their number is part of what stored rows mean. |
| **Forget at once, and empty the rows over many versions** | Built. A record first empties a forgotten row of its key. A new cell already handled such a row in a snapshot, so nothing stored changes. |

A version empties a 512th of the queue, and at least 256 rows. Whatever is left when the next era begins goes at once, so at most one more era's rows are held.

## The question for a borrowed machine

Does the whole run hold 250 ms at 500,000 events a second, and what sets its tail? The shared host cannot say: at a load average of 100, a tenth of that rate was 31 s stale, though exact. One quiet machine of 32 cores can.
