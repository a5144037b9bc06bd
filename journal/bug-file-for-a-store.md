# A node does not start while a file stands in its store's place

**How it shows.** The tester who checked the promises put a plain file at the path of the checkpoint folder. Running nodes went on. A worker, router or coordinator that started then ended with `File exists`. A dead mount is likely to do the same, but was not tried.

**The cause.** A node makes the folder when it opens the store, and takes a failure for a mistake in its settings.

**The fix.** The node warns and starts, and tries the folder again at each request. `up` still refuses such a path, since somebody is there to read the reason.

**The test.** The last in `test_store_access.py`.
