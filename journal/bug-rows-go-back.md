# Rows went back while Debezium repeated itself

**How it showed.** A tester (a model) restarted Debezium, which sends again all since its last saved offset. Rows went back to older states, and deleted ones returned, until the repeats had been copied.

**The cause.** A partition's last message always won, because [neither an LSN nor a time follows the order of commits](bug-lsn-order.md).

**The fix.** Each of those misleads for a reason of its own: an LSN for a late commit or a restored source, and a time for a clock that is set back. A change is now [passed over](../crates/front/connectors/src/origins/sharing.rs) if both are lower than those of its key's last change, which the key's origin already had.
A snapshot's row is never compared. Equal times count as later, since an insertion that waited for its key's deletion has the lower LSN, and can commit in the same millisecond.

MySQL's events have a file and a position, and SQL Server's have `commit_lsn`. Those [stand in for the LSN](../crates/front/connectors/src/precedence.rs), in a column of the origins that such tables left empty. Places in the logs of two MySQL servers are not compared.

**What remains.** A row can still go back among its states of one millisecond, or of one second where MySQL's times are no finer. Letting equal times count as a repeat would lose a change for good if Debezium moved to another replica in that second, since a replica has its own positions and its primary's `server_id`.
Other sources' events are not compared, and flattened rows need those fields and `op` in `add.fields`.

**The tests.** The two named `no_row_goes_back_while_debezium_repeats_…` in [`proofs.rs`](../crates/front/connectors/src/settling/tests/proofs.rs). Both were seen to fail without their fixes. The events of MySQL and SQL Server are written by hand, and neither database was run.

**The cost.** If a source is restored to an earlier LSN while its clock is behind by more than the restore took, its changes of the keys that it wrote last are passed over until either has caught up.
