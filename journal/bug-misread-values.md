# More of Debezium's values were misread

**How it showed.** A tester of the connectors compared tables with PostgreSQL 15, through Debezium. Nothing was rejected.

| What the source has | What the table held | The cause | Now |
|---|---|---|---|
| A `TIMESTAMP(3)` of 9999-12-31, in events without a schema | A time in 1978 | Numbers were doubted only up to the year 5138 in milliseconds. | Rejected, up to the end of 9999 |
| A large array of UUIDs that an update leaves unchanged | Debezium's placeholder | That placeholder was not known. Nor was that of an array of `BYTEA`. | Rejected |
| A column `_deleted` that is true | No row | It was taken for the mark of a deletion. | Ignored: only `op` deletes |

**The test.** `test_a_table_equals_its_source_or_rejects_the_event` in [`test_misread_input.py`](../tests/test_misread_input.py).

**The cost.** Without a schema, true times between December 1961 and January 1978 are rejected, where it was 1966 to 1973. No format changes.

## What remains

For a large unchanged array of `SMALLINT`, `REAL`, `DOUBLE PRECISION`, `NUMERIC`, `BOOLEAN`, `TIMESTAMPTZ` or `INET`, Debezium has no placeholder, and sends null. The event is the same as that of an update which sets the column to NULL,
so keeping the old value, or rejecting the event, would be wrong for that one. The old value's size does not decide it either, since PostgreSQL moves even small values out of a wide row. Give the source `REPLICA IDENTITY FULL`.
[`test_known_issues_input.py`](../tests/test_known_issues_input.py) shows it, and is expected to fail.

Without a schema, a `TIMESTAMP(3)` after the year 9999 is still taken for microseconds: it is the same number as an ordinary time since 1978. Send schemas.
