# A subscription keeps a plain view's old definition

**How it showed.** A client subscribed to a plain view, and `CREATE OR REPLACE VIEW` then gave that view another condition. The subscription went on with the old query's rows for ever,
so it disagreed with a read at the same version. `DROP VIEW` did not end it either.

**The cause.** A subscription is bound once, to a selection from the table or the materialized view below. Nothing records which plain views were written out in it.

**What was tried.** No fix. It could remember their ids, as a materialized view does, and end when the catalog no longer has one of them.

**The test.** `test_a_subscription_to_a_plain_view_follows_its_replacement_or_ends` in [`tests/test_known_issues_rechecked.py`](../tests/test_known_issues_rechecked.py), which is expected to fail.
