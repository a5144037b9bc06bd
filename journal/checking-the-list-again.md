# Checking the list of promises again

Someone who had written none of the engine repeated [the check](checking-the-list.md) of [the promises](../docs/changing/promises.md) on the build of d81a088, with new seeds.
**Random faults again gave no wrong answer, lost no record and never made a version go backward.** Three runs were too stale, on a starved host.
Reading the code, and writing statements against it, found the bugs below.

## The runs

Every node was its own process. Nodes were killed, paused, drained, cut off, or brought back with an empty or an old disk, alone, several together, or all at once.

| What was recorded | Log | Seed | Records | Faults | Answers compared | Violations |
|---|---|---|---|---|---|---|
| [The history checker](../tests/support/history)'s workload at 100,000 records a second | Kafka | 52100 | 49,448,350 | 10 | 43,309 | p99 staleness of 4.4 s in its first ten seconds. In its last ten it was 0.73 s. |
| The same, with every node and broker killed at once | Kafka | 52301 | 10,565,463 | 2 | 1,151 | It did not keep up, even before the first fault: most requests got 429 or no answer, and both measures of staleness failed. |
| The same at 10,000, with trimmed input | embedded | 52002 | 815,194 | 7 | 20,260 | None |
| Streams, ranges, a topic and subscriptions | Kafka | 52000 | 334,001 | 6 | 66,765 | None |
| The same with the causes of earlier bugs: a flipped bit, a backup over a stopped broker, a costly read, deep SQL and idle transactions | Kafka | 52200 | 198,620 | 2 | 10,346 | p99 staleness of 2.7 s |
| Tables, outer joins, views on views, shared views, second copies, kept reads and writes in SQL, with ever-changing plans | embedded | 52001 | 25,647 | 4 | 3,269 | None |
| The same with trimmed input, and links that were cut, also to only some peers | embedded | 52010 | 43,684 | 17 | 6,571 | None |
| All | | | 61,430,959 | 48 | 151,671 | 4, all of staleness |

The host had 32 cores, and a load average of 160 to 300 during the three stale runs. That is the likely cause, but it was not shown to be. The checker of streams objected to each of 12 lies that were put into its record,
and that of tables to each of 5. In the first run, all faults fell in the first 80 of 500 seconds.
One more run gave no verdict: it waited for Kafka to be trimmed, without declaring its checkpoint store durable.

Five more runs drew 479 views over tables of awkward values, such as NaN, -0, 1.0 beside 1.00, and `CHAR`s with trailing spaces. They had outer joins, subqueries, rankings, set operations, ranges, failing
expressions, second copies and shared siblings. After each write, the views, plain reads, kept reads and subscriptions were compared with PostgreSQL 15, and views with failing expressions also with new copies of themselves.
Workers and routers were killed or paused 19 times, and two runs changed plans all the time. None of about 35,000 comparisons differed, though one definition got a syntax error from its own rewriting.
A sixth run was given up, because the host could not keep moving its 90 views.

## Two promises that had not been checked

- **C3.** Eight workers had four loopback addresses, which count as four machines. All the workers of one address were killed at once, four times. Each time, a transaction went on reading all ten views
  that had two copies, and lost the view that had one.
- **A7.** A debugger made one call panic in a running node. The node went on, and the views were exact, for a panic in applying or sealing a version, in answering a read, in projecting records (two places) and in merging a view's changes.
  A panic in `Responder::begin`, which takes a read's request before any of its work, ended the worker, which has [since been fixed](bug-panic-in-request.md). No input is known that causes one.

## What was broken

Most came from about 450 queries and 200 writes that were aimed at particular lines of the code. The drawn queries found none of them.

| Bug | What it costs | Promises |
|---|---|---|
| [Sharing still loses small views that have a range](bug-shared-ranges.md) | Those views | H3, H4, V14, V18, A3, G3 |
| [TRUNCATE of a partition empties the table](bug-ignored-clauses.md) | Rows, without an error | K5 |
| [COPY can skip a whole file, and does not escape arrays](bug-copy-lines.md) | Rows that are not saved, and lines that are misread | K5, S1, I9 |
| [An INSERT can store another value](bug-insert-types.md) | Wrong values | K5, I9 |
| [Views with some rare subqueries](bug-rewritten-subqueries.md) | Wrong answers | B3, V9, V11 |
| [A key that a grouping set lacks](bug-rollup-keys.md) | Wrong answers | V3, V10 |
| [A condition hides the failure of a key of two streams](bug-failing-key-across.md) | An answer in place of an error | V8, V15 |
| [A subscription keeps a plain view's old definition](bug-plain-view-subscription.md) | Wrong answers | S1, S5, V19 |

Nothing was found in the eras of a table's deletions, which were only read, nor in kept reads, ranges or replacements, which were also tried.

## What this does not show

The known bugs of brokers' disks, clocks, copied logs and stalled subscribers were not provoked again, apart from those in the table. No power was cut, and the largest cluster had eight workers.

## Once more, after the fixes

Someone else who had written none of the engine repeated the shorter runs on a build with the fixes for the bugs above. **They broke no promise.** The host's load average was 52 to 119.

| What was recorded | Log | Seed | Records | Faults | Answers compared | Violations |
|---|---|---|---|---|---|---|
| Streams, ranges, a topic and subscriptions. Healthy p99 staleness was 1.15 s. | Kafka | 73519 | 306,042 | 5 | 41,064 | None |
| Tables and their views, with ever-changing plans | embedded | 73520 | 25,170 | 6 | 2,541 | None |
| The same with trimmed input and cut links | embedded | 73529 | 33,100 | 18 | 3,006 | None |
| The history checker's workload at 10,000 records a second. Healthy p99 staleness was 0.43 s. | embedded | 73521 | 766,415 | 6 | 17,887 | None |
| All | | | 1,130,727 | 35 | 64,498 | None |

Nothing differed either in 1,875 comparisons of drawn views under 2 faults, in 1,797 of shared views and kept reads, or in 10 views of changing tables. The run at 100,000 records a second was not repeated.

About 200 statements with odd clauses, 60 odd requests and 11 tables that followed a real Debezium were aimed at the code that reads input. They found these.

| Bug | What it costs | Promises |
|---|---|---|
| [Some of Debezium's events are misread](bug-misread-changes.md) | Deletions, and wrong values | K8, I9 |
| [COPY drops what follows a binary file's end](bug-copy-ends.md) | Rows that are not saved | K5, I9 |
| [INSERT ignores some clauses](bug-ignored-insert-clauses.md) | Wrong values | K5 |
| [An Arrow time beyond the calendar reads back as infinity](bug-arrow-calendar.md) | Wrong values | I9, I12 |
| [A literal of type CHAR is cut to one character](bug-char-literal.md) | Wrong answers | V3 |
