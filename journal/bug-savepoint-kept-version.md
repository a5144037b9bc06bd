# A version came back after ROLLBACK TO

An independent tester (a model) found this.

**How it showed.** Reads guarded by `SAVEPOINT; SET TRANSACTION READ ONLY` all had the first such version, although the session had read newer ones.

**The cause.** The rollback restored the mode, but kept the held version.

**The fix.** A rollback to a mode that holds no version gives it up.

**The test.** [`test_wire.py`](../tests/clients/test_wire.py). The tester's script holds.

**The cost.** None.
