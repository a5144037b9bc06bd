# A drop that was delayed on its way to the log was not checked again in full

**How it showed.** A gateway decided that a view could be dropped, and its append was then held up, in the network or by a pause. Meanwhile one of two things happened:

- A view of a recent range took a record from the future, and that record was trimmed. The `DROP` still took effect without `FORCE`.
- The view of a `CREATE` that had failed was resumed, was used, and was suspended again. The gateway's clean-up still dropped it.

**The cause.** When a drop is applied, only the control state can be consulted. That says neither what times the trimmed records had, nor whether a suspended view was ever live.
The gateway [finds out the first](bug-ranged-drop.md) and [knows the second](bug-suspended-create-stays.md), but only as of before its append, and nothing takes back an append.

**The fix.** A new kind of entry encloses a command with its [premise](../crates/cluster/control/src/premises.rs), and the command is refused if that no longer holds.

- A `DROP` names the views that a router has checked, and the origin of the log at that time. If it would remove, without `FORCE`, a view that may be the only record of some input, that view must be among them,
  and the origin must not have moved. Otherwise the gateway checks again and logs it anew.
- A clean-up names the suspension or failure that kept the view from being read: its own, or that of a view which it reads. If that has been lifted since, the view stays, and the `CREATE` gives 08007.

**The tests.** [`test_late_drops.py`](../tests/views/test_late_drops.py) has both cases, the first both with and without an answer from a router. [`premises.rs`](../crates/cluster/control/tests/premises.rs) shows that the bytes of earlier drops mean what they did, and pins the new encoding.

**The cost.** The stored format is still 25: the new kind comes after all the others, and snapshots are as they were, so existing logs are read as before. But **an earlier build cannot read the new entry**, which is logged by every `DROP` of a view and
by the clean-up of a failed `CREATE`. Its node stops with "control entry N: it is malformed", and the log stays readable by this build. That message does not name the real cause, so this build's says that a later one may have written the entry.

A `DROP` of a view older than the log's start is tried again if the origin moves between the check and the entry. The origin moves at most once for each checkpoint. If it does so every time for 30 s, the statement fails with 57P03, and has had no effect.
