# One binder

Reads were bound to a typed plan. Views had a binder of their own, which knew one inner join. Everything else in a view was rewritten as syntax,
printed as the SQL of inner views, and parsed again. Kept aggregates, time windows and writes printed SQL too.
So names and types were resolved in three places, and a feature of reads had to be built a second time for views.
[Two wrong answers](bug-small-differences.md) came from types that the printing lost.

## Design

A view is bound exactly as a read is. [Lowering](../crates/language/sql/src/lower/mod.rs) walks that plan and fills a *block*: one inner join with its groups,
which is what the engine runs. What does not fit is sealed as an inner view, and the block reads it as a relation. No rule looks at a name.

An aggregate that the gateway keeps by itself is compiled from the read's plan. Its SQL is written only to be shown.

Stored definitions are compiled ones, so a view that an older release made keeps its inner views and its plan. A migration drops their lowered texts, which nothing reads now.

## Evidence

Both paths were compared before the old one was deleted.

| | rewritten text | typed plan |
|---|---|---|
| `EXPLAIN` of the TPC-H and Nexmark queries and of a customer's schema | | the same, apart from names and the next row |
| inner views of TPC-H Q15 and Q22 | 3 and 5 | 2 and 4 |
| exact answers, of 4,389 queries from the SQL logic tests of RisingWave, CockroachDB and Materialize | 2,859 | 3,547 |

The second figure includes [the SQL of alerts](alert-sql.md). One query that had been exact was refused, a row compared with a subquery. The binder has since learnt it.

## What is left

- Parameters are still put into the syntax tree as literals, before binding. The cache of plans depends on that.
- `ALTER` rewrites the stored texts of the views that read the altered relation, and parses them again.
- A view that reads no relation is refused. That is the commonest refusal in those suites, 157 queries.
