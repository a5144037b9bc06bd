# The documents misled about a source's `TRUNCATE`

**How it showed.** A tester of the connectors truncated a table in PostgreSQL. The table that followed it kept every row, with nothing in the rejects, though the documents said that a truncation is rejected.

**The cause.** By default Debezium sends no event for it, so no reader of the topic can know. And where it does send one, the reject said to run `TRUNCATE` here, which also removes the rows that the source has inserted since.

**The fix.** [The documents](../docs/using/change-capture.md) say to set `skipped.operations=none`. They and the reject give a remedy that loses nothing.
A truncation is still not applied: its event is in one partition, and has no place in the order of the others.

**The test.** `a_change_event_puts_its_after_or_deletes_its_before`, in [`changes/tests.rs`](../crates/front/connectors/src/changes/tests.rs), checks the remedy.

**The cost.** None.
