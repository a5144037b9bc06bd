# Five small differences from PostgreSQL

Testers who compared answers with PostgreSQL's found these. Their tests are in [`test_small_differences.py`](../tests/sql/test_small_differences.py).

| Case | Before | PostgreSQL 15, and now | The fix |
|---|---|---|---|
| `'2024-03-31T-00:30'::timestamptz` | 00:30 UTC | 23:30 UTC on the day before | PostgreSQL takes `T-00:30` for a POSIX zone named T, whose sign is reversed. [The reader](../crates/language/expr/src/input/time.rs) now does too, and like it refuses `T+00:30` and `T-0030`. |
| A vertical tab beside an item of an array literal | part of the item | a space | [Our own list of spaces](../crates/language/expr/src/input/mod.rs), since Rust's leaves that one out. |
| The `USING` column of an `INT` and a `DECIMAL(5, 2)` | `0.00` | `0` | See below. |
| `_row` in an `UPDATE` or a `DELETE` of a table without a key | the hidden key | `42703` | [The binder](../crates/language/sql/src/bind/query/from.rs) gives that column a name that no client can write. |
| `'7'::"char"::int4` | 7 | 55 | [The binder](../crates/language/sql/src/bind/query/expressions.rs) recognises the two casts. A `"char"` is held as a text, so where such a digit may have been passed on, a cast to integer is refused. |

## Why they had been left

The third changes what a view compiles to, which was forbidden while definitions were logged as text.

The first two change how a view casts its records. We feared that after an upgrade a view of a table would take a row away under another value than it had added it with.
That was a wrong guess. Such a view's rows are in no checkpoint, so it reads the whole table again at every start. A recent range takes away stored rows, and casts nothing again.
So the old readers did not have to stay. A view of a stream keeps the values that it had already computed.

## `USING`

We first blamed the common type, which was wrong too. PostgreSQL shows the left column unless only the right needs no cast, and it counts the dropping of a declared precision as a cast.
We had that rule, but took `DECIMAL(5, 2)` to need none.

Comparing exact types would mend this case and break another: `k + 0` has a fixed scale here, and no declared one there.
Our first fix traced a column to a table, a stream or a cast. That missed constants, unions and `coalesce`, and a view with an outer join or a subquery always showed the left.

## `VARCHAR`, and one fix for both

`'a '::varchar = 'a'::char(3)` is true in PostgreSQL, which compares the two as `CHAR`s. Here it was false, since a `VARCHAR` was a `TEXT`.
The cause is that of the `USING` fault: PostgreSQL's type says something that changes no value, and ours did not keep it.

| Option | Verdict |
|---|---|
| New variants of `Type` | Rejected. Every match on a text or a decimal in the join, the codecs and the wire protocol would have had to treat two types as one. |
| More tracing | Rejected. A folded constant has nothing to trace. |
| A mark beside the type, on each term, name and column | Chosen. Only the binder reads [`Declared`](../crates/language/expr/src/types.rs), and the tracing is deleted. |

An upgrade [binds the stored statements](../crates/language/sql/src/declarations.rs) to find the marks of old columns. A stored view keeps its plan, so one that compares a `VARCHAR` with a `CHAR` must be created again.
[`test_declared_types.py`](../tests/sql/test_declared_types.py) compares each way of passing a mark on with PostgreSQL 15, in a read and in a view.
