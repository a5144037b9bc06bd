# In Avro and Protobuf, Debezium's stand-ins overwrote good values

**How it showed.** A tester (a model) sent the same events in JSON with schemas and in Avro. JSON's were rejected. In Avro, an update of another column replaced a large `BYTEA` with Debezium's placeholder, NULL became its column's default, and a plain integer filled a `DATE`.
In Protobuf every NULL became 0. And one message with an unknown schema had valid messages of a new schema rejected for the next minute.

**The cause.** Avro was turned into JSON without its schema, so every check that needs one was skipped, and values were guessed by their looks. The placeholder was missed since transcoding escapes its first character.
The wait for a new schema was rationed for the whole topic.

**The fix.** An Avro schema with Connect's attributes, or that of an event, is [described](../crates/front/connectors/src/registered/described.rs) as a schema of Connect's, once, and goes beside each value. One reader then has the same doubts about both encodings.
A zero in an event in Protobuf is rejected if no field of its row can be NULL. Up to eight schemas' numbers a minute each get their own wait.

A binary key such as 123456789 starts as a registry's does, so it cost a wait of 3 s in every minute, and a table was 2.5 s stale on an idle cluster. [One wait in vain](../crates/front/connectors/src/registered/waits.rs) now ends those until the registry has some key's schema, and a table that ignores its keys has none.

Wrapping each value in Connect's envelope would have needed no new path, but adds some kilobytes to every message, and the rejects would quote the schema in place of the row.

**The tests.** [`test_registered_events.py`](../tests/topics/test_registered_events.py). Its schemas are written by hand after Confluent's converters, which were not run.

**An infinite time** became the words `beyond the calendar`. A stream's `TEXT` took them, and a table rejected a real text that had them. One of their letters is now escaped, and a stream's record that has that is checked as a table's is. Both cases in that test file were seen to fail before.

**The cost.** A table in Avro now needs `defaults = 'exact'` where one in JSON does. Stray messages can hold a topic up for 24 s in a minute, where it was 3 s.
