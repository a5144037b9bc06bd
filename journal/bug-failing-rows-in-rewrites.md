# Rewrites disagree about which rows an expression fails on (open)

**How it showed.** An independent tester (a model) found three faults. Under `on_error = 'skip'`, a failing record stays in `NOT EXISTS`, in a `ROLLUP`'s total and beside a window of a whole partition.
A subquery's select list fails on rows that the query around it drops. A kept top-N gives rows where a plain one fails on a group that ranks too low.

**The cause.** A view's rules copy their input, and only one copy computes what fails. A subquery's select list is computed whole, before the conditions and joins around it. A kept search always has a threshold.

**No fix has been tried.** Having each copy compute what can fail would change which failures a stored view counts, so it could no longer inherit its own rows. That needs a way to convert such views first.

**The tests.** [`test_known_issues_meanings.py`](../tests/known_issues/test_known_issues_meanings.py), as expected failures. It also shows that `to_jsonb` gives an OID as a number, because an OID has no type of its own.
