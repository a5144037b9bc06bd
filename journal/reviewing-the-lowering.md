# Reviewing the lowering of views

**Result.** No view gave wrong rows. Two kinds of view fail on a row that PostgreSQL never evaluates.

## What was tried

The review read `lower/unnest.rs`, `totals.rs` and most of `correlated.rs`, and how inherited checkpoints treat unnested branches. It then aimed 107 queries at sets, subqueries, lateral joins, JSON functions and the hours in which clocks change.
Each ran over a stream and over a table, and was compared with PostgreSQL as a new view, as the replacement of the query before it, and, where that is allowed, within a transaction that had written.

89 agreed, and 14 were refused. In one, `corr`, `covar_samp` and `regr_slope` differed in their last digits. The other three are below. No node was killed, and no input was trimmed.

## Sets that failed too early

`a JOIN b USING (k), unnest(ARRAY[12 / a.k])` failed on a row of `a` that has no partner, because a set was computed in the source that its arguments read. In a join, a set that can fail is now looked up,
as a subquery is, for just the values that joined rows have. That costs an inner view, so sets that cannot fail stay where they were.

A `CASE` also did not guard a series in a subquery, because `plan_may_fail` looked only at its arguments.
