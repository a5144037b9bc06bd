# Starting 22415ca5 on upgraded data destroyed its checkpoints

**Found by** an independent tester (a model), before any release had the fault.

**How it showed.** The old program was started once after the upgrade, as a stale service would be. It discarded the newer checkpoints as "beyond repair". Tables and views with trimmed input then gave `55000` for good.

**Cause.** 22415ca5 cannot read a pack with two parity objects, and nothing told it to stop. A leader took its oldest version of the messages to be active already, so it never logged it.

**Fix.** A leader's first decision logs that version, and snapshots carry it. 22415ca5 then ends with an error before it decides anything.

**Failed attempt.** Logging the leader's rules stopped the old program too, but only until that entry had been trimmed.

**Test.** [`decider_tests.rs`](../crates/cluster/coordinator/src/decider_tests.rs) checks what is logged.

**Cost.** One more change in a new leader's first decision.
