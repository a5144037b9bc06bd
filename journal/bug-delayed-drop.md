# A drop that is delayed on its way to the log is not checked again in full

**Still open.**

**How it shows.** A gateway decides that a view may be dropped, and its append is then held up, in the network or by a pause. Meanwhile one of two things happens:

- A view of a recent range takes a record from the future, and that record is trimmed. The `DROP` still takes effect without `FORCE`.
- The view of a `CREATE` that has failed is resumed, is used, and is suspended again. The gateway's clean-up still drops it.

If the delay is over 15 s, the client has been told 08007.

**The cause.** When a drop is applied, only the control state can be consulted. That says neither what times the trimmed records had, nor whether a suspended view was ever live.
The gateway [finds out the first](bug-ranged-drop.md) and [knows the second](bug-suspended-create-stays.md), but only as of before its append.

**What was tried.** Checking again in the gateway cannot help, since nothing takes back an append. The entry would have to name what the gateway saw, and have no effect if that has changed: the origin and the views' ids for a `DROP`,
and the last definition for a clean-up. The gateway would then check and log it again. That is a new stored format, under which existing logs cannot be read, so it should go with the next change that needs one.

**The tests.** [`test_known_issues_late_drops.py`](../tests/test_known_issues_late_drops.py) has both cases, which are expected to fail.
