# A backlog brought deleted rows back, and an `ALTER` removed rows that had been put again

Two testers (models) found these in tables with a version column, with no fault.

| How it showed | The cause | The fix |
|---|---|---|
| Rows came back for good, though each put had been acknowledged before its deletion was sent. | [Eras](../crates/cluster/control/src/eras.rs) went by the running time. A deletion in an idle partition was forgotten while the put still waited behind a burst in another. | When an era's time is up, the leader [asks the log](../crates/cluster/coordinator/src/versions/backlog_ends.rs) where each partition ends. The next era begins once the cuts have passed those ends. |
| Confirmed rows were gone when `ADD COLUMN` returned. | The old copy of the table went on beginning eras while the new one was built. So it forgot a deletion and took a put, which the new copy discarded. | Neither copy begins an era while the statement runs. |

Routers could not say where the log ends, since they read only a little ahead. Letting the copies share their eras would have needed builds that can begin one.

**The tests.** [`eras_tests.rs`](../crates/cluster/control/src/eras_tests.rs). It also shows that a log of format 27 replays as it did, since the change is one of the logged `Rules`.

**The cost.** One request for each partition in each era. Deletions are remembered for longer: by five times a backlog's delay, and for as long as a partition cannot be read.

## Why a record that is later than `remember_deletions` still revives its row

Once a deletion is forgotten, a late put looks exactly like the first put of a new key with a low version. Telling them apart takes either every deleted key for ever, or one order of versions across all keys.
The first is what a longer `remember_deletions` gives. The second would refuse every new key of a table whose versions count from 1 for each row.
