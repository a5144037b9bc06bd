# A view of a recent range was dropped without FORCE, though it could not be built again

**How it showed.** A view kept the last second of a stream whose retention was 2 s. It counted a record dated 2999, which was then trimmed. The same view could no longer be created, and yet
`DROP MATERIALIZED VIEW` dropped it without asking for `FORCE`. The same mistake once [let such views be shared](bug-shared-ranges.md).

**The cause.** [The check](../crates/cluster/control/src/replacing.rs) took a range that lies within the retention to need no trimmed record. A build is stricter: it is refused if any trimmed record may still be in the range.
What it goes by is in the checkpoint store, and not in the control state.

**The fix.** If some of a view's records are no longer in the log, the gateway [asks a router](../crates/cluster/gateway/src/dropping.rs) before it logs the `DROP`. The router runs [the test that a build runs](../crates/cluster/router/src/origin.rs).
So a ranged view needs `FORCE` when a build would be refused for a trimmed record, and only then. That also covers an archive whose index is beyond repair. It does not read the archive's segments.

The leader uses the old check too, to [suspend a slow shared view early](../crates/cluster/coordinator/src/remedies/lag.rs). The mistake cannot reach it there: no view of a stream with a retention is shared, and a retention cannot be changed.

**The test.** [`test_dropping.py`](../tests/views/test_dropping.py) drops one ranged view of a trimmed stream without `FORCE`, and is refused another once a record from the future has been trimmed.

**The cost.** The format of messages is 17; nothing stored has changed. Such a `DROP` needs a router and the checkpoint store. Without them it fails with 57P03 after 30 to 40 s. `FORCE` needs neither.

A statement that is [delayed](bug-delayed-drop.md) on its way to the log is checked again.
