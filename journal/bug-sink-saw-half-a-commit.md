# A new sink announced rows that its own commit had deleted

**Found** by a tester (a model), with `DELETE FROM firing; CREATE SINK pager FROM firing` in one transaction. It happened every time, with no fault.

**Cause.** A commit's definitions take effect with its entry in the control log, and its records a version or two later. A sink began with the next version.

**Fix.** The control state notes which such commits are on their way beneath a new sink's view, and which version first holds them all. The sink begins there.

Readers wait for those commits on their gateway. That would not do for a sink, which may be started long after they have entered: it must then still begin at the right version, and not at the newest.

**Cost.** None was measured. The test is in [`test_every_version.py`](../tests/sinks/test_every_version.py).
