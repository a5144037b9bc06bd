# Everything together

The other benchmarks measure one thing at a time. `benchmarks/together.py` runs both main views over tables and a range, under a memory limit, with team views, pollers, subscribers and sinks.
Meanwhile it adds a column, takes a backup, restarts every node in turn and kills a tenth of the workers. The aim is a p99 of 250 ms outside the kill, with flat memory and disk, for 20 minutes, at 500,000 events a second.

**That aim is missed, and no rate is known at which it holds.** [The runs on a quiet machine](#on-a-quiet-machine) say why.

## Choices

- **The team views read the tables.** Sending the events as streams too would have changed the feed.
- **The kill lasts eleven seconds**, from one before it. A window that ended at recovery would hide a slow recovery.
- **The restarts count.** Only the kill's seconds are left out. The embedded log's server is restarted too, though nothing can stand in for it.
- **The sinks' views and the interval between versions have their defaults.** [The runs on a quiet machine](#on-a-quiet-machine) were easier: 5fa794c2 made those views critical, and versions 50 ms apart. That has been undone.
- **By default every team view is checked**, by its top 20 at the end. The main views are checked as in any run of `bench`.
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
  So larger runs have had 50 ms between versions, which is what 200 workers have by default.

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

## On a quiet machine

These are single runs of commit a4c0bd9b, with the script of 5fa794c2. `skewproof-bench` was an earlier build, whose own sources are the same. The machine had 32 virtual AMD EPYC cores and 64 GiB, and the log was the embedded one.
There were 20 workers in ten processes, 400 team views, 400 dashboards, 400 pollers, 10,000 subscriptions and eight sinks.

    benchmarks/together.py skewproof --range 120 --check-team-views 40 FLAGS -- --sample-above 0 --check-rows 1000

| Flags | What happened |
|---|---|
| `--rate 500000 --memory-limit-mib 512` | It fell behind as rows began to freeze, 2 minutes in, before any planned event. Input was refused, and subscribers were up to 37 s stale. We stopped it at 4 minutes. |
| `--rate 200000 --memory-limit-mib 208` | It kept up through the new column, a backup of 3.6 GB, and the restarts of the log, coordinators, routers, gateways and the first worker process. The second worker's restart began a collapse. We stopped it at 11 minutes. |
| `--rate 100000 --memory-limit-mib 112 --seconds 600 --restart-pause 10` | It kept up through every event, with 2.0 to 2.3 GB of state in memory. Input was refused in seven seconds, around the gateways' restarts. The benchmark had printed no verdict eight minutes after the feed ended, when we stopped it. |

A stopped run gives no p99 and checks no answer. The last run's benchmark was busy on one core. By reading, it tallies all the receipts of 10,000 subscribers again for each step of the range, which needs mending before a full run.

### At 500,000 events a second

In a trial, each worker's thread was about half busy before anything froze, and the machine had five idle cores. Freezing began in the same second as a move of the hot job, and the largest shared views lagged at once.

Lagging then cost memory, and the lack of memory cost more time:

- The table `tasks` grew from 0.47 to 2.4 GB, presumably by keeping old versions for its lagging readers.
- Both large shared views were narrowed, which builds each again beside itself.
- Workers reached their limit, and it was the critical views' input that was refused.

Two earlier trials had versions 20 ms apart, and the gateways then took 8 of the cores. The first also ran beside a compiler. Its sinks' ordinary views lagged, retracing their versions took over 120 s, and the sinks had gaps.

### A rolling restart near the memory limit

For six minutes the state in memory stayed at 3.8 GB, and about 0.15 GB more was frozen. Thirty readings of the main views' staleness were mostly 75 to 250 ms, and at worst 666.
Workers' resident memory still rose, from 6.5 to 7.5 GB in five minutes. The gateways took 9.4 cores, and the workers 7.5.

| Seconds after the second worker's SIGTERM | What the coordinator logged |
|---|---|
| 2 | Its cells begin to move. The first worker had got its own back only seconds before. |
| 5 to 10 | Kept and shared views lag. |
| 12 and 18 | Another worker is taken for slow, and its cells are recovered elsewhere. Workers reach their limit, and input is refused. |
| 19 | Since input is refused, the grids do not wait for the absent workers. Every large view begins to be built again for 18 workers. |
| 20 | The worker is back, and 4 s later `tasks` begins to be built for 20 again. The two largest shared views have been detached. |
| 73 | About 180 views are being built alone, so those two are evidently no longer shared. |
| 73 to 106 | Workers' resident memory goes from 13 to 40 GB, where their limits add up to 4.4 GB. Views are then suspended, and it falls to 12 GB. |

Each step is a remedy that is right alone, and each adds a rebuild to a cluster that is short of time and memory. None of this is mended. We would try these, in this order:

1. Do not reshape a grid while a worker is leaving by request. It is about to return, and the rebuild needs the very memory that is lacking.
2. Do not take a worker for slow while cells are being moved to it.
3. Build the views of a failed shared view a few at a time, and count their history against the memory limit.
