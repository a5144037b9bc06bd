# Dropping a table with CASCADE removes the only record of a stream

**How it showed.** A view joins a table to a stream whose old records have been trimmed. Dropping the view needs `FORCE`, and so does a `CASCADE` that reaches it from another view.
`DROP TABLE ... CASCADE` removes it without, although the stream stays. `CREATE OR REPLACE` by a view that can be built discards it too.

**The cause.** [The catalog](../crates/language/query/src/catalog/mod.rs) asks for `FORCE` only if the statement names a view.

**The fix.** None yet. The gateway should refuse if a dropped view holds trimmed records of a stream that is not dropped. Entries that are already in a log must keep their meaning.

**The test.** `test_dropping_a_table_spares_the_only_record_of_a_stream` in [`test_known_issues_checked.py`](../tests/test_known_issues_checked.py).
