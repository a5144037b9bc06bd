# Starting 22415ca5 on upgraded data destroyed its checkpoints

**Found by** an independent tester (a model), before any release had the fault.

**How it showed.** The old program was started once after the upgrade, as a stale service would be. It discarded the newer checkpoints as "beyond repair". Tables and views with trimmed input then gave `55000` for good.

**Cause.** 22415ca5 cannot read a pack with two parity objects, and nothing told it to stop. A leader took its oldest version of the messages to be active already, so it never logged it.

**Fix.** A leader's first decision logs that version, and snapshots carry it. 22415ca5 then ends with an error before it decides anything.

**Failed attempt.** Logging the leader's rules stopped the old program too, but only until that entry had been trimmed.

**Test.** [`decider_tests.rs`](../crates/cluster/coordinator/src/decider_tests.rs) checks what is logged.

**Cost.** One more change in a new leader's first decision.

## It came back on a restored log

**Found by** another independent tester (a model). A restore sets the logged version of the messages to zero, so 22415ca5 ran if it was the first to start on a restored backup. All 2,000 rows of two tables were lost.

The fix above guarded stored data with the number of the *messages*. Stored data had changed its form, so it is the stored format that must rise, and it is now 27. Every control entry starts with that number,
so there is no way of making a log that forgets it. Format 26 is read as it is, and needs no `skewproof upgrade`. [`stored_format.rs`](../crates/cluster/control/tests/stored_format.rs) checks both directions.

Keeping the version of the messages through a restore was the smaller change. It would have had to be remembered again for each new way of making a log.
