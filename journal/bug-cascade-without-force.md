# Dropping a table with CASCADE removes the only record of a stream

**How it showed.** A view joins a table to a stream whose old records have been trimmed. Dropping the view needs `FORCE`, and so does a `CASCADE` that reaches it from another view.
`DROP TABLE ... CASCADE` removes it without, although the stream stays. `CREATE OR REPLACE` by a view that can be built discards it too.

**The cause.** [The catalog](../crates/language/query/src/catalog/mod.rs) asks for `FORCE` only if the statement names a view.

**The fix.** Such a statement is now checked like the `DROP` of a view, if the view holds trimmed records of a stream that stays. It takes `FORCE` too. Entries that are already in a log keep their meaning.
`CREATE OR REPLACE` is unchanged, since it asks for the old view to be given up for the new.

**The test.** `test_dropping_a_table_spares_the_only_record_of_a_stream` in [`test_windows_kept_reads_and_modes.py`](../tests/sql/test_windows_kept_reads_and_modes.py).

**The cost.** Such a `DROP` needs a router and the checkpoint store, and may be refused where it was not. It is logged as [a conditional entry](bug-delayed-drop.md).
