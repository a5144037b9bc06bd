# Events that could mean two things were taken to mean one

**How it showed.** Testers of the connectors compared tables with PostgreSQL, through Debezium. These differences were listed as limits, but each is a wrong answer with nothing in the rejects.

**The cause.** The same message is sent for two states of the source. **The fix** is to reject it by name where the two would leave different rows, unless [the topic's other messages](../crates/front/connectors/src/changes/habits.rs) show which is meant.

| What the source has | What the table held | Now |
|---|---|---|
| A large array that an update leaves unchanged, of a type for which Debezium has no placeholder | NULL | An update that has no `before` is [rejected](../crates/front/connectors/src/unchanged.rs) if it has null where its row holds an array. |
| An array of several dimensions | An array of nulls | Rejected |
| -26588.24, whose base 64 is `"1234"`, without a schema, in a `NUMERIC` column | 1234 | Rejected, unless the column's last clear string was in digits |
| 1234, written in digits, without a schema, in a `DECIMAL(10, 0)` column | -2658824 | Read as digits, if the column's last clear string was |
| A JSON document or a decimal, in a flattened event without a schema | A JSON string, or another number | Read as in any event of Debezium's, if `__deleted` or `__op` marks it as one. A decimal that could be digits is rejected until the column has had a clear one. |
| The plain key `"a"`, with its quotes | The key `a` | Rejected, if at least as many keys have been plain as in quotes |

**The tests.** [`test_misread_input.py`](../tests/test_misread_input.py).

**The cost.** Some sound events are rejected: an array of nothing but NULLs, and, without `REPLICA IDENTITY FULL`, an update that sets an array to NULL and the row's later updates that leave it so.
Without a schema, the same holds for a JSON document that is an array, and for a number in digits that could be base 64, until a copier that has just started has met a clear value of that column.
A fetch with an update whose null may be an array waits for the one before it, and reads its rows. No format changes.

## What remains

For each of these, another source gives the very same topic, and is far more common. Rejecting the event would reject that source's ordinary rows. [`test_known_issues_input.py`](../tests/test_known_issues_input.py) shows each, and is expected to fail.

| What the source has | Its topic is the same as for | What to do |
|---|---|---|
| A `TRUNCATE`, with Debezium's default settings | No truncation. An insertion of a key that has a row is no sign of one, since Debezium repeats events. | Set `skipped.operations=none`, and [it is rejected by name](bug-captured-truncation.md). |
| A `NUMERIC` that is NaN or infinite | NULL | Keep such values out of the source. |
| A `TIMESTAMP(3)` after the year 9999, without a schema | A time since 1978, in microseconds | Send schemas. |
| A large unchanged array, in a flattened event | An update to NULL. The event does not say whether the source sends whole rows, so there would be no remedy for the reject. | Give the source `REPLICA IDENTITY FULL`. |
| A large unchanged array, in a row whose key is updated | A deletion, and the insertion of another row with NULL | The same |
| A `DECIMAL` in digits that could be base 64, before any clear one | Debezium's default, which is base 64 | Send schemas. |
| A document or a decimal, in a flattened event that has neither a schema nor a mark | A plain row with a string | Send schemas. |
| A plain key in quotes, before as many without them | Keys in JSON | Write keys as JSON. |
