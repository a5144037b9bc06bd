# A producer's put can vanish while its table is rotated

**This bug is open.** No fix has been built.

**Who found it.** A tester (a model), who was trying [the fix for `INSERT`](bug-lost-by-rotation.md).

**How it shows.** A job renames a table aside, and in its next transaction copies and drops it. Requests that were under way get 200, even with `wait=visible`, and their rows are nowhere: about 30 in 20 rotations. No node has a fault, and 7deaab8c does the same.

**The cause.** A gateway confirms the name and then appends to that table's id. The append can land after the rename, and after the version that the copy reads.

**Why the short cure was not taken.** A gateway could look at the name again once the records are visible, and answer 503 if it has passed on. But they are then in the renamed table, and perhaps in its copy. A numbered producer would send them to the new table too, so every rotation that keeps the old table would count some records twice. It would also do nothing for a request that does not wait.

**What should work.** A rename puts a fence in each of the table's partitions, and returns once a cut holds those. Routers discard what was appended under the old name after the fence, and the gateway learns that and refuses it. That changes the input log's rules.

**Until then,** wait after the rename until the producers' open requests have been answered, and for one more version, before you copy.

**The test.** [`test_known_issues_rotation.py`](../tests/known_issues/test_known_issues_rotation.py), which is expected to fail.
