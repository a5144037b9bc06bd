# Outer joins and subqueries

**Decision.** The engine got no new join. An outer join, `EXISTS`, `IN`, `ANY`, `LATERAL` and a scalar subquery are all one thing: look up a subquery's rows for each outer row.
The subquery's answers for all outer rows become an inner view with keys. It is *padded* with a row of NULLs for each key that has no answer, and then joined like any other relation.
All that the engine learned is a join key under which NULL equals NULL, and an operator that raises error `21000`.

With a key that has 30% of one side, imbalance on 64 workers is **1.04 to 1.34**, against a target of 1.5. **Speed and staleness have not been measured.**

## The problem

An inner join is a sum of products, so any cell can compute its share alone, and a hot key can be spread over many cells. "No row matches" is not such a sum.
Whoever says it must have seen all the matches. Of the options below only the last was built. The others lost on reasoning.

| option | for | against |
|---|---|---|
| The factors max(n, 1), [n > 0] and [n = 0] inside a cell | No copy and no extra level. It would be the fastest. | One cell must see all the matches of a preserved row. A key that is hot on the optional side could then only be copied, never spread. The planner, every repartition and the delta join would each need a new case. |
| The inner join, `UNION ALL` the unmatched rows | It is the textbook's. | It lists the join's rows, unless aggregates are pushed below the union. Then n outer joins make 2ⁿ branches, and `COUNT(DISTINCT)` does not split. |
| **Pad the optional side** | The view stays one inner join, so aggregates are still pushed through it, and n outer joins add n aliases. The preserved side is not copied: only its keys are. | Three inner views and two more levels. The optional side is stored twice, as distinct rows, even if the view only aggregates it. |

The unmatched keys are a `UNION ALL` of both sides' keys, grouped, `HAVING` no match. That is a plain count, and the engine can spread a count.

A `FULL JOIN` is the exception: it is a left join `UNION ALL` the right rows that match nothing, so its result is stored. Padding both sides would avoid that, and was not built.

## Decorrelation

We know of no library that would do it here. DataFusion's rules work on its own plans and types, while a view is defined by its text, and the reference must share no join with the cluster.

| the subquery reads the outer row | its keys | cost |
|---|---|---|
| only in equalities | its own sides of them | No join. It also answers for keys that nobody asks about. |
| in any other way | the *domain*: the distinct values of the outer columns | A join with the domain. This is Neumann and Kemper's general method. |

A subquery inside a correlated one needs no case of its own. Once the domain is in its FROM, the outer subquery reads nothing from outside, and is lowered like any query.

- **The COUNT bug.** A query that aggregates without `GROUP BY` has a row even for no input. So only its aggregates are looked up, a missing count is read as 0, and the outer query computes the select list and `HAVING`.
- **`x < ANY`** needs only the greatest value, and whether there is a NULL. A domain of `x` would have made it quadratic.
- **A correlated `LIMIT`** becomes a bounded `row_number` for each key.
- **A double can equal two integers.** Grouping by the subquery's own side would then give one outer row two answers, so that side is cast first.

## Errors that PostgreSQL would not raise

`SELECT (SELECT sum(100 / r.n) FROM r WHERE r.k = l.k) FROM l` must not fail for a key that `l` lacks. So a subquery that can fail always gets a domain, and an exact one:
the outer join, its `WHERE`, and the conditions of any `CASE`, `coalesce`, `AND`, `OR` or `FILTER` around it.

That repeats the outer join, and nearly any arithmetic can fail. It would have applied to TPC-H's Q17 and Q20, whose only arithmetic is `0.2 * avg(...)` and `0.5 * sum(...)`, and to every scalar
subquery that might have two rows. But those failures are computed in the outer query. The only danger there is that the compiler tests a condition on one relation before the join.
So such an expression is made to read an outer column too, and then waits for a real combination. Whether something can fail is judged from the text, and errs towards yes.

## The lowering needs the catalog

At first a subquery was rewritten from its text alone, so that any node could do it again from a view's statement. An outer join needs to know whose a bare column is, and what `*` means.
A view now keeps the query that was compiled, and is checked against that.

Inner views with the same text are one. That is how the copies of a `WITH` query share theirs, so a generated name must depend only on the query at hand, and never on a counter.

**A wrong turn.** The first optimised build of the `query` crate was stopped after 26 CPU-minutes. Each closure given to the parser's visitor is a new type, and compiles its whole walk again.
With the closures behind `dyn`, the entire binary built in three and a half minutes. The crate has gained more visitors since, and on a crowded machine it took 12 CPU-minutes, so they should all share one.

## Skew

`benchmarks/hot_key_lookups.py` sends 200,000 records to each side, waits, and counts what each of 64 workers receives of the next 200,000. There are 200,000 keys, and one has 30% of one side.
Both answers were exact. This is one run of one seed, on a shared machine with 32 cores, which does not matter to a count.

| hot side | view | imbalance, with its inner views | its worst single view |
|---|---|---|---|
| preserved | `LEFT JOIN` | 1.04 | 1.08 |
| preserved | `NOT EXISTS` | 1.04 | 1.09 |
| optional | `LEFT JOIN` | 1.34 | **1.95** |
| optional | `NOT EXISTS` | 1.04 | 1.06 |

The 1.95 is the view of unmatched keys, and the stored rows of the optional side had 1.78. We did not find out why. Routers combine equal records before they send them, which flatters the other rows.

## What the checks found

All 22 queries of TPC-H equal PostgreSQL's answers at scale factor 0.01, while orders come and go. **Scale factor 1 has not been run.**
About 500 random views, compared after every change of their tables, gave no wrong answer. On a crowded machine some runs ended because a view lagged:
six such views have dozens of inner views, and each of those costs a little at every version.

A long chain of full joins took about a minute of CPU to refuse, at twenty lengths together, since each one copies its sides. A view may now have six.

## What is left

- An aggregate of the optional side is not pushed below its inner view, so `max(cpu)` over a `LEFT JOIN` to a stream keeps every distinct reading.
- An outer join whose `WHERE` rejects NULLs is not reduced to an inner one.
- `(a, b) NOT IN (...)` compares every distinct outer pair with every row of the subquery, to find those whose answer is NULL.
- Each subquery costs up to four inner views, and each of those has cells on every worker.
