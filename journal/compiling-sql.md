# Compiling SQL

**Decision.** We parse with `sqlparser`, but bind and evaluate SQL ourselves, and take every expected result from PostgreSQL 15.
The first run of the recorded cases found six mistakes, all in the parser. Of 10,000 random expressions, 42 differed from
PostgreSQL, and none by giving a different value. Evaluating in batches took a typical filter from 93 ns a row to 2.3.

The engine needs a view as aliases that bind shared variables, not as a tree of binary joins, and it
needs PostgreSQL's answers. We parse with `sqlparser` and bind and evaluate ourselves. DataFusion's
planner was not tried: the reference run uses it, and must share no join with the cluster.

## PostgreSQL as the oracle

Expected results are never written by hand. `record.py` asks PostgreSQL 15 for the type, value or
SQLSTATE of 281 expressions and 71 queries. The tests compare a brute-force reading of the compiled
view with them, and `serve` runs the queries through real cells under 20 arbitrary plans each.

We expected the mistakes to be in decimals and dates. The first run had six, all in the parser:

- `sqlparser` 0.62 reads `a IS DISTINCT FROM b AND c` as `a IS DISTINCT FROM (b AND c)` (five cases).
  With booleans this is a silently wrong answer. Adding brackets to the tokens cannot fix it without
  finding where `a` starts, so `dialect.rs` overrides the rule.
- It reads `-i ^ 2` as `-(i ^ 2)`.

Then 10,000 random typed expressions, up to three deep, from a throwaway generator: 42 differed, and
never by two different values. 26 cast NaN to a decimal, which ours cannot hold. In 11 PostgreSQL
failed on a constant in a branch that no row took. In 3 it folded a NULL away and so skipped a failure,
and in 2 both failed but with different errors. We kept these. The generator avoided the places where
our decimals have a fixed scale, which `docs/using/sql.md` lists.

## What a record carries

Records that agree on their variables are combined before they are sent, so a variable should have as
few values as it can. It is the largest part of an expression that one stream can compute:
`date_trunc('minute', at)`, not `at`; `type LIKE 'PROMO%'`, not `type`. Failures complicate this twice.

- In `CASE WHEN j.ok THEN t.a / t.b END`, computing `t.a / t.b` early fails on rows that the `CASE`
  guards. So a part that can fail is not pushed below an expression that spans streams.
- We first computed a failing GROUP BY key early too, and a record that joined nothing spoiled the
  whole view, where PostgreSQL answers. Carrying the raw columns instead would be exact, but would
  stop `date_trunc` from combining anything. Now the key is NULL where it fails, and a hidden
  `COUNT(key)` carries the failure through the join. That evaluates the key twice; its cost is not measured.

## Batches

One evaluator, by row, defines the meaning. A batch is first tried eagerly with kernels, and redone by
row if anything fails. A property test holds the two together on extreme values. Nanoseconds a row,
best of 200 batches of 8,192, on a shared 32-core host at a load near 90
(`cargo run --release -p skewproof-query --example evaluate`):

| expression | by row | by batch, f31c913 | by batch, 4dc1ca5 |
|---|---|---|---|
| `id` | 29 | 0.01 | 0.01 |
| `kind = 1 AND cpu > 0.5` | 93 | 2.2 | 2.3 |
| `CASE WHEN kind = 1 THEN cpu ELSE 0 END` | 86 | 5.4 | 5.4 |
| `price * (1 - price)` | 143 | 78 | 13 |
| `owner LIKE 'user1%'` | 94 | 97 | 3.4 |
| `CASE WHEN kind <> 0 THEN id / kind END` | 121 | 212 | 211 |

Doing every decimal in 256 bits was the slow part; when the type has room for any result, Arrow's
128-bit kernels give the same digits. The last row is the price of the design: a guarded failure pays
for both attempts.

## Hostile statements

The parser limits its recursion, but builds `1 + 1 + ...` in a loop and then clones and drops it
recursively, so the tokens are measured before parsing. We guessed that one limit would do for all
nodes; cloning 290 UNIONs overflowed a 1 MiB stack where 590 additions did not, so they count five
times. From reading the parser, an error inside n nested `CAST`s is parsed 2^n times, so it gets a
budget. `tests/hostile.rs` runs 17 shapes of nesting on half a normal stack, and 30,000 mutated queries.
