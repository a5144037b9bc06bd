# Rewriting a view's subquery changed its rows

**How it showed.** Each of these gave other rows as a view than in PostgreSQL. As a read, each was right.

| the subquery | the cause | now |
|---|---|---|
| has `GROUP BY ()`, or an aggregate only in its `ORDER BY` | It was not seen to make one row of no input. | Both are written as `HAVING true` first. |
| is `(SELECT ... ORDER BY a) LIMIT 1` | The inner order was dropped, as if it had no limit. | The parentheses are removed first. |
| uses a `WITH` query that reads an outer column | The query was written out where a nearer relation took its names. | It is refused, unless it is used in the `FROM` of the query that defines it. |
| is correlated, with `OFFSET` and `WITH TIES` | Rows were skipped by rank, and not by count. | It is refused. |
| is `EXISTS (SELECT generate_series(...))` | The select list was dropped. | It is refused, like any set-returning function in a view. |
| tells equal outer values apart, such as `1 month` and `30 days`, or 1.0 and 1.00 | They were one key. So they were in an outer join's condition. | The text of a `NUMERIC` or an interval is a key too. |

A subquery whose own join reads the outer row in `ON` failed with an inner name, and is now refused by its own.
The parser also took `NOT EXISTS (...)` for one operand, so that an `IS NULL` after it applied to the `NOT` too. That affected reads as well.

**The test.** [`test_rewritten_queries.py`](../tests/sql/test_rewritten_queries.py) compares each with PostgreSQL.

**The cost.** Three forms are refused. Such a subquery on a `NUMERIC` or an interval stores one more key. A logged definition can now mean something else, so the stored format is 25.
