# Checking the list of promises

Someone who had written none of the engine listed [what the documents promise](../docs/changing/promises.md), and checked the build of 359581d against that list.
**Random faults gave no wrong answer, lost no record and never made a version go backward.** Forcing sequences that the documents allow found nine new bugs,
and four of them lose data. Of the 134 promises, 62 held, 42 were broken, 26 passed only the project's own tests, and 4 were not checked.
The list has the present verdicts, which include the bugs that were known already.

## The runs

Every node was its own process, and there were two each of routers, gateways and coordinators. A fault hit one node, a few, a whole role or all of them. Nodes were killed,
paused, drained, cut off in one or both directions, or brought back with an empty or an old disk. Six runs used Kafka, and the rest the embedded log.
Some had TLS, trimmed input, checkpoints in S3, or plans that changed all the time.

| What was recorded | Reference | Runs | Seeds | Records | Faults | Answers compared | Wrong |
|---|---|---|---|---|---|---|---|
| Streams, ranges, a topic and subscriptions | nested loops | 7 | 9101 to 9106, 9300 | 2,654,494 | 66 | 314,661 | 0 |
| Tables, outer joins, subqueries, views on views, shared views, second copies, kept reads, Arrow, writes in SQL, and views that were replaced or made again | DuckDB | 11 | 2 to 10, 9301, 9310 | 366,683 | 209 | 25,498 | 0 |
| [The history checker](../tests/support/history)'s workload | its own | 3 | 9201, 9202, 9302 | 3,064,264 | 24 | 54,256 | 0 |
| All | | 21 | | 6,085,441 | 299 | 394,415 | 0 |

Without faults, ten views over changing tables equalled DuckDB's for 11 seeds of 40 rounds, in 555,514 rows. About 3,900 statements on shared views and kept reads agreed with PostgreSQL 15.

The first two checkers objected to each of 12 and 5 lies that were put into their records. Each also had a mistake of its own. One took a user's producer for a topic's partition of the
same name, and its record was clean once that was put right. The other rounded variances differently from the engine, and its first run is left out above.

## What was broken

The runs showed one known bug: of 401 writes that reported a timeout, 75 had taken effect. One run without faults showed the first of the new bugs below.

| Bug | What it costs |
|---|---|
| [A dropped copy stalls its view](bug-dropped-copy-stalls-its-view.md) | The view cannot be read, and is then suspended. |
| [A minute without a router suspends healthy views](bug-suspended-by-outage.md) | Those views, for good if their input is trimmed. |
| [Sharing loses small views](bug-shared-view-lost.md) | Those views, for good. |
| [An UPDATE of the key destroys rows](bug-moved-keys.md) | Rows, without an error. |
| [A recovery removes a late row](bug-recovery-removes-a-late-row.md) | An acknowledged row. |
| [A large statement is seen in parts](bug-statement-in-parts.md) | Answers that show half of a statement. |
| [Replacing a view swaps its reader's columns](bug-replace-swaps-a-readers-columns.md) | Wrong answers. |
| [One suspended view makes every gateway unready](bug-unready-below-a-suspended-view.md) | Service, behind a load balancer. |
| [ALTER does not reach inner views](bug-alter-misses-inner-views.md) | An option that does not do what it says. |

Most lie where two features meet, such as suspension and trimming. Random faults missed the second because none lasted a minute.

## What this does not show

The host had 32 cores and a load average of 50 to 400, so nothing here measures freshness. Between faults, the p99 staleness of the stream runs was 0.05 to 1.7 s, and once 2.02 s.
Two runs of the table workload were too starved to judge:

- With ten workers and ever-changing plans, some views still lagged 100 s after the last fault. Routers were evicted although nothing had failed, which ended three transactions with 40001.
- In another, two slow workers lost their copies in turn, which ended one transaction.

Their answers were exact. No power was cut, no clock was moved in these runs, and the largest cluster had ten workers.
