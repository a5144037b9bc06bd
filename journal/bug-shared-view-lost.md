# Sharing lost views whose input had been trimmed

**How it showed.** Eight views of three rows each, over a stream with a retention, became one shared view. Two million records came that none of
them selects. The shared view passed the workers' memory limit and was suspended, and all eight were gone for good. Two smaller faults had the same
cause. Such a view could not be read by a new view, and `ALTER ... SET (priority = 'critical')` succeeded while it stayed in the normal shared view.

**The cause.** The only way out of a shared view is to be built from the log, and views were shared whether or not the log would keep their input.

**The fix.** A view is shared only if each of its streams has no retention, or is read through a range that lies within the retention. Never
suspending such a shared view was the other choice. That would let rows that nobody selects stop a stream's input, and cures neither smaller fault.

**The tests.** The last three in [test_undeserved_suspension.py](../tests/isolation/test_undeserved_suspension.py). In [test_sharing.py](../tests/views/test_sharing.py), the test that
shared views over trimmed input relied on the bug. It is now two: one shares views with a range, and one checks unshared views after trimming.

**The cost.** Many similar views over all the history of a stream with a retention each take their own memory and time, and one more is
refused after trimming, as any new view is.

**What remains.** One trimmed record from the future keeps a view with a range from being built until that record is too old. If its shared view is
suspended in that time, the view is too.
