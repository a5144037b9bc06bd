# Writes that mixed two moments

**Found by** independent testers (models).

A gateway turns a statement into records for the keys that it has read. Each of these bugs took two parts of that from different moments.

| How it showed | Cause | Fix |
|---|---|---|
| A `SERIALIZABLE` transaction counted a queue and then deleted 10 rows that it had not counted. | Only a `SELECT` chose the held version, and a `BEGIN` within a string forgot it. | The first statement that reads rows chooses it, and only the transaction's end lets it go. |
| Rows survived `TRUNCATE` if another session moved them or raised their version. Two reloads both committed, and left both loads. | `TRUNCATE` became deletions of the keys that it had read, with no guard. | Its commit names how many *guarded* records the table had, and routers discard it if there are more. |
| A transaction still saw rows after its own `TRUNCATE`. | That read the newest version, and the transaction its held one. | It reads the held one. |
| A reload of a table with a version column kept only some of its rows. | The others lost to deletions of an earlier load. | The commit looks those up, and is refused. |
| An `UPDATE` left both the old row and the new. | A column was added and dropped between finding the table and checking it again. The query, bound in between, gave that column for the hidden key. | The table is compared with the very catalog in which the query was bound. |

**Options for `TRUNCATE`.** Checking each row as `DELETE` does misses two reloads of an empty table. Failing on any record since would starve it beside a producer.
A put reads nothing, so it can always count as later than the truncation. Only commits that have read the table cannot, and the duplicate filter already counts their records apart. So the guard needs no new state.

**What remains.** `TRUNCATE` still writes a record for each row. One record would need cells that can drop all their rows at a position.

**Tests.** `tests/tables/test_concurrent_updates.py` and `test_writes_beside_definitions.py`. The test of the passing column draws its timing, since nothing outside a gateway can hold it between those two steps.
