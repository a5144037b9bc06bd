# A producer's put vanished while its table was rotated

**Who found it.** A tester (a model), who was trying [the fix for `INSERT`](bug-lost-by-rotation.md).

**How it showed.** A job renamed a table aside, and in its next transaction copied and dropped it. Requests that were under way got 200, even with `wait=visible`, and their rows were nowhere: about 30 in 20 rotations. No node had a fault, and 7deaab8c does the same.

**The cause.** A gateway confirmed the name and then appended to that table's id. The append could land after the rename. One that had landed before it could still be in no version when the copy read.

**The fix.** A rename puts a [fence](fences.md) into the input. What comes behind that is turned away, and its gateway saves it under the new names. Readers of the table wait for a version that holds the fence.

**The tests.** [`test_rotation.py`](../tests/ingest/test_rotation.py) has one for each cause, and both were seen to fail without the fix. The simulator's `rotation` does the same through an unreliable log.

**The cost.** That of [fences](fences.md#cost).
