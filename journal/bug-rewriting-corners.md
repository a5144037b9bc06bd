# Rare forms were misread as they were parsed or rewritten

**How it showed.** Each of these differed from PostgreSQL.

| the form | the cause | now |
|---|---|---|
| a subquery that reads a key of a `ROLLUP` | It moves to a query where the key has another name. So it failed, or silently read an enclosing query's column of that name. | It is refused. |
| a `FULL JOIN`'s `USING` column beside `coalesce` of its sides, with grouping sets | They were two keys, where PostgreSQL may take them for one. | It is refused. |
| `ROLLUP (a, +a)` | [Comparing keys by what they compute](bug-rollup-keys.md) made them one key. | Two spellings of a key must also have as many steps, apart from casts. |
| `rank < 2.00000000000000000001` in a view | The bound was rounded to a double, so the second rank was never kept. | The last rank is compared with the bound as written. |
| `ESCAPE '!'::text`, or an operator there | The parser applied it to the whole `LIKE`. | It is refused. |
| `x IN ((SELECT ...), 1)` | The parser took the subquery for the whole list, and gave a syntax error. | It is a list. |
| an `INSERT` of 10,000 rows with `now()` | [Converting each value by itself](bug-insert-types.md) made it too complex. | A constant or a cast whose type can spoil nothing is left as it is. |

**The test.** [`test_rewriting_corners.py`](../tests/sql/test_rewriting_corners.py).

**The cost.** The three refusals. With grouping sets, each subquery in an expression is bound once more.
