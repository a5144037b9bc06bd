# The SQL of alerts

A customer's on-call team wrote 13 views, and one was accepted. Now all are. The tests are in [`test_alert_queries.py`](../tests/sql/test_alert_queries.py).
With [one binder](one-binder.md), scalar and JSON functions needed nothing for views. Four things did.

## Order

`lag`, frames and `ASOF JOIN` can be written as joins by inequality, but then state or work grows with the square of a partition. So they share one operator.

An *ordered view* packs each row into a key that sorts as the window does, as a ranked view does. Cells store and checkpoint these keys like any others, so there is no new kind of saved state.
The router that derives the view's changes [keeps each partition in a tree](../crates/engine/derive/src/ordered_group.rs), with each row's copies at the earlier and the later version.
Each call has a [reach](../crates/engine/derive/src/reach.rs): how far it looks, in rows or in values. The rows that can see a change are computed at both versions
by the code that reads use, and the difference is the view's change. So no window function has incremental rules of its own to get wrong.

`ASOF JOIN` is a window over the union of both sides, in which a left row takes the last right row before it.

Known costs:

- One router orders a partition, and holds a second copy of its rows. With a key, a time and a value, 400,000 rows took 133 bytes each in cells and 83 in the router, as `skewproof.views` counts them.
  One key had 30% of those rows, and the busiest of four workers received 1.05 times the mean.
- A running total reads its whole partition in each version that changes it. A tree of partial sums would mend that.
- A left row of an `ASOF JOIN` walks back to its match. An index of the right rows would mend that.

## The clock

The engine has one use of the clock, the recent range. Any other comparison with `now()` is [lowered to one](../crates/language/sql/src/lower/clock.rs):
an inner view holds the distinct times, another holds those that are still recent, and the comparison looks its time up there. The engine did not change.
The price is three inner views. A range with a time of entry would be cheaper.

## Sets of values

A function that returns a set of one relation's values is applied where a record is read, as a branch of a union is, and so needs no state.

## Lists and exact percentiles

`string_agg`, `array_agg`, `percentile_cont` and `DISTINCT` sums keep a count of each value, as `percentile_disc` did, and differ only in how they finish.
`regr_*`, `corr` and `covar_*` are formulas over exact sums, so rows can leave without drift.
