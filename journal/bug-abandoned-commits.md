# Statements that had been given up took effect later

**Found by** an independent tester (a model), who tried to break [an earlier fix](bug-overtaken-writes.md).

| How it showed | Cause | Fix |
|---|---|---|
| A large `COMMIT` whose client had hung up replaced a later `INSERT` on the same gateway. | A running commit does not notice a hang-up. | A gateway's commits to a table where the last record wins wait until the earlier ones are appended. |
| An `INSERT` that had been made void counted after all, once 4,096 other entries had come first. | The filter remembered the void only among its recent ids. | A partition keeps the ids of void entries for good. |
| An `ALTER` or a `DROP` that had timed out destroyed the session's later writes. | Only records were followed to their end. | The session waits for the log's answer, and for a table's new columns. |

A producer's records now wait too for the gateway's abandoned commits to their table.

**What remained.** Another gateway knew nothing of an abandoned commit, so a write through it could be replaced when that commit landed. [Stages](one-commit-point.md) ended that.

**Test.** `crates/storage/input/tests/claims.rs`, and `tests/tables/test_writes_beside_definitions.py`.

**Cost.** A commit may wait for another's append to its table, which takes seconds if that is large. Each failed append of a commit adds an id to its partition's state. Neither was measured.
