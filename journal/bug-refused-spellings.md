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

## Rules of the parser that cannot be hooked

| Statement | Cause | Now |
|---|---|---|
| `ROLLUP((a + 1) / 10)`, and `CUBE` | The parser takes the first bracket for a list. | [The tokens](../crates/language/sql/src/respell.rs) get another pair of brackets. |
| `FETCH FIRST (2) ROWS ONLY` | The parser wants a bare value. | The brackets are dropped, or the clause becomes a `LIMIT`. An expression before `WITH TIES` is refused by name. |
| `FROM ONLY t` | The parser takes `ONLY` for a table's name. | It is refused by name. Dropping the word would change a stored definition that reads a relation named `only`. With an alias or a schema it is still a syntax error. |
| `SELECT k, a FROM t GROUP BY k`, where `k` is the primary key | A key did not cover the other columns. | Each that is read becomes a key. |

Their test is [`test_respelled_queries.py`](../tests/sql/test_respelled_queries.py).
