# A deletion under a wider key removed another row

Found by an independent tester (a model).

**How it showed.** With the source's key (id, zone) and the table's id, deleting (1, east) removed (1, west).

**Cause.** No check was made once the message's key had all the table's key columns.

**Fix.** A deletion or tombstone is rejected if its row differs in the key's other columns. Columns that the table lacks cannot be compared.

The first fix took NULL for a difference, and so kept deleted rows after `ADD COLUMN`. It also made a column named `"_Deleted"` delete its rows. A second tester (a model) found both. NULL now matches, and a field with a column's very name is no mark. The crate's own tests cover them.

**Test.** `test_a_deletion_under_a_wider_key_leaves_another_row_alone`. The tester's script fails no longer on real processes.

**Cost.** Each such deletion looks its row up.
