# A transaction can fail beside a definition, with no fault

**This is still open for transactions.** It gives an error that asks for a retry, and never a wrong answer.

**How it shows.** The tester who checked the promises saw `BEGIN READ ONLY` transactions fail with `40001` on a healthy cluster. They read a view whose `CREATE` had not yet returned, or somebody changed the `on_error` of a view above theirs.
A later one saw the same for single statements that are ad hoc or name `current_version()`, which keep to one version too.

**The cause.** A transaction holds the newest version at its first read. A view that is being built has no rows at that version, and a plain statement would try a later one. A change of `on_error` makes the views below resync, which discards their older versions.

**What has been fixed.** A `SELECT` that is not in such a transaction is now run again at a later version, up to nine times, unless it has begun to send rows.
A transaction still fails. A resync would have to keep the old rows beside the new.

**The tests.** [`test_lost_versions.py`](../tests/reads/test_lost_versions.py) has the statement. The transaction in [`test_known_issues_sessions.py`](../tests/known_issues/test_known_issues_sessions.py) is expected to fail.
