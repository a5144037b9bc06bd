# TUMBLE and HOP are overlooked by renaming, replacing and sampling

**How it showed.**

- A plain view reads `TUMBLE(events, ...)`, and `events` is renamed. The reader fails, and then silently reads the next view that is called `events`.
- A view reads `TABLE(TUMBLE(TABLE v, ...)) w (t, x, y)`. A replacement of `v` that swaps two columns is accepted, and `x` becomes the other one.
- `TABLESAMPLE` after `TUMBLE(...)` is ignored.

**The cause.** [Renaming](../crates/language/sql/src/catalog/rename.rs) and [the check of a replacement](../crates/language/sql/src/catalog/meaning.rs) look at the query as it was written, and know only ordinary relations.
[The expansion](../crates/language/sql/src/time_windows.rs) drops the clauses that it does not name.

**The fix.** Renaming writes the windows out first, and the check of a replacement knows their aliases. The ignored clauses are refused.

**The test.** `test_a_window_of_time_follows_its_renamed_view`, `test_a_replacement_keeps_the_columns_of_a_window_of_time`, `test_a_window_of_time_does_not_ignore_a_sample` in [`test_windows_kept_reads_and_modes.py`](../tests/sql/test_windows_kept_reads_and_modes.py).

**The cost.** A plain view's text shows its windows written out once a view that it reads has been renamed.
