# A few good statements failed with a false reason

## How it showed

A tester of everyday SQL compared refusals with PostgreSQL's answers. A view with `- -a` had a syntax error, as did `~ -a` and `- ~a`. So did some of the statements that are listed under what remains.

## The cause

A view's tree is printed and parsed again, and `- -a` printed as the comment `--a`.

## The fix

[The dialect](../crates/language/sql/src/dialect.rs) puts the inner operand in brackets. Gateways try a definition before they log it, so the views that failed are in no log.

## The test

[`test_signs.py`](../tests/sql/test_signs.py).

## The cost

None.

## What remains

These should run, or fail with `0A000`. None gives a wrong answer.

| Statement | Error | Cause | Write instead |
|---|---|---|---|
| `ROLLUP((a + 1) / 10)`, and `CUBE` | `42601` | The parser takes the first bracket for a list. | `ROLLUP(((a + 1) / 10))` |
| `FETCH FIRST (2) ROWS ONLY` | `42601` | The parser wants a bare value. | `LIMIT 2` |
| `FROM ONLY t` | `42P01` | The parser takes `ONLY` for a table's name. | `FROM t` |
| `FETCH c` | `42601` | The parser wants a direction. | `FETCH NEXT FROM c` |
| `SELECT k, a FROM t GROUP BY k`, where `k` is the primary key | `42803` | A key does not cover the other columns. | `GROUP BY k, a` |

No fix was built. The first four are in rules of the parser that our dialect does not hook, and a logged definition may read a relation that is named `only`. The last would be a new feature.
Their test is in [`test_known_issues_small.py`](../tests/known_issues/test_known_issues_small.py).
