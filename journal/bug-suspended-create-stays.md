# Open: a CREATE that fails because of a suspension leaves its view

**How it shows.** `CREATE MATERIALIZED VIEW` gives 55000 if the view, or one that it reads, is suspended before it can be read. The view exists all the same,
so running the statement again gives 42P07. In PostgreSQL a failed statement leaves nothing. No data is lost, and the message says that the view stays.

**Why it is so.** [Isolation](../docs/isolation.md#resuming) promises that such a view stays, so that its limit can be raised and it can be resumed.
08007 would hide an outcome that is known. Succeeding with a warning would break the rule that a view can be read once its `CREATE` has returned.

**The test.** `tests/test_known_issues_replies.py`, expected to fail.
