# A CHAR is not found in a list of texts with trailing spaces

**How it showed.** For a `CHAR(4)` column that holds `'ab'`, `c IN ('ab '::text, 'x')` was false. PostgreSQL 15 says true. The other way round, `'ab'::text IN ('x'::char(4), 'ab ')` was true, and is false there.

**The cause.** PostgreSQL gives the value and several constants the type that comes first among them. If that is `CHAR`, no trailing spaces count. Here each item was compared as it is by `=`.

**The fix.** `listed` in `bind/promotion.rs` follows that rule. A list of one item, and `= ANY` of an array of texts, still compare as `=` does, in both systems.

**Which items count as constants.** In PostgreSQL it is every item that names no column of the list's own query. So a subquery, a column of an enclosing query and `count(*)` do,
and a column of a subquery in `FROM` does not, even if its value is constant. Here the test was whether the item folded to a constant. That also changed lists of `REAL`s, and
of dates with quoted times. The binder now notes whether an item names a column of its query. A view is rewritten as joins, which loses the difference, so
`bind/query/lists.rs` refuses such a list in a view if its types could change the answer.

**Names.** A `name` is a `TEXT` here, so `c IN ('ab '::name, 'x')` was true, where PostgreSQL compares names and says false. Only a bare cast was refused. Now a list that mixes `CHAR` and
`TEXT` is refused once its statement has read a catalog, or has had a text from a cast to `name` or from a function of the session or the catalog.

**The test.** The first two in [`test_corners.py`](../tests/sql/test_corners.py) compare a view, and every short list of such items, with PostgreSQL.
[`test_borrowed_types.py`](../tests/sql/test_borrowed_types.py) does so for subqueries, enclosing queries and names.

**The cost.** A rewritten view with a list of more than literals is bound once more when it is defined. Some lists that hold no `name` are refused. A view that was already defined with such a list changes its meaning or is refused, so create it again.
