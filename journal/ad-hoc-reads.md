# Ad hoc reads: our own planner and executor

**Decision.** One binder turns every SELECT into a relational plan whose expressions are our own, and a
small executor runs it over rows. DataFusion no longer answers any client. It remains in the benchmark's
reference, where being someone else's code is its purpose.

Of the 2,000 drawn reads and the written ones in `tests/sql/test_reads.py`, every one now gives
PostgreSQL 15's names, types and rows, or its SQLSTATE. Reads of views take about as long as before, because
fetching the rows dominates. Pure computation is 8 to 24 times slower, and there are about 4,100 more lines.

## The problem

A read was bound by one of three pieces of code, chosen by which SQLSTATE the one before had failed
with. The third was DataFusion, with DataFusion's meanings, so `round(2.5::float8)` was 2 until the
query gained a subquery. A comparison with PostgreSQL found about 350 such statements.
[The earlier entry](sql-sessions.md) records two attempts to mend them one at a time.

## Options

| option | verdict |
|---|---|
| Keep replacing DataFusion's functions | Tried twice. It cannot reach coercions, literals or printing. |
| Our binder, with DataFusion ordering, joining and grouping, and our expressions as its functions | Not built. It needs the same binder, which is the larger half of the work. On top of that it needs an Arrow form of every type that hashes and sorts as PostgreSQL's does (NaN, -0, 1.0 against 1.00, intervals), and it would still not run the correlated subqueries that psql and SQLAlchemy send. Its planning cannot be interrupted, or bounded in memory. |
| Our binder and our executor | Chosen. The executor is 1,200 lines. |

The second option was rejected on those arguments and was not measured. The old code stands in for its
speed. These are medians from development builds with two workers, two runs each, on a 32-core host
at a load of 50 to 110, so only large differences mean anything. `big` has 200,000 rows.

| read | DataFusion, ms | ours, ms |
|---|---|---|
| `SELECT 1` | 1.45, 0.64 | 0.18, 0.10 |
| a join and a subquery over one row | 5.4, 8.1 | 3.7, 8.5 |
| all of `pg_class` | 2.9, 5.8 | 1.6, 2.0 |
| 1,000 groups of `big`, in a subquery | 265, 417 | 377, 419 |
| `big` joined to itself | 489, 1,015 | 588, 683 |
| `rank()` over `big` | 775, 458 | 631, 700 |
| `count(DISTINCT x % 7)` of a series of ten million | 279, 119 | 2,185, 2,830 |

The last row is the price of working a row at a time: about 250 ns a row, against the 1,500 ns or so
that fetching a row from the workers takes. It will matter only when fetching is much cheaper.

| size | before | after |
|---|---|---|
| lines for general reads and catalogs | 1,770, and two libraries | 5,900: binder 2,400, plan 1,400, executor 1,200, catalogs 900 |
| development binary | 216 MB | 202 MB, with other changes made meanwhile |

We expected to remove most of the build time, and were wrong: the reference still needs DataFusion.
Only `datafusion-pg-catalog` goes, and with it Parquet and several compression libraries, about 30 crates
in all. Build times were not measured, as the host was never quiet.

## What keeps it small

- **A column has one id in the whole statement**, and the executor has one register for each. Moving
  a condition never renumbers it, and a correlated subquery reads the outer row with no mechanism at all.
- **A subquery is a column that is computed when it is read.** `Expr` did not change, and a subquery in a
  branch of CASE that is not taken cannot fail, as in PostgreSQL. Catalog functions work the same way.
- **A hash join is a nested loop over a lookup.** Whatever would run repeatedly and is not correlated is
  hashed once, on the equalities that tie it to the outside. That one rule gives hash joins, and makes
  correlated subqueries linear, with no rewriting of them into joins and so no risk to their NULLs.
- **A WITH query is bound again at each use**, so conditions move into it. Equal reads of a view are
  fetched once. Doubling chains of them end at the limit of 300 relations.
- **A plain read is a plan that optimised to a single scan.** So a subquery that only filters is now a
  plain read too, and can be subscribed to.

## Limits

Each query has a thread, and two run at a time, in turns of 5 ms. We first thought of two threads and a
queue, but then two endless queries would have held up `SELECT 1`. Everything that an operator holds is
counted against one pool. Three holes were found by thinking about that, and not by the tests: constants
folded while binding, long texts computed in a plain read, and a catalog listed once for each call of
a catalog function. The first is now bounded, the second counted, and the third done once.

The largest fetched input of a query is not counted, because `count(*)` of any view that can be read
should work. It is bounded only as a plain read is. Aggregating on the workers would close that.

Binding runs on the connection's task and cannot be cancelled, so it is bounded by size instead. Of 22
statements built to be slow (300 joins, 15,000 window calls, 60 doubling WITH queries), the slowest
took 0.8 s on the loaded host.

## Catalogs

The old adapter replaced subqueries that it could not plan with NULL, and recognised Grafana's by its
text. The catalogs are now ordinary tables, and clients' queries run as written. Of 14 reflection calls
of SQLAlchemy 2.1, seven failed before and none does now.

Views have the kind `v`, as they had, because tools list that kind by default. So psql's `\dm` is empty.
`pg_matviews` does list them, for tools that choose a DROP statement by it.

There is no `oid` type, and that has two costs. A `regclass` prints as a name only where it is cast to
text or is itself a result column. And asyncpg's lookup of an array's type, which needs `oid[]` and
WITH RECURSIVE, is [answered in another way](stock-clients.md). JDBC's `getPrimaryKeys` still
fails, for want of composite values.

## What the comparison found

The written reads found that `ORDER BY 'a'` and `ORDER BY -1` were accepted. The drawn ones found that
the parser rejects `= ANY ((SELECT ...) UNION ...)`, which is still so. We expected them to find faults
in outer joins and window frames, and they found no wrong answer. A wider run, of twelve seeds of up
to 1,000 reads on other rows and one level deeper, found one read that timed out: a frame that ran from
the current row to the partition's end took quadratic time. Such frames are now computed backwards.
