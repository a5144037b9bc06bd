# A subquery fails on rows that the query around it drops (open)

**How it showed.** An independent tester (a model) found that a subquery's select list fails on rows that a condition or a join around it drops.

**The cause.** The select list is computed whole, before those.

**The tests.** [`test_known_issues_meanings.py`](../tests/known_issues/test_known_issues_meanings.py), as expected failures.

**A neighbour, now fixed.** `to_jsonb` gave an OID as a number, because an OID is held as a `BIGINT`. The binder already noted which columns are a `regclass` or the like, and now notes a plain `oid` too.
