# A node does not start while a file stands in its store's place

**This is still open.** Nothing is lost, and the node starts once the folder is back.

**How it shows.** The tester who checked the promises put a plain file at the path of the checkpoint folder. Running nodes went on. A worker, router or coordinator that started then ended with `File exists`. A dead mount is likely to do the same, but was not tried.

**The cause.** A node makes the folder when it opens the store, and takes a failure for a mistake in its settings.

**What was tried.** Nothing, since it was found after the last fix. The node could start, and report the store as down. The units that `deploy` writes start it again meanwhile.

**The test.** The last in [`test_known_issues_store_access.py`](../tests/known_issues/test_known_issues_store_access.py) is expected to fail.
