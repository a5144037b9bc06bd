# `RENAME COLUMN` filled NULLs from another field

**How it showed.** A tester (a model) followed only `mobile` of a source that also had `phone`. The source dropped `phone` and renamed `mobile` to it, and so did the table. Rows whose `mobile` was NULL got the dropped column's numbers.

**The cause.** It came with [the second readings' fix](bug-second-readings-undo-rows.md), by which a renaming reads the topic again. A message is read by a column's present name first, and the old ones had both.

**The fix.** An old message that has [different values under both names](../crates/front/connectors/src/changes/paths.rs) does not fill that column. After `SET` it is rejected unless its row has the present name's value already, and the option `fields` says which is meant.
Preferring the former name would be wrong for a producer that adds the new field and keeps the old one, as Avro's often do. A first try repeated no such message at all, which kept `SET` from working for those producers.

**What remains.** A message with both that is first applied after the renaming is read by the present name, as the manual says.

**The test.** `a_renamed_column_takes_nothing_from_an_old_field_of_its_new_name` in [`altered.rs`](../crates/front/connectors/src/settling/tests/altered.rs). It was seen to fail without the fix.
