# A portal read its rows at the first fetch

An independent tester (a model) found this.

**How it showed.** A cursor of the extended protocol missed rows that were deleted between its opening and its first fetch.

**The cause.** Bind only stored the query.

**The fix.** A waiting query starts before any other command runs, and at a Sync inside a transaction. Its error is kept until it is fetched from. `ROLLBACK TO` closes portals that Bind made after the savepoint, as it does declared cursors.

**The test.** [`test_wire.py`](../tests/clients/test_wire.py) compares four conversations with PostgreSQL. The tester's script holds.

**The cost.** A query that is bound and never fetched from may now run.
