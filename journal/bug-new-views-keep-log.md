# New views kept the log from being trimmed

**How it showed.** With a new view every 8 s, a retention of 2 s never trimmed anything.

**The cause and the fix.** Trimming waited until every view had checkpoints, and some view was always new. A move of the origin now [waits only for the views that there were](../crates/cluster/control/src/retention.rs) when it began.

**The test.** `test_views_that_keep_being_created_do_not_hold_back_trimming` in [`test_isolation.py`](../tests/test_isolation.py).

**Checked again.** Trimming goes on, but later than without new views, since they get a grace of four checkpoints. At 1.2 MB a second nothing was trimmed in the first 77 s, which still misses the 60 MB that the first report allowed. From then until 185 s it was trimmed three times, and the log held 64 to 103 MB.
