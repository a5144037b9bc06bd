# Views with some rare subqueries have wrong rows

**How it showed.** About 430 queries were written by hand against [the rules that lower a view](../crates/language/query/src/lower/mod.rs), and compared with PostgreSQL 15.
Each form below gives a view other rows than PostgreSQL has, with no error. The same SELECT as a read is right.

| Form | What the view gives | The cause |
|---|---|---|
| `(SELECT count(*) FROM u WHERE u.a = t.a GROUP BY ())`, also under `EXISTS` or `LATERAL` | NULL or no row, in place of 0 | `tree::has_group_by` takes `()` for a key, so the subquery is not known to make a row of no input. |
| A correlated `OFFSET 1 FETCH FIRST 1 ROW WITH TIES` | Too few rows | `correlated::for_each_key` skips rows by their `rank()`, and so skips all that tie with a skipped one. |
| `a IN ((SELECT a FROM u ORDER BY a DESC) LIMIT 1)` | The least value, and not the greatest | `Names::query` drops the inner `ORDER BY`, since the `LIMIT` is outside its parentheses. |
| `EXISTS (SELECT 1 FROM u WHERE ... ORDER BY count(*))` | False where it is always true | The same line drops the only aggregate. `Lowering::windows` does so too. |
| A `WITH` query that reads an outer row, and is used under a nearer relation of the same name | That relation's values | `with.rs` writes the text out before its names are qualified. |
| `EXISTS (SELECT generate_series(...) FROM u ...)`, or `unnest` | True although the set is empty | `Block::exists` replaces the select list by `true`. |
| A subquery or an `ON` that tells equal outer values apart, such as `1 month` and `30 days`, or 1.0 and 1.00 | The rows of one of those values for both | `by_domain` keeps one of them. [SQL](../docs/sql.md#outer-joins-and-subqueries-in-expressions) admits only that it may print either way. |

An outer join inside a correlated subquery, whose `ON` reads the outer row, is neither answered nor refused by name. It fails with 42P01, and names a relation `outer#1`.
Two forms have no test: a rank that is compared with a decimal of over 16 digits is bounded as if by a double, and a subquery that reads a key of a `ROLLUP` fails with 42P01 or 42703.

**What was tried.** No fix. Refusing each form by name would do, except for the last in the table, whose keys would have to include the values' texts.

**The test.** `test_a_view_with_a_rare_subquery_has_postgresqls_rows` in [`tests/test_known_issues_rechecked.py`](../tests/test_known_issues_rechecked.py), which is expected to fail.
