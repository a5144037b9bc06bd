# A table with another key than its source's kept old rows, and deleted a wrong one

**How it showed.** A tester who acted as a user keyed a table by a unique column, and not by the source's primary key. An update of that column left the old row beside the new one.
A deletion removed the row whose key was 0, and left its own. Nothing was rejected.

**The cause.** Debezium turns an update into a deletion and an insertion only if the message's key changes. And unless the source has `REPLICA IDENTITY FULL`, it [makes up](bug-made-up-version.md) a deleted row's other columns.

**The fix.** [These events are rejected](../crates/front/connectors/src/changes/keys.rs), with the remedy. A message is one record, so an update cannot also delete.

- An update whose `before` has another value of the table's key than its `after`.
- A deletion that takes a column of the table's key from outside the message's key, if it finds no row, or if all such columns are zeros and could name another row. It is trusted if the last update came with its old row.

**The test.** `test_a_table_with_another_key_than_its_source_follows_it_or_rejects_the_event` in [`test_misread_input.py`](../tests/ingest/test_misread_input.py).

**The cost.** Until a copier has met an update with its old row, a fetch with such a deletion waits for the one before it and reads its rows. A repeated deletion is then rejected, and so is a true one in which all those columns are zeros. No format changes.

**What the first fix broke.** It took one zero for a sign. A tester of the fix found that the rows of tenant 0, in a key of a tenant and a code, could then not be deleted, even with `REPLICA IDENTITY FULL`.
Debezium makes up all the columns or none, so all must be zeros now. The test is `test_a_deletion_with_one_zero_in_its_key_is_applied`.

## What this fix left

An update without `before` does not say what the table's key was, so one that changes it still leaves the old row. Rejecting every such update would stop the many tables whose key never changes,
and rejecting those that find no row would lose the rows of a compacted topic. Both this and the next were [settled later](declared-spellings.md).
A made-up key that has a column's default, and not only zeros, also still deletes the row that has that very key, as another test there shows. Give the table its source's primary key.
