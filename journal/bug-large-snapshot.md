# Long definitions stopped the control log from being trimmed

**How it showed.** After 40 views of 400 kB of SQL each, the coordinator warned at every snapshot that "the control log stays untrimmed". That log then grew until enough of them were dropped, and a node that started had to read all of it.

**The cause.** A snapshot of the control state was one entry, and an entry holds 32 MiB. That snapshot took 77 MB. Each definition is [limited](../crates/cluster/control/src/definitions.rs) to 1 MiB, but their sum is not.

**The fix.** A snapshot of over 2 MiB is [logged in pieces](../crates/cluster/control/src/snapshots.rs), and the log is trimmed only after the last. A node that starts joins them.
Refusing the definition that makes the state too large would have changed what existing logs mean.

**The test.** `test_the_control_log_is_trimmed_however_long_the_definitions_are` in [`test_housekeeping.py`](../tests/storage/test_housekeeping.py) waits for the trim, and then restarts every node.

**The cost.** The control log has a new kind of entry. The stored format is 25. Every node that follows the log reads every snapshot, however large.

**A slow snapshot was given up for the next.** Starting a snapshot cancelled one that was still being logged. If each took longer than 2,048 entries, none ended, and the log was never trimmed.
Now [the next one waits](../crates/cluster/coordinator/src/storage/snapshots.rs). The test in that file has snapshots that take three intervals each. This was found by reading, and never seen in a cluster.
