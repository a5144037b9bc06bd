# An upgrade lost every definition after a replacement

**How it showed.** A tester (a model) replaced a view under fed8c1fc by one that lacked a subquery, had a later `CREATE` refused, and upgraded. Every definition since had vanished. With input flowing, a stream's archives were lost instead.

**The cause.** 0.2.0 keeps a replaced view's inner views for its last readers, and did so in replaying entries of format 26 too. The layout's epoch then differed from the one that later entries name, so those did not count.

**The fix.** That applies only under `Rules::has_pins`, which every leader of format 27 logs before anything else, and none of format 26 does.
The other differences between the two releases' `ControlState::apply` were read through, and need new entries or that rule.

**The test.** [`test_released_replacement.py`](../tests/upgrades/test_released_replacement.py), on a cluster that fed8c1fc stored. It fails on 0.2.0.

**What remains.** A log that 0.2.0 has already continued from such a state now replays its first part as fed8c1fc did. That matters only until the log is trimmed past those entries, which takes minutes.
Nothing compares a replayed state with the later snapshots in its log, so another such change would be as silent.
