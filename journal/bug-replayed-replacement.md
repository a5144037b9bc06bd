# An upgrade lost every definition after a replacement

**How it showed.** A tester (a model) replaced a view under fed8c1fc by one that lacked a subquery, had a later `CREATE` refused, and upgraded. Every definition since had vanished. With input flowing, a stream's archives were lost instead.

**The cause.** 0.2.0 keeps a replaced view's inner views for its last readers, and did so in replaying entries of format 26 too. The layout's epoch then differed from the one that later entries name, so those did not count.

All other differences between the two releases' `ControlState::apply` were read through. One more had no rule: a suspended table holds the log's origin back. No log that shows it was made. The rest need new entries or `Rules::has_pins`.

**The fix.** Both apply only under `Rules::has_pins`, which every leader of format 27 logs before anything else, and none of format 26 does.

That alone would have broken a log that 0.2.0 has taken over, since its entries name the epochs of its own reading. The options were:

| Option | Why or why not |
|---|---|
| Wait until such a log is trimmed | That takes minutes of running, and a cluster may have been stopped before. |
| Start from the newest snapshot | A young log has none, and a snapshot is not logged at a takeover. |
| Look ahead in the log for format 27 | Every caller of `apply` would have to, and an old node could append in between. |
| [Follow both readings](../crates/cluster/control/src/readings.rs), until an entry of a later format chooses | Chosen. The state stays a function of the log's prefix. |

**The cost.** An entry of format 26 is decoded and applied twice. A log has a few thousand, and only until it is trimmed.

**The tests.** [`test_released_replacement.py`](../tests/upgrades/test_released_replacement.py) opens a cluster that fed8c1fc stored, which fails on 0.2.0, and one that 0.2.0 then went on with, which was seen to fail under `has_pins` alone.

**What remains.** What an upgrade to 0.2.0 has already forgotten stays forgotten.
Nothing compares a replayed state with the later snapshots in its log, so another such change would be as silent.
