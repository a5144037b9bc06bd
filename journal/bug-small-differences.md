# Four small differences from PostgreSQL

A tester who compared answers with PostgreSQL's found these. All are open. Their tests are in [`test_known_issues_small.py`](../tests/known_issues/test_known_issues_small.py).

| Case | Here | PostgreSQL 15 | Cause |
|---|---|---|---|
| `'2024-03-31T-00:30'::timestamptz` | 00:30 UTC | 23:30 UTC on the day before | [The reader of times](../crates/language/expr/src/input/time.rs) takes this malformed text for midnight with an offset. |
| A vertical tab beside an item of an array literal | It is part of the item. | It is a space. | [The reader of arrays](../crates/language/expr/src/input/mod.rs) uses Rust's ASCII spaces, which leave it out. |
| The `USING` column of an `INT` and a `DECIMAL(5, 2)` | `0.00` | `0` | The column has the common type, which has a fixed scale. |
| `_row` in an `UPDATE` or a `DELETE` of a table without a key | It is the hidden key. | `42703` | [The query that finds the rows](../crates/language/sql/src/write/change.rs) shows that key to the whole statement. |

## What was tried

Each was reproduced and traced. No fix was built.

The first two are one line each, but views use the same readers to cast their records. After an upgrade, a view of a table would take a row away under another value than it had added it with, and stay wrong.
So the old readers would have to stay for old views. The third would change what a logged view compiles to, which [must not happen](../crates/language/sql/src/logged.rs).
The fourth needs a column that `*` gives but no name finds, which the binder does not have. It harms no row that the statement does not ask for.
