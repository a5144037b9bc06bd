# Sharing still loses small views that have a range

**How it showed.** Eight views of one row each kept a range within their stream's retention, and so were shared. One record from the future was trimmed from the log.
Over a million rows then came that none of the views selects. The shared view passed the workers' memory limit, and all eight were suspended. `RESUME` failed with 55000, and will until that record is too old.

Even before that, a new view could not read one of them, one that was made critical stayed in the normal shared view, and `DROP` did not ask for `FORCE`.

**The cause.** It is what [the earlier fix](bug-shared-view-lost.md) left. [`outlived_inputs`](../crates/cluster/control/src/replacing.rs) takes a view to need no trimmed input if its range lies within the retention.
A backfill goes by the greatest trimmed value instead. By reading, it also refuses for ever a range whose time does not plainly rise with one column, such as a text that is cast.

**What was tried.** No fix. Sharing no view of a stream that has a retention would cure all but the `DROP`, at the cost of those views' memory and time.

**The test.** `test_small_views_with_a_range_outlive_many_rows_that_none_of_them_selects` in [`tests/test_known_issues_rechecked.py`](../tests/test_known_issues_rechecked.py), which is expected to fail.
