# A second reading of a topic deleted, revived and overwrote rows

**How it showed.** Testers (models) altered tables that follow topics, with no fault.

| What they saw | The cause |
|---|---|
| `ADD COLUMN` or `SET` deleted live rows of a table with a version column. | Every old deletion was applied again. Once the table had forgotten one, the key could start again at a lower version. |
| With an LSN as the version, `ADD COLUMN` revived rows that SQL deleted, and undid an `UPDATE`. | A repeated change got a new and higher version, and was not compared with its row. |
| `ADD COLUMN` applied a change that had been rejected long ago, over a later `UPDATE`. | Every reading applied whatever followed a key's origin. |
| `ADD COLUMN` overwrote a row that SQL inserted after a `SET`. | Each origin said whether the `SET` had reached it, and one that found no row was never updated. |
| After `SET`, keys had older versions than the topic. | Only a key's last rejected message was remembered. |
| An added column stayed NULL after an earlier `DROP`, or a `DROP` and a `RENAME`. | The dropped value broke the tie against the filled row. Or a name with two meanings stopped all filling. |
| After the source renamed or dropped a column, doing the same here mended nothing. | Neither started a reading. |

All but the last came from one habit: an old message was saved again as it stood, and special cases decided when that was unsafe.

**The fix.** An old message overwrites another writer's value only after `SET`. [The ledger](../crates/front/connectors/src/origins/ledger.rs) decides that in one place.

- Any other reading [copies the row](../crates/front/connectors/src/filling.rs) and replaces only its NULLs. The copy keeps the version and the dropped values, so it wins its tie and loses to any statement.
- Whether `SET` has reached a message follows from the offsets of the readings since, and not from its origin.
- Rejected changes are tried again after any `ALTER` if the duplicate filter knows no other producer of the table. That is checked again once the keys are held. Otherwise the rejects name `SET`, which then reads again even if no option changes.
- Under a source's own versions, [each rejected message has a mark](../crates/front/connectors/src/origins/versioned.rs), and nothing else is ever applied again.

| Option | Outcome |
|---|---|
| Load the table afresh at each `ALTER` | Rejected. It loses what SQL wrote, and the rows whose messages the topic has dropped. |
| Hold the keys of a table with an LSN | It cannot work. Its records and its claims are in different input partitions. |
| Let a filling record win every tie | Rejected. It changes which record wins, and so how stored logs replay. |
| Keep a hash of each row in its origin | It would tell for each row whether SQL has changed it, but changes the origins' stored columns. |
| Keep only the first rejected message of each key | Not enough. Gateways share such a table's partitions, and each would overwrite the other's. |
| Have every `SET` read again | Rejected. A script that is run twice would overwrite SQL's writes. |

**What remains.** Under a source's own versions, a deletion cancels the key's earlier rejected changes even if one has a higher version. And if two lives of a key had the same version and values, an added column takes the greater of their two values.

**The tests.** [`altered.rs`](../crates/front/connectors/src/settling/tests/altered.rs) forces each case. [`model.rs`](../crates/front/connectors/src/settling/tests/model.rs) draws source changes, statements, every `ALTER`, compaction and late saves for all three kinds of table.
Both run the copier's real decisions, which [`settling.rs`](../crates/front/connectors/src/settling.rs) now keeps apart from its I/O. [`test_altered_tables.py`](../tests/topics/test_altered_tables.py) fills rows of every type on a real cluster.

**The cost.** `DROP COLUMN` and `RENAME COLUMN` now hold back new changes until the topic has been read again. A table with an LSN as its version can no longer change how a column is read, as other versioned tables never could.
Under a source's own versions, each rejected message takes about 300 bytes until it is applied.
