# A deleted row stayed, because Debezium made up its version

**How it showed.** A table's version column was one of its source's own, and the source had the default replica identity. A row was deleted there, and stayed here, with nothing in the rejects.

**The cause.** Debezium then fills a deleted row's other columns with zeros, or with their defaults. The deletion's version is lower than its row's, so it loses.
[The first fix](bug-misread-changes.md) rejected a deletion that had only zeros beside its key. It missed defaults and flattened events, and rejected sound deletions of rows that really were all zero.

**The fix.** No event says which kind it is, but its row does. The copier [looks up the version](../crates/front/connectors/src/checks.rs) of each row that such a deletion names, and rejects the deletion, with the remedy, only if it would lose.
Deleting the row whatever its version was considered, and would be wrong: when Debezium repeats events, an old deletion would remove a newer row for good.

**The tests.** The case `default` and `test_only_a_captured_deletion_that_would_leave_its_row_is_rejected`, in [`test_misread_input.py`](../tests/ingest/test_misread_input.py).

**The cost.** A fetch that has such a deletion waits until the one before it is visible, and reads one row for each. It waits while the table cannot be read. A deletion that Debezium repeats after its row has been written again
is listed in the rejects, though nothing is wrong. Tables with no version column are not affected. No format changes.
