# Sizing the `lifecycle` feed, and checking it

**Decision.** At 2M events/s the feed bears 100,000 batch tasks and 40,000 tasks of the hot job each second,
and moves each of 20 crashing tasks 200 times a second. By extrapolation from a model of a tenth the size,
`task_peaks` with a ten-minute range then settles at **37 to 40 GB**, against a floor of 25. With the crashing
job aged quickly, the engine at 8b66c61 left a hot job unspread for 12 s (imbalance **4.33**, against 1.29 without),
so the feed is not too kind. The reference checks it in passes of about 7.5 GB.

Nothing here was run at full size. Every run was shorter than a minute, on 16 workers and a shared 32-core host
with a load average of 10 to 80. Sizes and counts can be trusted; times cannot.

## The problem

`corvane`'s next hot job is one that the first plan has already spread, its jobs never end, and its state stays near
3 GB. A feed closer to production had shown `task_peaks` drifting past 2 s, hot jobs left unspread, and recoveries that
never ended. The benchmark needed such a feed, as a pure function of a record's index.

## Births with no state

Drawing every record at random, as `corvane` does, does not work for short lives. A task that lives for 20 s
has about two drawn events with a machine, so one in six would never be placed, and a job of one task would
often have no job event. So records that must happen once are chosen by their index: an exact fraction of
each stream, spread evenly, places the next task or submits the next job. The others draw among the living.

| choice | taken | rejected on paper |
|---|---|---|
| What births follow | The rate, so that a slower feed with `--shrink` is a scale model, and a search for the highest rate keeps the mix. | The clock, as in `corvane`: at a low rate most tasks would have no record. |
| How a large job starts | 250 tasks a second, beside others of its size. It has 5,000 live tasks and 0.14% of the usage. | All at once. A job of 100,000 tasks would be a second hot key, of 2.7%, every seven seconds. `many` already tests that. |
| Where an old job's state comes from | Its own earlier turns: 4.8 million tasks from each. `--preload` adds more. | Always preloading. The first plan would be made during the preload, which hides a new feed's first seconds, and a range forgets a preload anyway. |

An old job that has been hot before may still be spread when it returns. We found no honest way round that: ten million
tasks cannot arrive in minutes without being hot, in a preload or otherwise.

## The size

The model is `--rate 200000 --shrink 10 --range 10m`, stopped after 50 s, on the engine at 8b66c61.

| state in MB at | 10 s | 20 s | 30 s | 40 s | 50 s | growth | ten times that, for 600 to 650 s |
|---|---|---|---|---|---|---|---|
| `task_peaks` | 125 | 184 | 245 | 320 | 366 | 6.0 MB/s | 36 to 39 GB |
| `peaks` | 110 | 162 | 231 | 279 | 322 | 5.3 MB/s | 32 to 34 GB |

The start adds 0.6 GB. That engine copies the state at each step, so it will need about 80 GB. Without the hot
job's births the figure would be near 27 GB, but then no old job would have gigabytes to come back to.

A preload of 5 million tasks, two fifths of them in old jobs, took 940 MB. One of 1.5 million, four fifths in old jobs,
took about 225 MB. So an old job's task costs about 130 bytes, and a batch task, which also has a row, about 225.

**Two wrong guesses.** We first gave an old job ten million tasks, as `deep` does, expecting 240 bytes for each. That is
1.3 GB and not 2, so it now gets twenty million. And we expected a shrunken model to count the view's rows too. At a fiftieth
it gave 68,000 a second, because the largest jobs have more tasks than the model has machines. The test now counts a
fiftieth of the full feed's machines. For the same reason the model of a tenth understates the state a little.

One core makes 15.1 million records a second, against 16.6 million of `corvane` (a build with assertions).
The other feeds' records are unchanged: the files of `corvane`, `deep` and `burst` are the same byte for byte.

## Is it unkind enough?

A crashing task needs three minutes of the full feed to reach 36,000 machines. To see that within a minute, a trial build
moved the tasks 600 times a second at 300,000 events/s, with their full 1,400 readings a second. The other run is the feed as it is, at that rate. Both were `task_peaks` on
the engine at 8b66c61, for 56 s with a move every 14 s and 400 dashboards. One run each.

| crashing tasks reach | workers' cores | imbalance once settled | seconds to spread each next hot job |
|---|---|---|---|
| 1,700 machines | 0.48 | 1.29 | 1, 0, 2 |
| 33,000 machines | 1.75 | **4.33** | 1, 0, and not before the end: the plan changed after 12 s |

That is the failure that was seen at full size: the crashing job's work grows with its history, and hides the next hot job from the
planner. The drift past 2 s and the stalled recovery need the full size, and were not reproduced here.

## Comparing as many rows as were asked for

`--check-rows` was divided by the 250,000 rows of a slice and rounded down, so 20,000 and 100,000 both meant no slices. Every
published run that used those values compared only the sampled keys: 1,712 rows in a small run that asked for 8,000.

Rounding up would have needed the view's size first, and that came from the reference. With a range the view changes while the reference
runs, so the rows must be read before it does. The check now walks through the key space from a random point, and widens each
read by what it has found so far, until it has enough rows.

## A reference for a hundred million tasks

200 million records of `task_peaks` (11.4 million rows, and the 350 subscribers' queries) took 60 CPU-seconds and 3.7 GB in one pass.
Half an hour of the feed would need 67 GB, beside a cluster of the same size.

| option | verdict |
|---|---|
| Compute only the sampled keys | The overall top 50 needs every row, and a hundred subscribers watch it. Not built. |
| Let DataFusion spill | It needs as much disk as memory, on the log's disk. Not built. |
| **Passes over shares of the jobs** | Both views group by job, so passes are independent. Each makes the feed again. In four passes, the same records took 88 CPU-seconds and 1.8 GB. |

A pass has 400 million records. By extrapolation one version costs about 900 CPU-seconds after 15 minutes and 2,400 after 30, and a run checks four to eight.
With a range, records that are scheduled before its start are not made at all, so the cost stops growing once it has filled.

A subscriber is told versions, but not their times. The benchmark asks for the newest version's time ten times a second, and checks a
subscriber only at a version that lies between two answers in one step. Accepting either neighbouring step would have
checked more versions, but would have passed an engine that expires a step early or late.

## The log's floor

Probes in the cluster's own log would be read by its routers. Timing the ingest's acknowledgements would count the gateway's
queues, which are the engine's own doing. So the probes have a small log of their own, on the same disk or brokers. On the loaded host its p99
was 150 to 200 ms, which is a fair warning about every other time on this page.
