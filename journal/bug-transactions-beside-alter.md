# A transaction's names came to mean something else

**Found by** an independent tester (a model), who tried to break [an earlier fix](bug-writes-beside-alter.md).

| How it showed | Cause | Fix |
|---|---|---|
| A `COMMIT` on a late gateway saved rows in a renamed table, or in a dropped column. | Only producers' records had their names confirmed before the append. | Each step of a commit waits for a marker, and checks its target again after any wait. |
| `INSERT ... SELECT *` under `REPEATABLE READ` shifted values between columns. | The target was bound at the newest version, and the query at the held one. | It fails with `40001` if the target differs between them. |
| After `CREATE TABLE IF NOT EXISTS`, a `DELETE` removed a row of another session's table. | The transaction knew the table by name even after it had read a stored one. | It then knows it by id. |
| `ADD COLUMN IF NOT EXISTS x; DROP COLUMN x` dropped another session's `x`. | Both columns got the same slot. | A held definition may harm only the slots that were stored, or that its own commit has added. |
| After another session's `RENAME`, a transaction missed its own rows, or deleted an original before saving the copy. | It knew those relations by name. | It fails with `40001` once one has another name. |
| A commit dropped a stream's column before saving its copy. | The stream kept its id, so the step seemed harmless. | An altered stream counts as harmed. |

**Test.** `tests/tables/test_writes_beside_definitions.py`.

**Cost.** One more marker for each relation that a commit writes to; not measured.
