# Long definitions stop the control log from being trimmed

**This is not fixed, and no fix has been tried.**

**How it shows.** After 40 views of 400 kB of SQL each, the coordinator warns at every snapshot that "the control log stays untrimmed". That log then grows until enough of them are dropped, and a node that starts must read all of it.

**The cause.** A snapshot of the control state is one entry, and an entry holds 32 MiB. That snapshot took 77 MB. Each definition is [limited](../crates/cluster/control/src/definitions.rs) to 1 MiB, but their sum is not.
A fix would refuse the definition that makes the state too large, or divide snapshots.

**The test.** `test_the_control_log_is_trimmed_however_long_the_definitions_are` in [`test_known_issues_stalls.py`](../tests/test_known_issues_stalls.py), which is expected to fail.
