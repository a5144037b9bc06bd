# A skipped record stayed in other parts of its view

**How it showed.** An independent tester (a model) found that under `on_error = 'skip'`, `NOT EXISTS` listed a record whose key fails. A subquery gave it a count of 0, a `ROLLUP`'s total counted it, and a window gave it the others' sum.

**The cause.** These rules read their input twice, and only one copy computed what fails.

**The fix.** [The other copies compute it too](../crates/language/sql/src/lower/failing.rs), under the same guards. A lookup does so on its answers' keys, so what it keeps of streams is unchanged.

**The test.** [`test_skipped_records.py`](../tests/views/test_skipped_records.py).

**The cost.** A grouping set keeps one more count for each key that it lacks and that can fail. Beside a window whose argument can fail, each row also keeps that argument's columns. `skewproof.errors` lists such a record once more.

**What remains.** A window with an order still sees a record that fails only in another window of its `SELECT`.
