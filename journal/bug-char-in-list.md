# A CHAR is not found in a list of texts with trailing spaces

**How it shows.** For a `CHAR(4)` column that holds `'ab'`, `c IN ('ab '::text, 'x')` is false. PostgreSQL 15 says true. The list's length makes no difference, and items without a cast are right.

**The cause.** PostgreSQL gives several constants one type with the column, which is `CHAR`, so their trailing spaces do not count. Here they do, as in `c = 'ab '::text`.

**The fix.** None has been tried.

**The test.** [`test_known_issues_lists.py`](../tests/test_known_issues_lists.py) is expected to fail.
