# A view that stayed a few seconds behind kept the whole log from being trimmed

**Found by** a developer (a model), from reading. It was not reproduced on real processes.

**Cause.** A checkpoint waits for every view in it, so one that lags by 3 s was left out until it had caught up. It is suspended only at 60 s. In between it was never saved, and input is trimmed only once every active view has been.

**Fix.** A view that lags is [saved all the same](../crates/cluster/coordinator/src/storage/latecomers.rs) once it has gone unsaved for ten times as long as it lags, and if that is under a minute. One that is stuck falls behind faster than that, and so is never waited for.

**Test.** `a_view_that_stays_a_little_behind_is_saved_now_and_then_but_one_that_is_stuck_delays_nothing` in [`decider_full_tests.rs`](../crates/cluster/coordinator/src/decider_full_tests.rs), which was seen to fail without the fix.

**Cost.** Other views' checkpoints wait for such a view for up to a tenth of the time. The log keeps two of its checkpoints' worth of input, which is twenty times its lag.
