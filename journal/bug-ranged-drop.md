# A view of a recent range is dropped without FORCE, though it could not be built again

**Still open.**

**How it shows.** A view keeps the last second of a stream whose retention is 2 s. It counts a record dated 2999, which is then trimmed. The same view can no longer be created, and yet
`DROP MATERIALIZED VIEW` drops it without asking for `FORCE`. The same mistake once [let such views be shared](bug-shared-ranges.md).

**The cause.** [The check](../crates/cluster/control/src/replacing.rs) takes a range that lies within the retention to need no trimmed record. A build is stricter: it is refused if any trimmed record may still be in the range.

**What was tried.** No fix has been tried. Asking for `FORCE` for every view of a trimmed stream would close it, at the cost of asking needlessly for most views of a range.

**The test.** [`test_known_issues_rewriting.py`](../tests/test_known_issues_rewriting.py), which is expected to fail.
