# Slices, lookups and aggregates on the workers

**Decision.** A cell answers a request in steps of at most 256 rows, and the worker pauses it every 2 ms. Lists of keys are looked up, and an aggregate over one view is
computed in the cells. On 970,000 rows of `peaks` in 200 cells, `COUNT(*)` now sends the gateway **5 kB and costs it 22 ms**, where fetching the rows took 66 MB and 2,000 ms.

Times are CPU time in a build with assertions, one run each, on a 32-core host at a load of 100 to 190.

## Slices

A version is applied in a coroutine that owns its cell until it ends. A read cannot do that, because a slow one would stop the cell's versions. So it is a state machine that keeps
only ids between steps, and ids mean the same at every retained version.

A step of 256 rows is no bound if one row can take seconds. We considered adapting the step to the time that the last one took, but a filter can be cheap on many rows and then
slow on the next 256. Instead, a search that has any expression whose cost depends on its values takes one row in a step, and one row may cost a worker a sixteenth of what it may cost a gateway.

A reader sent a `LIKE` of 2,500 characters over a text of 5,000 with a timeout of 2 s, to four workers at 150,000 events/s. It got its timeout, no input was refused, and each worker had been busy for
about 5 s after 80 s, against about 4 s in a run without that read. With 20,000 and 40,000 characters, which once had all writes refused for over a minute, the read now fails at once.

Reads that have had 10 ms get a quarter of the time while shorter ones wait. Before, all of a gateway's one-off reads stood in one queue.

## Lookups

A filter's equalities on keys become a union of slices, and a watch is listed under each. We rejected one watch for each value, because a top-N over the list would need
its own merging of thresholds. Beyond 4,096 slices a condition is tested on each row, as before.

## Aggregates

`dashboards --view peaks --feed lifecycle --preload 12000000 --loaded 10`, whose plan is machine 20 by job 10:

| read | kB from cells | gateway ms | all cells ms |
|---|---|---|---|
| every row, as an aggregate used to fetch | 66,356 | 2,000 | 1,764 |
| `count(*)` | 5 | 22 | 639 |
| `sum(matches)` by job, the first 20 | 3,585 | 68 | 1,008 |
| `count(*)` by job with a filter, the first 20 | 2,876 | 91 | 1,343 |

A spanning group has no row until its parts meet, and workers exchange nothing. Three things limit what that costs:

- If the calls compose, as a maximum of maxima or a sum of counts does, each part stands for its group and nothing is sent. A sum of sums does not, because a group's sum is rounded or may overflow.
- If only keys are read, only keys are sent.
- The rest is merged in passes over shares of the keys' hashes, of about half a million parts each. So the gateway's memory does not grow with the view.

A cell also drops the buckets that cannot be among the first few, if the plan confines them to it. Under the plan above no job is confined, so each is sent by up to 20 cells.

On real processes, with 32 workers, a plan by job alone and 29.8 million rows of `peaks` from made-up records:

| read | workers' CPU seconds | the gateway's | seconds by the clock, at a load of 140 |
|---|---|---|---|
| `count(*)` | 8.3 | under 0.1 | 3.5 |
| `count(*)` and `max(max_cpu)` by job, the first 20 | 45.5 | 0.1 | 16.3 |
| `sum(matches)` by job with a filter, the first 20 | 39.7 | 0.1 | 16.3 |

The gateway stayed at 237 MB. Spread over 32 free cores those would take 0.3 to 1.4 s, but **we have no run on a quiet host**, and the goal was 3 s.

## What is left

- In that run `GROUP BY machine_id`, which has 150,000 buckets in every cell, took 84 s by the clock and 16 s of the gateway. Nearly every row became a bucket of its own in some page, and there were
  thousands of pages. Pages are now eight times larger there, which was not measured. The cure is for a cell to keep its buckets between pages.
- Under a plan in which every group spans cells, `count(*)` sends every key, and one gateway thread merges them. Only an exchange among workers would avoid that.
- Sums of `NUMERIC`, percentiles, ordered aggregates and views with `COUNT(DISTINCT)` still fetch their rows.
- The memory that a read fetches is estimated from its reports, and not measured.
