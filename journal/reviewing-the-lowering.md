# Reviewing the lowering of views

**Result.** No view gave wrong rows. Two kinds of view fail on a row that PostgreSQL never evaluates.

## What was tried

The review read `lower/unnest.rs`, `totals.rs` and most of `correlated.rs`, and how inherited checkpoints treat unnested branches. It then aimed 107 queries at sets, subqueries, lateral joins, JSON functions and the hours in which clocks change.
Each ran over a stream and over a table, and was compared with PostgreSQL as a new view, as the replacement of the query before it, and, where that is allowed, within a transaction that had written.

89 agreed, and 14 were refused. In one, `corr`, `covar_samp` and `regr_slope` differed in their last digits. The other three are below. No node was killed, and no input was trimmed.

## What remains

- **A set's arguments are computed before a join.** `a JOIN b USING (k), unnest(ARRAY[12 / a.k])` fails on a row of `a` that has no partner. `unnest_in` takes only the conditions on that one source as guards, so repeating the condition on `a` avoids it.

The error names the record. A second find is fixed: a `CASE` did not guard a series in a subquery, because `plan_may_fail` looked only at its arguments.
