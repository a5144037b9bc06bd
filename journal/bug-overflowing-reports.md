# A heartbeat with an absurd version made a coordinator panic

**Found by** the simulator's `fuzz`, at seed 110, once new fields had changed which bytes it alters.

**Cause.** A router's reported version had a margin added to it, which overflowed. Only a build with overflow checks panics, and only a damaged message has such a version.

**Fix.** That sum saturates, and so do the others over reported versions and sizes in the coordinator.

**Test.** `altered_messages_and_control_entries_cause_no_panic` in [`seeds.rs`](../crates/testing/simulator/tests/seeds.rs), which failed without it.

**Cost.** None.
