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

None of these is mended.

- **Adding a column to a table ends the sharing of its readers.** They are all replaced, and a replacement is never shared. At 20,000 events/s on an overloaded host, `ALTER TABLE jobs` took 88 s,
  state grew from 0.35 to 1.66 GB, and input was refused. The script first altered both a stream and that table. It now alters the stream, which takes 0.1 s, and `--alter 'TABLE jobs'` gives the harder case.
- **Ordinary views can get a critical view's input refused.** A worker at its limit gives its cells 10 s to freeze rows before it suspends a view, and refuses the large critical views' input meanwhile.
  In the second run, the ordinary views held 70% of the memory.
- **Subscribers that get every version are costly when versions are frequent.** With 2,000 of them, the gateway took more cores than the workers.
  So larger runs set `SKEWPROOF_CUT_INTERVAL_MS=50`, which is what 200 workers have by default.
