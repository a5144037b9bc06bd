# A skipped record stayed in other parts of its view

**How it showed.** An independent tester (a model) found that under `on_error = 'skip'`, `NOT EXISTS` listed a record whose key fails. A subquery gave it a count of 0, a `ROLLUP`'s total counted it, and a window gave it the others' sum.

**The cause.** These rules read their input twice, and only one copy computed what fails.

**The fix.** [The other copies compute it too](../crates/language/sql/src/lower/failing.rs), under the same guards. A lookup does so on its answers' keys, so what it keeps of streams is unchanged.

**The test.** [`test_skipped_records.py`](../tests/views/test_skipped_records.py).

**The cost.** A grouping set keeps one more count for each key that it lacks and that can fail. Beside a window whose argument can fail, each row also keeps that argument's columns. `skewproof.errors` lists such a record once more.

**What remains.** A window with an order still sees a record that fails only in another window of its `SELECT`, and any window sees one that fails only in the select list.
Another tester (a model) found that `NOT EXISTS`, `ALL`, a count and a `LEFT JOIN` still answer for a record whose side of an inequality fails. That side is computed for each combination, and the fix looks only at filters and join keys.
No fix has been tried. [`test_known_issues_meanings.py`](../tests/known_issues/test_known_issues_meanings.py) shows both kinds.
