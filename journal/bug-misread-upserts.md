# Rare forms of upserts were misread

**How it showed.** A tester of the connectors wrote messages by hand. Nothing was rejected.

| The message | What happened | Now |
|---|---|---|
| A tombstone whose key is the `DECIMAL` `"1234"`, for a table with no `format` | The key was read as Debezium's base 64, so another row was deleted. | It is read as the topic's values are. If the copier has met none since it started, or both kinds, a key that has both readings is rejected. |
| Fields `V` and `v`, for a column `v` | The first in the order of bytes won. | The exact name wins. Two inexact ones are rejected. |
| A row of just `schema` and `payload`, for a table that has those columns | It was taken for Kafka Connect's envelope, and could delete its row. | It is an envelope if its `schema` is that of a struct. With a null `schema`, it is rejected if its `payload` is null or looks like a row. |

The changes are in [`changes/mod.rs`](../crates/front/connectors/src/changes/mod.rs). A bare text key that is itself a JSON string is still read as JSON, which [the documents](../docs/using/change-capture.md) now say: the bytes are the same either way.

**The test.** `test_a_message_that_could_be_read_in_two_ways` in [`test_misread_input.py`](../tests/ingest/test_misread_input.py).

**The cost.** The unclear messages above are rejected. No format changes.
