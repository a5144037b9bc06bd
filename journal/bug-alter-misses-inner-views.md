# ALTER does not reach inner views

**How it showed.** A view with a `LEFT JOIN` was suspended for its `memory_limit`. After the limit was lifted, `RESUME` still failed, naming an
inner view that the user had never defined. `ALTER ... SET (replicas = 2)` doubled only the outermost view's cells, so the loss of a worker
would still stop it.

**The cause.** Inner views copied their view's options when they were created, and were separate views from then on. They hold most of the state of
an outer join, a subquery or a ranking.

**The fix.** [`ALTER ... SET`](../crates/language/sql/src/catalog/alter.rs) applies each setting to the view's inner views too, except `on_error = 'skip'`: as after
`CREATE`, they pass their errors on. `RESUME` resumes those that are suspended or have failed, and needs the right to change each. Two relatives were fixed with it:

- `CREATE OR REPLACE ... WITH (...)` keeps the inner views, and left them their old options. They now get the new ones when the new view takes over.
- An `ALTER` of a view was forgotten if a view that it reads was being replaced at the time, since its successor had copied the options earlier.

**The tests.** [`tests/views/test_inner_views.py`](../tests/views/test_inner_views.py), and [`inner_options.rs`](../crates/language/sql/tests/sql/inner_options.rs), which compares
the options with those that `CREATE` gives.

**The cost.** None in speed. `replicas = 2` now takes the memory that it does at `CREATE`, and a `memory_limit` set later can suspend an inner view. No encoding changes,
but an older control log that has such an `ALTER` means something else to this build.
