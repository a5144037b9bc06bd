# An UPDATE of the key destroys rows

**How it showed.** The same statements were given to a table and to PostgreSQL. Each of these reported success:

- `UPDATE t SET id = 7` left one of three rows, and `SET id = 2 WHERE id = 1` overwrote row 2. PostgreSQL refuses both with 23505.
- In a table with a version column, a row that moved to a key with a greater version, even a deleted one, vanished.
- With a `VARCHAR(1)` key and new keys that ended in a space, 11 of 25 rows vanished.

**The cause.** `update` in `crates/language/query/src/write/change.rs` sends a deletion of each old key and a put of each new one. It does not
ask whether the put would replace another row, or lose to one. It also compares keys before they are cut to their column's length, so it
deletes a key that another row has just taken.

**The fix.** None yet. A key that is taken should be error 23505. Moving a key in a table with versions should be refused by name.

**The test.** The three tests of an `UPDATE` in `tests/test_known_issues_checked.py`.
