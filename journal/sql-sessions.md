# SQL sessions on the wire

**Decision.** We decode PostgreSQL's protocol ourselves, because pgwire's decoders panic on short messages. A plain `BEGIN` is
`READ COMMITTED`, and only read-only and stricter transactions hold a version. A subscriber costs the gateway 13 µs for each
version. Ad hoc reads first ran in DataFusion, where 21 of some 230 statements silently differed from PostgreSQL.
[They have since been moved](ad-hoc-reads.md).

Dashboards need PostgreSQL's protocol, cheap subscriptions, and the odd ad hoc question. Figures are
from a development build (optimised, with assertions) on a 32-core host that other builds kept at a
load of over 100. Read them as upper bounds.

## Our own connection loop

| option | verdict |
|---|---|
| `datafusion-postgres` | Not tried. Its hooks run after its parser, which does not know our statements. |
| pgwire's server and handlers | Read, not built. Its decoders trust the counts inside Parse, Bind, Close and Describe, and panic when a message is shorter. A stranger could stop a gateway with a few bytes. |
| Our own decoder and loop, with pgwire's encoders | Chosen. The decoder is about 200 lines, and is fuzzed both alone and over a socket. |

The cost is that SCRAM and TLS will have to be wired in by hand, in `wire/startup.rs`.

A subscription sends a version with one write, from the connection's own task, and rows are formatted
straight into the output buffer. With 400 subscribers to one top-5 at 42 versions a second, the
gateway used 0.27 of a core, against 0.04 with none: 13 µs for each version and subscriber. A client
that never reads blocks only its own write, while its subscription merges versions.

## Two paths for a SELECT

This section and the next are history: [ad hoc reads](ad-hoc-reads.md) no longer use DataFusion.

A plain read of one view is bound by our own compiler and sent to the workers. Anything else goes to
DataFusion, on two threads of its own. The median of 200 one-row reads of a tiny view was 4.3 ms by
the first path and 6.3 ms by the second; `SELECT 1` took 0.95 ms. So we were wrong to expect planning
to dominate. The plain path earns its place because only it gives ORDER BY with LIMIT to the workers,
and only it can be subscribed to.

Parameters are put into the syntax tree as typed literals, so one mechanism serves both planners and
a filter on `$1` is pushed down like any other. `current_version()` is handled the same way.

DataFusion's defaults would have given wrong answers without a word:

- Its sums and integer arithmetic wrap, and its average of integers is a float. Ad hoc SUM, AVG and
  arithmetic now call the code that views use.
- Replacing AVG by name was not enough. The old one stayed registered as `mean`, and each copy of
  the session state registered both again in hash order, so the result's type changed from query to
  query. The session test and the random test each caught it.
- `datafusion-pg-catalog` gets catalog queries through by replacing some subqueries with NULL. We
  apply it only to queries that read nothing but catalogs. Its stand-in for Grafana's search path
  matches no schema, which would list no columns, so we answer that subquery ourselves.

Planning cannot be interrupted. A chain of 140 additions took 1 s to plan, and one of 290 more than
1.5 s, so ad hoc expressions may nest only 50 deep. That is a guard against accidents. A query built
to be slow to plan, or to grow one string without end, is still not bounded by the time and memory
limits, and a gateway should not be open to hostile SQL.

## A third path, for aggregates over one view

We believed that with our own SUM, AVG and arithmetic, DataFusion gave PostgreSQL's answers. The random
test agreed, because its ad hoc aggregates take bare columns. A review then ran some 230 hand-written
statements here and in PostgreSQL 15, on the same rows. Every view that we accepted gave the same rows.
Twenty-one ad hoc reads did not, and with no error:

| in an ad hoc read | PostgreSQL | DataFusion |
|---|---|---|
| `1.75::int`, `round(2.5::float8)` | 2, 2 | 1, 3 |
| a date plus `INTERVAL '1 hour'` | a timestamp | the same date |
| `extract(second ...)`, `extract(month ...) / 2` | 7.25, 0.5 | 7, 0 |
| a `DECIMAL(12,2)` column `= '1.501'` | false | true of 1.50 |
| `EXCEPT ALL`, `INTERSECT ALL` | 57 and 3 rows | 36 and 24 rows |

Replacing DataFusion's functions one at a time is what we had been doing, and it would not have mended
its coercions. So an aggregate over one view is now bound by the view compiler. A plain read fetches its
keys and arguments, with the whole `WHERE` applied by the workers, and the gateway groups them with the
states that views use. Whatever the compiler does not know still goes to DataFusion, where casts to
integers and text are now ours, and the two set operations are refused.

It costs about the same, because fetching the rows dominates. Seconds over a view of a million groups on
four workers, in a development build on a shared 32-core host, two runs each:

| read | our grouping | DataFusion's |
|---|---|---|
| `count(*)` | 1.89, 2.01 | 1.92, 1.96 |
| 1,000 groups | 4.97, 3.65 | 4.86, 3.19 |
| a million groups | 5.17, 4.25 | 3.93, 4.78 |

Five of the twenty-one still differ: three only in the sign of a zero, one in how an interval is written,
and one in `round` beside a window function, which is DataFusion's.

## What BEGIN means

psycopg sends BEGIN before its first statement unless told not to. There were three choices:

1. Every transaction holds a version. A default psycopg client that polls a view would then see the
   same rows for ever, and would pin that version on every worker.
2. Writes wait for COMMIT. Creating, inserting and reading in one implicit transaction would then
   show nothing, because views change only through the log.
3. Plain BEGIN is READ COMMITTED, as in PostgreSQL; READ ONLY and REPEATABLE READ hold a version;
   writes take effect at once, and ROLLBACK warns that it did not undo them.

We chose the third. The version is taken at the first read, not at BEGIN, so that read is never older
than one that finished before it.

## The random test

`tests/sql/test_random_queries.py` draws 1,000 views of one to eight aliases, and runs them on eight
workers whose plans are replaced by arbitrary ones every 300 ms. It compares plain reads, ad hoc
aggregates and subscriptions with DuckDB, at versions taken while records still flow.

A draw is thrown away if its join has 10,000 combinations or more, and usually if its result is
empty; so it tests meaning, and not size. Doubles are multiples of a quarter, so that DuckDB's sums
are exact. Only DuckDB's averages are compared with a tolerance.

We expected it to find faults in migration. Its only find so far is the AVG above.
