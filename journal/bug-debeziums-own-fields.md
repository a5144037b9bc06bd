# Guards that knew Debezium's fields by only one name

A tester (a model) found these, some with a real Debezium that flattens its events.

| How it showed | The cause | The fix |
|---|---|---|
| After `RENAME COLUMN __lsn TO x`, later changes were dropped. A renamed `__ts_ms` gave times in 1970. | Such a column is read by its present name. | The renaming is refused, and so is a version column whose path leads to such a field. |
| A key's update lost its row if the insertion was rejected, for MySQL and for flattened rows. | Halves were paired only by a whole event's `source.lsn`. | They are paired by any source's place in its log, flattened or not. |
| Flattened rows escaped the guards against arrays of several dimensions. | PostgreSQL was known only by `connector`, which the advised flattening leaves out. | A numeric `__lsn` shows it too. |
| Rows were deleted when the source's own column `_deleted` was true. | That name was heeded beside Debezium's marks. | It no longer is. |
| A flattened row with `__deleted` of `1` or `"True"` was put. | Only `true` was heeded. | Any spelling of a true boolean is. |
| Under `REPLICA IDENTITY USING INDEX`, every deletion took row 0. | Debezium makes up the key there, even in the message's key. | A deletion whose key is all zeros must match those of its row's other values that its schema shows to be real. At first any that was not zero counted. A tester (a model) showed that this kept row 0 of a healthy source, for which Debezium makes up defaults and `00:00:00Z`. |
| A flattened update of the key left the old row, if the source had no primary key. | A message without a key was not doubted. | Such an update must find its row. |
| With `add.fields=op` alone, an insertion just after another row's deletion was taken for half of a key's update, and its NULL array was rejected. | Two absent LSNs counted as equal. | They no longer do in flattened rows, whose halves have headers. Demanding an LSN of whole events too let a real update's unclear null through. |
| A `REAL` of 2³⁶ became another number in a wider column. | The schema's type `float` was ignored. | It is read as 32 bits. |

**The tests.** [`flattened.rs`](../crates/front/connectors/src/settling/tests/flattened.rs), and the renaming in [`test_wrong_tables.py`](../tests/topics/test_wrong_tables.py). The places of SQL Server and Oracle are from their connectors' fields, and were not run. The last row has no test.

**What remains.** Under `USING INDEX`, a deletion without a schema still takes row 0. And an update of the key shows only that its row is missing, as after a partial snapshot. So it proves nothing, and leaves the old row.
A new table must [declare](stopping-wrong-tables.md) that its source has no such identity, and the rejects report such an update if the topic has a snapshot and is not compacted.

**The cost.** A stored table whose version column has such a path is no longer fed, and `skewproof.streams` says why.
