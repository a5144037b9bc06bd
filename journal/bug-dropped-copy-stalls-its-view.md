# A dropped copy stalls its view

**How it showed.** In a run without faults, on a busy host, a small view of three tables was given second copies. A slow worker then lost its copies.
The view lagged from that moment, naming that worker, and was suspended a minute later. Pausing workers for half a second does the same, while a
transaction from before the `ALTER` is open. The view is live again as soon as that transaction ends.

**The cause.** This is from reading the code, and fits those observations. The dropped cell stays on its worker, because the older grid that the transaction
holds still lists it. `Hosted::adopt` lowers its last version, but leaves later versions in its queue. They wait for changes of the tables, which the cell no
longer takes, and the worker reports that wait as the view's.

**The fix.** A cell drops the queued versions that it no longer takes, except one that it is already applying.

**The test.** `test_views_go_on_after_copies_are_dropped_while_an_older_version_is_held`, in [test_undeserved_suspension.py](../tests/isolation/test_undeserved_suspension.py).
The fault depends on timing: without the fix the test failed in two runs of three on a very busy host, and in none of nine on a quieter one.
So the unit test in [hosted.rs](../crates/cluster/worker/src/hosted.rs) forces it, and always fails without the fix.

**The cost.** None.
