# A subscription to a large `COUNT(DISTINCT)` fell far behind

**How it showed.** With 12 million distinct values and ten new records a second, a subscriber to the one-row view got one version in 25 s, and the gateway took over 2.5 GB.

**The cause.** A group that had changed was gathered again with all its distinct values, and a group that spans cells sent them all to the gateway, which merged them all again.
So one record cost time in proportion to what was stored: about 0.6 s of CPU with a million values. A router did the same for a view that reads such a view.

**The fix.**

- A cell [keeps its share](../crates/engine/serve/src/cell/share.rs) of each group with more than 256 entries. It takes each changed entry out as it was at the last version, and puts it in as it is now.
  The group's [other aggregates](../crates/language/aggregate/src/running.rs) are kept in the same way.
- A value that the plan confines to one cell is only counted there, and counts are added. That is decided for each value, so a hot-key split affects only its own value. One-off reads do the same.
- Any other value is sent once, and then only when it changes. The gateway [keeps those merged](../crates/engine/serve/src/gateway/held.rs).
- A router [keeps a large group merged](../crates/engine/derive/src/large_group.rs) for the views that read it.

Rewriting the view as a count over an inner `SELECT DISTINCT` would have been shorter, but a logged definition would then compile to another view than its checkpoints hold.

In the case above the subscriber now gets 624 versions in 25 s, and the gateway stays at the 145 MB that it had before.

**The tests.** The two cost tests of [`test_distinct_subscriptions.py`](../tests/reads/test_distinct_subscriptions.py) took over 2 s of CPU for four records without the fix, against a limit of 1 s.
[`distinct.rs`](../crates/engine/serve/tests/reads/distinct.rs) limits the bytes that cells send. [`random.rs`](../crates/engine/serve/tests/reads/random.rs) checks every version
against a model under deletions, expiry, heavy keys, failing expressions, migrations and lost messages, with even the smallest groups kept.

That file also tests the limit of 54000, at 5,000 values. The model's in-place repartitions split values that its rows really have: they used to be given integers in place of fingerprints.

**Checked again.** A router counted a group that it keeps merged as no work, so one step could finish any number of them, though a percentile goes through all its values.
Each now counts as the values that it goes through, and at least one ([`merger_tests.rs`](../crates/engine/derive/src/merger_tests.rs)).

**The cost.** Messages have format 17. Nothing stored has changed.

- Kept shares take a worker's memory, which is not charged to the view. That is nearly nothing for one `COUNT(DISTINCT)` whose values the plan confines, if rows cannot leave.
  Otherwise it is 8 bytes for each entry that can leave, and about 80 for each value that must be remembered. A router holds about twice as much for a large group as it did.
- A subscription fails with 54000 if its gateway would hold more than 20 million values.

**What is left.**

- Values that may lie in several cells are held twice by the gateway, at about 160 bytes each, for each different subscription. Only an exchange among workers would avoid that.
  Their sum [has a limit](bug-held-memory.md), which is checked once a round's answers have come. The expected failure is in [`test_known_issues_distinct.py`](../tests/known_issues/test_known_issues_distinct.py).
- Each different subscription keeps its own shares. One lane has room in each cell for 64 MiB of them, or for at least two subscriptions to every group if that is more. Beyond it a group is gathered again as before.
- A new subscription, and one whose cells are replaced, reads those cells' values once.
