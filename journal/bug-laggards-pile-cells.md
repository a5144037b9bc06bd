# A worker that had been briefly slow got no cells, though they fitted nowhere else

**Found by** a tester (a model). Three workers were three quarters full with both copies of a view. One was slow for a few seconds, and another was then restarted. The view stayed suspended for 45 s.

**Cause.** A worker that is left behind gets none of that view's cells for 30 s, unless it is the only one. So all three cells went to one worker, and overfilled it.

**Fix.** It is [barred](../crates/cluster/coordinator/src/building/placement.rs) from first copies only while the others have room for them. It still gets no second ones.

**Test.** `a_laggard_gets_first_copies_if_they_fit_nowhere_else_but_no_second_ones` in [`decider_full_tests.rs`](../crates/cluster/coordinator/src/decider_full_tests.rs), which was seen to fail without the fix.
The tester's script no longer shows it even without the fix, because [a stopped worker's cells now wait for it](bug-restart-rebuilds-views.md). It takes a worker that stays away.
