# An UPDATE of a table's key destroyed rows

**How it showed.** On a table of three rows, `UPDATE p SET id = 7` reported three rows changed and left one. PostgreSQL refuses it. With a version column,
a row that moved to a key whose deletion had a greater version vanished. So did a row whose new `VARCHAR` key lost its trailing spaces.

**The cause.** An `UPDATE` is a deletion of the old key and a record for the new one, and a record replaces whatever row has its key. Nothing looked at the new key.

**The fix.** New keys are compared as they will be stored. If two are equal, or one belongs to a row that the statement does not change, it fails with 23505
and saves nothing. A key that is deleted but remembered cannot be read, so a table with a version column refuses a change of key, with 0A000.

**The test.** [test_moved_keys.py](../tests/tables/test_moved_keys.py), which compares with PostgreSQL.

**The cost.** An `UPDATE` that moves a row to a new key reads all the table's keys. As before, nothing is locked, so a row that is inserted at the same moment can still be replaced.
