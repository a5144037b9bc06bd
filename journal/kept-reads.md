# Keeping the reads that repeat

**Decision.** A costly selection that is asked again becomes a subscription of its gateway, and a costly aggregate becomes a hidden view on its view. The first groups by a
maximum are not aggregated at all, but found among the view's first rows. On 9.9 million rows of `peaks`, that takes the top 20 jobs from **34 CPU-seconds to 1.9**, even the first time.
At 150,000 events/s, keeping `COUNT(*)`, the top jobs and 320 jobs' top 20s up to date cost the workers **0.1 to 0.2 cores** together.

**At full size, polls still wait seconds**, [against a goal of 200 ms](#at-full-size-on-one-host). The other figures are CPU time of a build with assertions, from one run each, on a 32-core host at a load of 50 to 180. On that host the pool of
connections was always saturated: see [what the runs showed](#what-the-runs-showed).

## What to keep

400 dashboards ask 560 reads a second, in about 1,000 different forms. Only the options in bold were built.

| Option | Verdict |
|---|---|
| Cache each answer for a moment | It would break the promise that reads go forward, and that a write is seen once it has returned. |
| A hidden view for every costly read | A dependent costs a call to each cell of its source at every version. That suits a few reads, but not 400 lists of jobs. |
| **A subscription for a selection** | It joins the round that the gateway already sends, so it adds no call. Each gateway pays for its own. |
| Cells keep an aggregate's buckets, and correct them from their undo records | It needs nothing in the control log. But a maximum cannot be subtracted, groups that span cells have no owner, and a top-N over the buckets needs thresholds. Views solve all three. |
| **A hidden view for an aggregate** | It adds no new way to be wrong. The work was in making sure that nothing waits for it. |

A list of keys is kept as one subscription for each key. Half the dashboards list the hot job, and 200 watches on it would each be shown all of its changes.

## The first groups by a maximum

A hidden view of `MAX(max_cpu)` by job has to keep every value of every job, because rows leave. It held 29 MB for about 400,000 rows of `peaks`, which is a quarter of the view's own state.
But if the rows are sorted by the value, each job's first row is its maximum. So the first 512, 2,048 or 8,192 rows usually decide the first 20 jobs, and that is an ordinary top-N.

| 9.9 million rows, a million jobs, 8 workers, plan by machine | workers' CPU-seconds | the gateway's |
|---|---|---|
| top 20 jobs by `MAX`, as an aggregate | 25.2 and 23.4 | 9.0 and 9.3 |
| the same, from the first rows | 1.8 | 0.1 |
| `COUNT(*)`, unchanged | 4.8 to 5.7 | under 0.1 |
| top 20 jobs by `COUNT(*)`, unchanged | 14.0 to 16.5 | 6.8 to 8.2 |

Probing the side factors is 43% of a `COUNT(*)`. The last row misses the goal of 3 s whatever the number of cores, because one gateway thread merges a million buckets from every cell.

**A wrong guess.** A depth that had proved too small was remembered for as long as the read was asked. But every depth failed early in one run, presumably because the young view had too few jobs,
and that run then used the hidden view to its end. A failure is now believed for 15 s, and twice as long each time.

## Deciding by counts

Cost is rows visited, plus 500 for each request. Time would have been simpler to get, but a read's time is mostly the wait for its version, so a busy cluster would start keeping everything.
The first threshold was 50,000 rows. No list of jobs reached it in a run on 8 workers, and walking their indexes was near the top of the workers' profile. It is now 10,000, and 50,000 for a hidden view.

## From an expression back to SQL

A view is checked by compiling its text again, so a hidden view needs a text. The aggregate is printed as SQL, and that is bound again and compared with what was printed. A fault in the printer
can therefore only stop a read from being kept. The text is also the name by which gateways find that they want the same view.

## What the runs showed

`bench --workers 8 --routers 4 --feed lifecycle --shrink 10 --rate 200000 --seconds 50 --dashboards 48`. Every run was exact.

| Run | Load | Workers' cores | Subscribers' p99 | Polls answered |
|---|---|---|---|---|
| `--pollers 0` | 50 | 0.47 | 1.2 s | |
| `--pollers 400` | 50 | 1.39 | 1.8 s | all, with a p99 wait of 24 s |
| `--pollers 0`, 16 producers | 150 | 0.25 | 11 s | |
| `--pollers 100`, 16 producers | 150 | 1.46 | 26 s | 47% |
| the same with `--keep-nothing` | 150 | 0.92 | 19 s | 75% |

A poll waits until the newest version has been applied, kept or not. With 100 connections and 560 polls a second, the pool holds only if that takes under 180 ms, and on this host it did not even without pollers.

**In the last three runs, keeping was worse than not keeping.** The cluster was starved, so what was kept came late, and polls fell back on plain reads that were no sooner. It then paid for both.
A poll's patience now starts when the workers have applied its version. That has not been measured, and a hidden view that is catching up may be part of the cost too.

Two more costs showed. A statement appended two markers, one for its catalog and one for its version, and now appends one. And routers evaluated `date_trunc('minute', to_timestamp(ts / 1e6))` a row at
a time, which had `job_minutes` deferred. They now find a record's minute as they find its step in a range. The routers went from 0.54 to 0.41 cores between two such runs.

## At full size on one host

One run of each, in a release build of a733c4f's engine, on an otherwise idle 32-core host. Both were exact, and no input was refused.

    skewproof bench --workers 200 --view peaks --feed lifecycle --range 1m --retention 2m --check-rows 5000 --seconds 90 --seed 121 --pollers N

| | `--pollers 0` | `--pollers 400` | goal |
|---|---|---|---|
| each panel's wait, p50; p99 | | 5.2 to 5.4 s; 10.9 to 11.6 s | p99 200 ms |
| subscribers' p99 | 499 ms | 2,927 ms | 300 ms |
| cores: workers; gateway | 9.2; 3.7 | 16.6; 4.2 | 4 more in all |
| median resident memory | 17.7 GB | 20.1 GB | a quarter more |

Every poll was answered, and the gateway stayed under 1.3 GB. The first `COUNT(*)` and the first top 20 of jobs took 0.5 s each, of a view that had about 7 million rows.
All seven panels wait alike, the lookup of one machine too, so the wait is probably in the queue for the pool. The workers' seven further cores have not been profiled.

## What is left

- **The goal of 200 ms is missed by far**, above and on [ten machines](ten-machines.md). The measured part of each run was only 40 to 90 s.
- **`COUNT(*)` of a large `task_peaks` is not kept.** Every group of it spans cells, so routers would hold all its parts. Plain reads of it take so long that they fill the pool. It needs a
  merger that keeps only keys, or an exchange among workers.
- A moving range of times is cheap only with an equality on the other keys, or as a condition on an aggregate's own keys.
- Kept selections were in the subscribers' lane, and delayed those. They now have [lanes of their own](bug-slow-polls.md).
- Only scans are rationed. A flood of different reads of one hot key is limited only by the workers' turns for long reads.
