# Guards that knew Debezium's fields by only one name

A tester (a model) found these, some with a real Debezium that flattens its events.

| How it showed | The cause | The fix |
|---|---|---|
| After `RENAME COLUMN __lsn TO x`, later changes were dropped. A renamed `__ts_ms` gave times in 1970. | Such a column is read by its present name. | The renaming is refused, and so is a version column whose path leads to such a field. |
| A key's update lost its row if the insertion was rejected, for MySQL and for flattened rows. | Halves were paired only by a whole event's `source.lsn`. | They are paired by any source's place in its log, flattened or not. |
| Flattened rows escaped the guards against arrays of several dimensions. | PostgreSQL was known only by `connector`, which the advised flattening leaves out. | A numeric `__lsn` shows it too. |
| Rows were deleted when the source's own column `_deleted` was true. | That name was heeded beside Debezium's marks. | It no longer is. |

**The tests.** [`flattened.rs`](../crates/front/connectors/src/settling/tests/flattened.rs), and the renaming in [`test_wrong_tables.py`](../tests/topics/test_wrong_tables.py). The places of SQL Server and Oracle are from their connectors' fields, and were not run.

**The cost.** A stored table whose version column has such a path is no longer fed, and `skewproof.streams` says why.
