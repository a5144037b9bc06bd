# A followed table stayed wrong after a truncation, a snapshot or a NaN

**Who found it.** A tester (a model), the first two cases with a real PostgreSQL and Debezium. None needs a fault. Each table stayed `live`, and differed from its source.

| The history | The cause | Now |
|---|---|---|
| One transaction truncates, loads the same keys again, and deletes one. That row stayed. | Origins outlive a truncation, so the insertion was counted as a second row under a deferrable key, and the deletion spared it. | A row from before the truncation is not counted. If the truncation comes later, in another partition, a spared row stops a table whose key is immediate. |
| A snapshot's row is rejected, the source is truncated, and `SET` applies that row. | Only changes with an LSN were compared with a truncation. The later check found the row, but `RESUME` had accepted that proof. | A retried change that its partition has before the truncation is passed over. Any other is found as in the next row. |
| A change is rejected, a snapshot lacks its row, and `SET` applies it. | Each snapshot was checked once. | An origin says which reading retried it. After an `ALTER`, such rows are checked against the truncation and the snapshot, with a proof of their own. |
| An update is rejected just after a snapshot that lacks a row. | A message that could not be read had no time, so it was taken for a row of the snapshot, which calls off the check. | It keeps its time, and whether it is a snapshot's. |
| One transaction truncates twice. | Only a later millisecond replaced the first. | A higher LSN does too. |
| Only a second reading meets a NaN, as in an added column. | Old messages gave no proof. | They do, if they are their keys' last. |

Not counting at all under `primary_key = 'immediate'` would have mended the first case in every partition. But a table whose declaration is false would then lose rows, where now it keeps them.

**What remains.** Under a deferrable key, the first case is still wrong if its truncation comes last. Under the source's own versions, a NaN that only a second reading meets stops nothing, since nothing says that it is its key's last change.

**The cost.** An altered table that has met a truncation or a snapshot scans its origins once more whenever its copier starts.

**The tests.** The last six in [`proofs.rs`](../crates/front/connectors/src/settling/tests/proofs.rs), and `test_a_table_stops_if_a_set_applies_a_rejected_row_that_a_snapshot_has_left_out` in [`test_wrong_tables.py`](../tests/topics/test_wrong_tables.py). Each was seen to fail without its fix.
