# `history_from` was too early after a pause in the versions

**Who found it.** A tester (a model), in a record of clients' traffic.

**How it showed.** Views with `history = 'retained'` were created while a router was cut off. They lacked 53 and 66 records that had been sent after their `history_from`.

**The cause.** How much input is kept was measured on the clock of decisions, and subtracted from the time of the last version. The two part while no version is cut.

**The fix.** It is subtracted from the time that a version would have now. No decision depends on that value, so stored logs have the effects that they had.

**The test.** `a_views_history_begins_no_earlier_for_a_pause_in_the_versions`, in [`holding_tests.rs`](../crates/cluster/control/src/holding_tests.rs). It was seen to fail without the fix.
