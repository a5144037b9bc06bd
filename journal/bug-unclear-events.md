# Events that could mean two things were taken to mean one

**How it showed.** Testers of the connectors compared tables with PostgreSQL, through Debezium. These differences were listed as limits, but each is a wrong answer with nothing in the rejects.

**The cause.** The same message is sent for two states of the source. **The fix** is to reject it by name where the two would leave different rows, unless the topic's other messages show which is meant.

| What the source has | What the table held | Now |
|---|---|---|
| A large array that an update leaves unchanged, of a type for which Debezium has no placeholder | NULL | An update that has no `before` is [rejected](../crates/front/connectors/src/checks.rs) if it has null where its row holds an array, and the schema or the column's earlier arrays show such a type. |
| An array of several dimensions | An array of nulls | Rejected |
| -26588.24, whose base 64 is `"1234"`, without a schema, in a `NUMERIC` column | 1234 | Rejected, if the column's last clear string was in base 64 |
| 1234, written in digits, without a schema, in a `DECIMAL(10, 0)` column | -2658824 | Read as digits, if the column's last clear string was |
| A JSON document or a decimal, in a flattened event without a schema | A JSON string, or another number | Read as in any event of Debezium's, if `__deleted` or `__op` marks it as one. A decimal that could be digits is read so until the column has had a clear one. |
| The plain key `"a"`, with its quotes | The key `a` | Rejected, if at least as many keys have been plain as in quotes |

**The tests.** [`test_misread_input.py`](../tests/ingest/test_misread_input.py).

**The cost.** Some sound events are rejected: an array of nothing but NULLs, and, without `REPLICA IDENTITY FULL`, an update that sets an array of a type without a placeholder to NULL and the row's later updates that leave it so.
A fetch with an update whose null may be such an array waits for the one before it, and reads its rows. No format changes.

## What the first fix broke

A tester of the fix ran ordinary topics through it and through the release before, and found three that only the release followed. The fix was narrowed for each, and the last four rows below are the price.

- An array of texts, integers or UUIDs that was set to NULL froze its row, though Debezium has placeholders for those. So did a JSON document that was an array, after a restart.
- Without a schema, every null in a `JSONB` column made its fetch read the rows, and a busy table went over 2 s stale. A null is now doubted only once the column has held an array of something other than strings and integers.
- With `decimal.handling.mode=string`, a column of years or of serial numbers was rejected whole, since it never has a clear string. Base 64 has one almost at once, so digits are presumed until then.

The tests are `test_a_sound_event_is_not_rejected` and `test_a_null_is_not_doubted_in_a_column_that_has_shown_no_array`.

## What this fix left

For each of these, another source gives the very same topic, and is far more common. Rejecting the event would reject that source's ordinary rows. All but the first two were [settled later by declarations](declared-spellings.md), which replaced the learning above.

| What the source has | Its topic is the same as for | What to do |
|---|---|---|
| A `TRUNCATE`, with Debezium's default settings | No truncation. An insertion of a key that has a row is no sign of one, since Debezium repeats events. | Set `skipped.operations=none`, and [it is rejected by name](bug-captured-truncation.md). |
| A `NUMERIC` that is NaN or infinite | NULL | Keep such values out of the source. |
| A `TIMESTAMP(3)` after the year 9999, without a schema | A time since 1978, in microseconds | Send schemas. |
| A large unchanged array, in a flattened event | An update to NULL. The event does not say whether the source sends whole rows, so there would be no remedy for the reject. | Give the source `REPLICA IDENTITY FULL`. |
| A large unchanged array, in a row whose key is updated | A deletion, and the insertion of another row with NULL | The same |
| A `DECIMAL` in digits that could be base 64, before any clear one since the copier last started. A tester of the fix showed that serial numbers can be read rightly until a restart, and wrongly after it. | Debezium's default, which is base 64 | Send schemas. |
| A document or a decimal, in a flattened event that has neither a schema nor a mark | A plain row with a string | Send schemas. |
| A plain key in quotes, before as many without them | Keys in JSON | Write keys as JSON. |
| A large unchanged array without a schema, whose elements are sent as strings or integers, such as `SMALLINT[]` | An array of texts or of `INT` that is set to NULL | Give the source `REPLICA IDENTITY FULL`. |
| One with a schema, whose elements are sent as plain strings, such as `CHAR(n)[]` | An array of texts that is set to NULL | The same |
| One without a schema, before the copier has met an array in that column since it last started | A JSON document that is NULL | The same |
| A decimal in base 64 that could be digits, before any clear one, in a flattened event or in a column that has no scale | A number in digits | Send schemas. |
