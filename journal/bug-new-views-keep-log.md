# New views kept the log from being trimmed

**How it showed.** With a new view every 8 s, a retention of 2 s never trimmed anything.

**The cause and the fix.** Trimming waited until every view had checkpoints, and some view was always new. A move of the origin now [waits only for the views that there were](../crates/cluster/control/src/retention.rs) when it began.

**The test.** `test_views_that_keep_being_created_do_not_hold_back_trimming` in [`test_isolation.py`](../tests/isolation/test_isolation.py).

**Checked again.** Trimming went on, but new views had a grace of four checkpoints. At the default interval nothing was trimmed in the first 77 s, and at 1.2 MB a second the log held up to 103 MB.
The grace now also ends after 10 s. The unit test `rare_checkpoints_give_new_views_no_longer_grace` in `retention.rs` covers that.

**The cost.** Of several views that are created over more than 10 s, the later ones may be refused sooner for needing input that is past its retention. The stored format is 25.
