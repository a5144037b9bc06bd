# An `UPDATE` just after `SET` or `RESET` was undone

**Who found it.** CI, in [`test_followed_model.py`](../tests/topics/test_followed_model.py), on a table that has no version column. 0.2.0 has it too.

**How it showed.** `ALTER TABLE RESET` returned, and changes that were sent after it could be read. The manual says that the topic has been read again by then. The test updated a key, and the key soon had its source's value again.

**The causes.** The second reading applies each key's last change again, over whatever the key has then.

- Before each save, a copier confirmed that its columns were still the table's. `SET` changes no column, so the earlier reading went on saving new changes for up to half a second, by the old declarations.
- Nothing ordered a statement after the second reading. A user who did not wait for a newer change lost the write nearly every time.

**The fix.** A copier now confirms its whole definition, against a catalog that is newer than its fetch. One that is cut off cannot, and one that was frozen after it did holds only messages from before the `ALTER`.
And a statement that writes such a table [waits](../crates/cluster/gateway/src/rereading.rs) until the earlier readings are shut out and all that they met has been passed. The table's saved progress shows both, so nothing new is stored.
A tester (a model) then lost a write by running it before the `ALTER`, and its `COMMIT` after. So a commit waits too.

| Option | Why not |
|---|---|
| Only confirm the definition | It mends the test, but `ALTER` and then `UPDATE` still loses the write. |
| Have `ALTER` wait for the reading | It would hang while the brokers or the registry are down, and other sessions could still write. |
| Spare the keys that were written since the `ALTER` | Nothing records which those are. |

**The cost.** After `SET` or `RESET`, writes of that table wait for the reading, and fail with `55000` after 60 s. So they fail while its topic is gone. Records that a producer posts are not held back.

**The tests.** [`test_second_readings.py`](../tests/topics/test_second_readings.py). All six were seen to fail without the fix. [The model](../crates/front/connectors/src/settling/tests/model.rs) now lets no `SET` undo a write that a gateway would have let through.
