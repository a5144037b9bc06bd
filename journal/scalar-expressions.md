# One meaning for an expression

**Decision.** Every function and operator is a row in one table of signatures, chosen by PostgreSQL's rules for
overloads. A decimal has its own scale and any length, and a view's state keeps such values as text. A test draws from
the binder's own table and compares about 11,000 statements with a running PostgreSQL 15 in two minutes. On the five
seeds tried last, nothing that was answered differed. Over 99% of expressions were answered in each of six positions, as were 99% of
aggregates in reads and 93% in views. Before, a comparison had found about 350 statements that differed.

## The problem

Views and plain reads used our evaluator, and other reads used DataFusion's. Our evaluator was right about what it had,
but it had too little for every read to use: no intervals as values, no zones, no arrays and no patterns. Its decimals
also had one scale for each expression, so `1 / 3.0`, every average and every `CASE` of decimals printed differently from
PostgreSQL, and `'1e-20'` cast to `numeric` became 0.

## Decimals

| option | result |
|---|---|
| One scale for each expression, as before | Every quotient differs in its text, and a cast must round silently or fail. |
| A scale for each value, within 38 digits | Rejected on paper. Two averages have 16 places each, so their product overflows at a million. |
| A scale for each value, and big integers beyond 38 digits | Kept. |

Each operation is tried in 128 bits, and falls back to big integers. An expression whose scale and size are known still
has the type `Decimal(p, s)`, and Arrow's kernels. That turned out faster than the 256-bit arithmetic that it replaced.
These are nanoseconds a row from `examples/evaluate`, in the test profile on a loaded 32-core host, best of 400 batches:

| expression | by batch, before | after | by row, before | after |
|---|---|---|---|---|
| `to_timestamp(id / 1e6)`, the time of a recent range | 225 | 157 | 170 | 125 |
| `price * (1 - price)` | 9.8 | 3.4 | 110 | 74 |
| `id / 1000` | 1.6 | 1.7 | 41 | 48 |
| `id` | 0.01 | 0.01 | 24 | 28 |

A value is still 32 bytes. Reading one by itself costs about 4 ns more, probably because more variants own memory.
The main job was not timed.

`sqrt`, `ln`, `exp`, `log` and `power` of decimals used to give doubles. Refusing them would have broken working views,
so they now give PostgreSQL's digits: the true result, rounded to the scale that PostgreSQL estimates.

## Values that are equal and print differently

1.0 equals 1.00, and `1 day` equals `24:00:00`. The join stores each value as one word, and equal values must have equal
words. Teaching the join, the routing, the sums and the checkpoints about such values would have touched every hot path.
Instead the compiler rewrites them away (`compile/storable.rs`): a listed value is kept as its text, a grouped, joined or
ranked one as a text that sorts as it does, and a sum as sums of parts with fixed scales. The engine did not change.

The price is that a lookup or a top-N on such a column scans the view, and that a view's sum of quotients has limits
(26 digits before the point, 36 after). The reference shares this rewrite, so only the comparison with PostgreSQL checks it.

`TIMESTAMPTZ` is its own variant of a value, although in UTC it computes as `TIMESTAMP` does. With one variant, every
place that prints a value would have needed its type, and one that forgot would have been silently wrong.

## The table, and the test

The test must fail if something is accepted but never drawn. A list kept beside the binder would drift, so the binder's
own tables are the list, `skewproof.functions` shows them, and the test draws arguments from the types there. A new
signature is therefore compared at once. A new form of syntax fails the test until someone writes how to draw it.

Having only some of PostgreSQL's overloads is a trap: `substring(s, '1', '2')` is a pattern match there, and would have
chosen our integers. Such overloads are in the table, marked as refused.

Regular expressions use the `regex` crate, which takes the first match that it prefers where PostgreSQL takes the
longest. They agree on whether a text matches. They agree on which part only for patterns without alternatives, lazy
repeats or repeated groups, so `substring` and `regexp_replace` accept only those.

## What the comparison found

- `right(s, -2147483648)` is all of `s` in PostgreSQL, whose negation overflows. We now do the same.
- A power within 10⁻⁷⁶ of a tie was rounded correctly here, and as a tie by PostgreSQL, which works with eight more places.
- `trunc('0.25')` is ambiguous in PostgreSQL, because of its `macaddr` type.
- A view's sum that passed 38 digits failed with an error that did not name that limit.
- The parser does not take `COLLATE` after a cast.

Drawing could not find what the parser drops before the binder sees it. About 130 statements written by hand did:
`INTERVAL(0) '1.6 s'` lost its precision, and `trim(leading a, b)` its side. They also showed that we accept a few
statements that PostgreSQL 15 rejects, such as `1 == 1`, `1_000` and `1 < 2 = true`, each with its obvious meaning. The first two
are now refused, and the last stays.

One wrong guess: the reference would need no change. It read a cluster's averages as bytes, and compared join keys as bytes.
