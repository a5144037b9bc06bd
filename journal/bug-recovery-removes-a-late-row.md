# A recovery removes a row that came after its deletion was forgotten

**How it showed.** A table had a version column and `remember_deletions = '1 second'`. A row of version 5 was deleted. Some seconds later the key was
inserted with version 1, and reads and a view both showed it. After every node was killed and started again, the row was gone, with no input in between.

**The cause.** A cell that is being built forgets no deletions, because its history comes in any order. So when a recovery is given both
the deletion and the later record, the deletion wins. [Tables](../docs/tables.md#which-record-wins) admits this, but it lets a fault change an answer, and lose an acknowledged record.

**The fix.** None yet. Which of the two wins should follow from the times of their cuts, which are in the log, and not from when a cell happened to forget.

**The test.** `test_a_row_that_came_after_its_deletion_was_forgotten_survives_a_restart` in `tests/test_known_issues_checked.py`.
