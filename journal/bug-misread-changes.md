# Some of Debezium's events are misread

**How it showed.** Tables followed PostgreSQL 15 through Debezium with its default settings, with and without schemas. These differed from their sources, and nothing was rejected.

| What the source does | What the table holds | The cause |
|---|---|---|
| It deletes a row, and the table's version column is one of the source's `NOT NULL` columns. | The row, for ever | Under the default replica identity, `before` has 0 in that column, so the deletion is older than the row. |
| It has a `TIMESTAMP(0)` to `TIMESTAMP(3)`, and the events have no schema. | A time in January 1970 | Debezium writes milliseconds, and [microseconds are assumed](../crates/front/connectors/src/changes/values.rs). |
| It updates a row that has a large array or `BYTEA`, which stays as it was. | Debezium's placeholder | [Only the placeholder of a text is known](../crates/front/connectors/src/changes/mod.rs). |
| It holds the JSON document `null`. | NULL | The document is passed on as a field of NDJSON, where `null` is NULL. |

Two more differences came with and without schemas, and seem to arise before the topic: a NULL in a column that has a default became that default, and a `NUMERIC`'s NaN became NULL.

**The fix.** Each of the four is rejected, with the remedy where there is one. Without a schema, nothing but its size tells a time's unit.

**The test.** `test_a_table_equals_its_source_or_rejects_the_event` in [`test_misread_input.py`](../tests/ingest/test_misread_input.py).

A unit test had expected 1500 to be read as microseconds. It now expects that of a present-day time, and a rejection of 1500.

**Checked again.** A deletion that carried the whole row was now rejected for a `null` document or an unclear time in any column, so its row stayed. Only its key and its version are read now
(`test_a_deletion_is_not_rejected_for_a_value_that_it_does_not_need`). The placeholder of an `hstore` is also known when it comes as a string of JSON. These events were written by hand, not by Debezium.

**The cost.** Without a schema, true times between 1966 and 1973 are rejected. So is a row that holds the document `null`.

The rule for deletions [has since been replaced](bug-made-up-version.md).
