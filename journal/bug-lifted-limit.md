# A view was suspended for a limit that had been lifted

**How it showed.** A view could be suspended just after `ALTER` had raised or lifted its `memory_limit`, and then needed a second `RESUME`.

**The cause.** A definition does not invalidate a decision that the coordinator has yet to log. So a suspension that was decided under the old limit could come after the `ALTER`.

**The fix.** `change_lag` ignores such a suspension unless the view still has the limit that its reason names. If the view is over its new limit too, the coordinator decides again.
The limit is read from the reason, because a new field would change the stored format. The reason has new words, so that entries which are already in a log are replayed as they were first applied.

**The test.** [`changed_limit.rs`](../crates/cluster/control/tests/changed_limit.rs) logs the two in that order. `tests/views/test_inner_views.py` no longer repeats its `RESUME`.

**The cost.** None. The reason says "but its memory_limit is", where it said "and".
