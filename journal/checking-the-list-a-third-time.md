# Checking the list of promises a third time

Someone who had written none of the engine repeated [the check](checking-the-list-again.md) of [the promises](../docs/changing/promises.md) on the build of 8d8b42f, with new seeds.
**Random faults gave no wrong answer and no untrue reply, lost no record, and never made a version go backward.** A starved host made views stale, and had some suspended.
Reading the code, and writing statements against it, found the bugs below.

## The runs

Every node was its own process. The host had 32 cores and a load average of 90 to 350, and the later runs had only 16 of those cores.

| What was recorded | Log | Seed | Records | Faults | Answers compared | Violations |
|---|---|---|---|---|---|---|
| [The history checker](../tests/support/history)'s workload at 100,000 records a second | Kafka | 93101 | 11,709,097 | 5 | 12,605 | p99 staleness was 1.0 s before the faults, and 2.13 s after them. |
| Streams, ranges, a topic and subscriptions. Healthy p99 staleness was 1.09 s. | Kafka | 93102 | 419,602 | 6 | 25,730 | None |
| Tables and their views, with trimmed input and cut links | embedded | 93103 | 11,865 | 16 | 1,292 | None |
| Tables and their views, with ever-changing plans | Kafka | 93104 | 426 | 3 | 155 | Views were suspended, so it did not converge. Two requests took up to 9 s to be seen, and so missed the first of the last reads. |
| A bucket that misbehaves, as the only copy of older input | embedded | 93401 | 1,596,200 | 19 | 9,335 | None |
| The same with an archive, from which a new view was built at the end | embedded | 93402 | 1,294,200 | 16 | 3,849 | None |
| All | | | 15,031,390 | 65 | 52,966 | |

One more run on Kafka, with seed 93105, had the causes of earlier bugs: a flipped bit, a backup over a stopped broker, a costly read, deep SQL and idle transactions. It was starved, with p99 staleness of 12 s,
and its brokers took over three minutes to return, by when it had ended. So it did not converge, and the topic could not be read back, which left that stream without a verdict.
The other streams were exact, and no acknowledged request was missing from the last version that was seen.

The checker of streams objected to each of 12 lies that were put into its record, and that of tables to each of 5.

**The bucket** was down, failed some requests, applied writes and deletions late, dropped writes, served an old snapshot, gave stale or short listings, denied that objects existed,
returned their former bytes, or returned the wrong ones. Each time, workers were killed, often with routers and coordinators. One transaction after another compared a view with two copies, the same view with one,
a view on the first, a table and a view on that with a reference.

## Replies to writes

Ten clients sent 7,400 statements through two gateways: `INSERT`, `COPY`, `UPDATE`, `DELETE` and 832 definitions. 6,200 of them were on Kafka.
Four in five had a cancel, a timeout or a hang-up at a drawn moment, and nodes were killed or paused 54 times. The seeds were 93301 to 93303.

| Reply | Statements | What the record showed |
|---|---|---|
| Success | 2,493 | Each was whole in the next read on the other gateway, and counted once. |
| 57014 | 3,094 | None left anything. |
| 08007, or no reply | 1,813 | 1,490 were saved whole and once, and the rest not at all. |

The checker objected to each of 4 lies. [The project's own test](../tests/tables/test_interrupted_writes.py) draws 1,000 statements, but has no hang-ups, faults, updates or deletions.

## Other engines' tests

Of 12,970 queries from the tests of RisingWave, CockroachDB and Materialize, 7,201 had PostgreSQL's answer, 5,768 were refused, and none was wrong. One `CREATE` took over a minute, as described below.
That left 85 of the refused ones without a verdict.
Ten seeds of changing tables, each under 3 plain and 7 nested views, were exact in all of 40 rounds.

## What was broken

About 2,500 queries, statements and parameters were aimed at particular lines of the code, and compared with PostgreSQL 15.

| Bug | What it costs | Promises |
|---|---|---|
| [Dropping a table with CASCADE removes the only record of a stream](bug-cascade-without-force.md) | That view | V18 |
| [Subscriptions and kept reads miss a change to an equal value](bug-equal-values.md) | Wrong answers | S1, P1 |
| [A kept aggregate can filter groups in place of rows](bug-kept-filter.md) | Wrong answers | P1 |
| [A kept aggregate counts a group that its view skips](bug-kept-overflow.md) | Wrong answers | P1 |
| [A RANGE frame over a NUMERIC misses rows at its edge](bug-numeric-frames.md) | Wrong answers | V3 |
| [TUMBLE and HOP are overlooked by renaming, replacing and sampling](bug-time-window-sources.md) | Wrong answers | V3, V17, V19 |
| [A transaction's time and mode, and two settings](bug-transaction-modes.md) | Wrong times, and a write that should be refused | R10 |
| [A parameter of a type that is missing is read as another](bug-foreign-parameters.md) | Wrong answers | R10 |

Nothing was found in the checkpoint store, archives, second copies, cursors, the binary formats of the supported types, 553 time zones, casts, or the functions of texts and numbers.
The two producers, and races between updates on two gateways, were only read.

These were seen too, and have no test:

- After `TRUNCATE` of a table with a version column, inserting the same rows succeeds and leaves it empty. That follows from [which record wins](../docs/using/tables.md#which-record-wins).
- `COPY TO` accepts delimiters that PostgreSQL refuses, such as a letter, and its output then cannot be read back.
- `SET search_path` to another schema changes nothing.

## On a starved host

At a load average near 280, views with correlated subqueries were created one after another over two empty tables. At 126 views, inner ones included, a `CREATE` waited for a minute, and 21 idle views were suspended
because their input had waited that long. The build of 30fe1ef, run beside it, did the same at 176. It looks like [the known cost of many small views](bug-starved-views.md), but that was not shown, and it was not repeated on a quiet host.

## What this does not show

The known bugs of clocks, copied logs and rewritten topics were not provoked again. No power was cut, and the largest cluster had four workers.
