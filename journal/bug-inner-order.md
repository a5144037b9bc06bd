# A view kept other rows than its query, when only a subquery had the order

**How it showed.** A tester of the clients made a view of `SELECT * FROM busiest LIMIT 1`, where the plain view `busiest` ends with `ORDER BY peak DESC`. It held the lowest peak.
PostgreSQL, and our own read of the same text, gave the highest. So it was with `DISTINCT ON`, and with a `row_number()` that has no order.

**The cause.** A view's subqueries have no order, and ties are decided by the select list. The standard allows that, but PostgreSQL keeps the inner order, and people rely on it.

**The fix.** Such a view [is refused](../crates/language/sql/src/lower/first_rows.rs) with `0A000`, and the message asks for an `ORDER BY` of its own. Only the gateway checks this, before
the definition is logged, so old logs replay as they did. A tester of the fix found that it missed an order that comes through a join or a `UNION ALL`, which it now sees.
It also refused to replace the source of an older view of this kind, which `old_definitions.rs` now tries.

**The test.** [`test_inner_orders.py`](../tests/sql/test_inner_orders.py). The random views of [`test_ranking.py`](../tests/sql/test_ranking.py) included such forms, which it compared with a query that spells out how we break ties.
A view that is refused there now spells that out too, with the same draws and the same expected rows.

**The cost.** A few definitions that were accepted are refused. A view that was made earlier keeps its rows as before, so define it again with an order.
