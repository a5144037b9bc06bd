# Values that came with a schema were changed or rejected

Found by an independent tester (a model).

**How it showed.** Wrapped NaN became NULL, and a float of 2^36 another number. The wrong version of a referenced schema was used. A stream ignored the schema of Debezium's events. Registered keys kept their envelope or prefix, and binary keys stalled the copier. Schemas with Confluent's options or with more of `google/type` were refused.

**Cause.** Wrappers went through serde, floats had their shortest digits, references were walked from the end, and only a row's fields were listed. The copier waited for a schema 0, and knew only four of Google's files.

**Fix.** Wrappers are written as floats, and whole floats below 2^64 with all their digits. References are walked in Confluent's order. An event's fields are listed too, keys are unwrapped, and the missing files are known.

Unwrapping keys first took some of Java's binary longs for JSON after a prefix, so that a tombstone deleted another row, as a second tester (a model) found. Such a key of eight bytes now needs `message_key = 'json'`.

**Test.** `registered/tests.rs`, `changes/tests.rs`, `test_registered_schemas.py` and `test_drawn_values.py`. None of them covers the stall. The tester's scripts pass on real processes, including the one for binary keys, which first gave no verdict.

**Cost.** None is known.
