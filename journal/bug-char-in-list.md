# A CHAR is not found in a list of texts with trailing spaces

**How it showed.** For a `CHAR(4)` column that holds `'ab'`, `c IN ('ab '::text, 'x')` was false. PostgreSQL 15 says true. The other way round, `'ab'::text IN ('x'::char(4), 'ab ')` was true, and is false there.

**The cause.** PostgreSQL gives the value and several constants the type that comes first among them. If that is `CHAR`, no trailing spaces count. Here each item was compared as it is by `=`.

**The fix.** `listed` in `bind/promotion.rs` follows that rule. A list of one item, and `= ANY` of an array of texts, still compare as `=` does, in both systems.

**Still open.** PostgreSQL also counts a subquery, or a column of an enclosing query, among the constants. Here such an item is compared by itself. And a cast to `name` gives
a `TEXT`, so the fix made `c IN ('ab '::name, 'x')` true, where PostgreSQL compares names and says false. That form is now refused, but a `name` that has passed through a function is not recognised. [`test_known_issues_corners.py`](../tests/test_known_issues_corners.py) is expected to fail.

**The test.** The first two in [`test_corners.py`](../tests/test_corners.py) compare a view, and every short list of such items, with PostgreSQL.

**The cost.** None in speed. A view that was already defined with such a list changes its meaning, so create it again.
