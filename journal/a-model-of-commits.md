# Testing commits against a model

**The problem.** Testers (models) found 21 bugs in commits that the suite had passed. Its tests each force one known race. The simulator's commits bypass the SQL front, and give each writer a key of its own. No test let several sessions meet on the same rows and names.

**The test.** [`test_commit_model.py`](../tests/tables/test_commit_model.py) draws rounds. In [each](../tests/support/commit_rounds.py), two to five sessions on two gateways share three names, a plain view and four keys. They transfer, reload, load for the first time, switch the view, rebuild and swap tables at every isolation level, beside lone statements. A producer sends its old numbers again, and readers select and subscribe. In some rounds a gateway or the router is paused, or a gateway's link to the log is held, and clients hang up and look.

[A search](../tests/support/commit_model.py) then tries every order against a dictionary of tables. Afterwards an `UPDATE` must finish, and a view that is built from the log must equal its table.

**Choices.**

- A transaction's statements run before anything else in the round, and only the commits race. Racing the statements too would need a model of each isolation level's reads. This way each transaction is a known set of writes and conditions, and a round has few enough orders to try them all.
- Plain linearizability would raise false alarms. The manual lets a put count as later than a commit that was under way, and lets `TRUNCATE` spare the keys that were added meanwhile. The model allows exactly those two.
- A failed commit only has to leave no trace. So the test says little about needless failures, beyond that one of a round's commits succeeds when they come one by one.
- No verdict depends on a time. A seed fixes what is sent, but not the order in which it lands.

**What it showed.**

| Program | Seeds | Rounds that no order explained |
|---|---|---|
| 7deaab8c | 0 to 39 | 20 |
| with exact conflicts and readers, but the old ways to commit | 0 to 39 | 8, 9 and 14 in three runs. Those that were read all had a commit that landed after its client's look. |
| with [one way to commit](announced-commits.md) too | 0 to 39 | 0 |
| the same | 1,000 to 1,199 | 0 |
| with [soundings](bug-hang-up-behind-a-pipeline.md), and the fix for empty reloads | 5,000 to 5,199 | 0 |

**What it leaves out.** The program of the third and fourth rows still had [the bug of empty reloads](bug-empty-reload-unchecked.md), so a rare case can pass 240 rounds. Sinks, killed nodes, hedged batches, an append that the log repeats, and very large commits each have tests of their own. Only keyed tables are updated. Streams, keyless tables and versioned ones are only added to. `SKEWPROOF_COMMIT_SEEDS=1000-1200` tries other seeds.
