# Seven small faults in what SQL means

Independent testers (models) found them all. The first three came from earlier fixes, and were never released.

| How it showed | The cause | The fix |
|---|---|---|
| `nullif(varchar, char)` counted trailing spaces. | Its result is a `CHAR` without a length in PostgreSQL, and was a text here. | It is [refused again](bug-varchar-beside-char.md). |
| A list over a set's `LIMIT` was refused in a view. | The sort that keeps items in order was taken for the user's. | [Positions](../crates/language/sql/src/lower/item_order.rs) pass through a `LIMIT`. |
| `TUMBLE` of a `DATE` was a day early east of UTC. | The date was midnight in the session's zone, and the origin was in UTC. | Both are in UTC. A read binds the relation once more to learn the type. |
| Views sorted items after a window, a `UNION ALL` or lateral `VALUES`. | Those were not numbered. | They are. `DISTINCT ON` without `ORDER BY` may still take any row, as PostgreSQL's manual says. |
| A kept top-N gave rows where a plain one failed. | A failing group was met only if the scan had no threshold yet. | It [fails a read only from within the limit](../crates/engine/serve/src/protocol/search.rs), as an overflow does. |
| `top`, the alias `cluster`, `ANY (VALUES ...)` and `quote_literal(1)` were called mistakes. | The parser reserves other dialects' words, and one overload was missing. | They are answered. |
| A record with both `service` and `service.version` was rejected, though 36e11a6 took it. | Every dot in a column's name had become a path. | The field with the whole name wins, and an unrelated one is unknown. |

**The tests.** [`test_one_meaning.py`](../tests/sql/test_one_meaning.py), [`test_dotted_columns.py`](../tests/clients/test_dotted_columns.py) and [`test_declared_types.py`](../tests/sql/test_declared_types.py).
The last tested `nullif` through `concat`, which hid the fault. It demands the refusal again.
