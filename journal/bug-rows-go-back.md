# Rows went back while Debezium repeated itself

**How it showed.** A tester (a model) restarted Debezium, which sends again all since its last saved offset. Rows went back to older states, and deleted ones returned, until the repeats had been copied.

**The cause.** A partition's last message always won, because [neither an LSN nor a time follows the order of commits](bug-lsn-order.md).

**The fix.** Each of those misleads for a reason of its own: an LSN for a late commit or a restored source, and a time for a clock that is set back. A change is now [passed over](../crates/front/connectors/src/origins/sharing.rs) if both are lower than those of its key's last change, which the key's origin already had.
A snapshot's row is never compared. Equal times count as later, since an insertion that waited for its key's deletion has the lower LSN, and can commit in the same millisecond.

**What remains.** A row can still go back among its states of one millisecond. Other sources' events have no such pair, and flattened rows need `add.fields=op,source.ts_ms,lsn`.

**The test.** `no_row_goes_back_while_debezium_repeats_itself` in [`proofs.rs`](../crates/front/connectors/src/settling/tests/proofs.rs). It was seen to fail without the fix.

**The cost.** If a source is restored to an earlier LSN while its clock is behind by more than the restore took, its changes of the keys that it wrote last are passed over until either has caught up.
