# While a view was replaced, its readers got the errors that it skips

**How it showed.** A tester of the core replaced a view that has `on_error = 'skip'`, again and again, with the same text. Reads of the views below it then failed with a division by zero that it skips, and their subscriptions ended.

**The cause.** A [router](../crates/cluster/router/src/derived/source.rs) took a source's policy from the catalog, which forgets the old view at the change-over. Its readers still answer for earlier versions, and got the default policy for those that they had yet to apply.

**The fix.** The policy comes from the view's deployment, which stays until no version needs it.

**The test.** The last in [`test_renamed_and_shared.py`](../tests/views/test_renamed_and_shared.py).

**The cost.** None.
