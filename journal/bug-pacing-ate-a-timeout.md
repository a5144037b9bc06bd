# A module's wait for cores used up its first test's time

**Who found it.** CI, in which all 16 tests of `test_gateway_memory.py` failed with "Timeout (>90.0s)", although only the first has that limit.

**The cause.** In a parallel run, each module first waited for spare cores, in a fixture. That wait counted towards the first test's timeout, and pytest gives a module fixture's error to every test of the module.
The wait was meant to end after 60 s. But callers queued for a file lock with no deadline, and the kernel does not grant it in order. Two other set-ups of that run took 105 and 126 s.

**The fix.** A hook waits before the timeout begins, and its deadline covers the wait for the lock. No test's limit has changed.

**The tests.** [`test_pacing.py`](../tests/project/test_pacing.py). Both were seen to fail without the fix.
