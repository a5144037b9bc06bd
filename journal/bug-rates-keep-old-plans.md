# After an upgrade, some rates kept their old plans

**Found** by a tester (a model), and the second row by a developer (a model). Such a view kept [the mistakes of 0.2.0](bug-wrong-rates.md), so a healthy service could page.

| How it showed | Cause | Fix |
|---|---|---|
| After `ALTER STREAM samples_sent SET (retention = ...)`, the upgrade did not widen the window, and a rate over all of it was refused. | The window was taken to be half the retention. | It is [read from the view's text](../crates/language/sql/src/catalog/outdated.rs). |
| After a renaming under 0.2.0, a rate kept its old interval, and was not even listed as outdated. Only the changelog said so. | An `ALTER` writes the function out, and that text still compiled to the old plan. | [Just that text](../crates/language/sql/src/metrics/released.rs) is bound as its function. |

**Two releases, one text.** The window of 0.2.0 for 309 s is this release's for 300 s, which is why the retention was asked. A stored view has its edition to tell them apart. For a file, the step does so unless the window's seconds
leave 9 to 11 when divided by 12, or are under 24. Only then does the retention still decide. A file that means a view which this release has compiled is left alone.

**Where to recognise the written-out function.** Rewriting texts at the renewal would have missed plain views, and `apply` of an old dump would have brought the old text back. In the binder, one rule serves all three.
The cost is that this one text no longer means what it says. Any edit of it makes it ordinary SQL again. A quantile that was written out still passes over a bucket whose `le` has three digits of exponent.

**The tests** are in [`test_released_metrics.py`](../tests/upgrades/test_released_metrics.py), on clusters that 0.2.0 stored, and in [`metrics.rs`](../crates/language/sql/tests/metrics.rs). They were seen to fail without the fixes.
