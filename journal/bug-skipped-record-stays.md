# A skipped record stayed in other parts of its view

**How it showed.** An independent tester (a model) found that under `on_error = 'skip'`, `NOT EXISTS` listed a record whose key fails. A subquery gave it a count of 0, a `ROLLUP`'s total counted it, and a window gave it the others' sum.

**The cause.** These rules read their input twice, and only one copy computed what fails.

**The fix.** [The other copies compute it too](../crates/language/sql/src/lower/failing.rs), under the same guards. A lookup does so on its answers' keys, so what it keeps of streams is unchanged.

**The test.** [`test_skipped_records.py`](../tests/views/test_skipped_records.py).

**The cost.** A grouping set keeps one more count for each key that it lacks and that can fail. Beside a window whose argument can fail, each row also keeps that argument's columns. `skewproof.errors` lists such a record once more.

## Inequalities, full joins and other windows

Other testers (models) then found three more ways. A side of an inequality is computed for each pair, so only the pair was left out, and the record passed for one without a partner.
A full join's second copy of its left side computed no outputs, so a failing record still hid its good partner. And a window counted records that failed in the select list or in another window.

| Way | Option | Verdict |
|---|---|---|
| Inequality | Compute the record's side on every record, as for a join key. | Rejected on paper. `ON l.metric = e.metric AND e.value::numeric > l.max` would newly fail, under the default setting, for texts of metrics that have no limit. PostgreSQL answers that. |
| Inequality | Compute it on the records for which the other conditions find a partner. | Chosen. It costs one more `EXISTS` for each such subquery, by the keys of those conditions. |
| Full join | Give the second copy a filter that computes the outputs. | Rejected on paper. A filter on one stream runs before the side's own joins, so it fails on records that those drop. |
| Full join | Group the second copy by what the join compares, and by whether each fallible output is NULL. | Chosen. It costs an inner view, only where an output can fail. |
| Windows | Each window also computes what can fail in its `SELECT`. | Chosen. It costs a count for each group, or a boolean for each row. |

These plans differ from those that fed8c1fc stored. So [refinements](../crates/language/sql/src/refinements.rs) now have an order, and a replacement that cannot inherit is tried as each earlier release would have compiled it.

An expression under a condition on both rows, or over the result of a window or an outer join, belongs to no single record. Only that pair or row is left out, as [the manual](../docs/using/errors.md) says.

A tester (a model) then compared 349 such views with PostgreSQL, and found three kinds that the first version missed: an expression that a subquery's select list hid from a window with no order,
one in a branch of a `UNION ALL` on the left of a full join, and the first item of an `IN` list. Later items are computed only if the earlier ones do not match, so they belong to the pair.
