# More of Debezium's values were misread

**How it showed.** A tester of the connectors compared tables with PostgreSQL 15, through Debezium. Nothing was rejected.

| What the source has | What the table held | The cause | Now |
|---|---|---|---|
| A `TIMESTAMP(3)` of 9999-12-31, in events without a schema | A time in 1978 | Numbers were doubted only up to the year 5138 in milliseconds. | Rejected, up to the end of 9999 |
| A large array of UUIDs that an update leaves unchanged | Debezium's placeholder | That placeholder was not known. Nor was that of an array of `BYTEA`. | Rejected |
| A column `_deleted` that is true | No row | It was taken for the mark of a deletion. | Ignored: only `op` deletes |

**The test.** `test_a_table_equals_its_source_or_rejects_the_event` in [`test_misread_input.py`](../tests/ingest/test_misread_input.py).

**The cost.** Without a schema, true times between December 1961 and January 1978 are rejected, where it was 1966 to 1973. No format changes.

Unchanged arrays that have no placeholder, and times after the year 9999, have [a page of their own](bug-unclear-events.md).
