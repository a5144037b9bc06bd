# The overall top 50 stopped once memory was full

**Found by** a reviewer (a model), in a run of the main job that went on until rows froze. [Two more runs](full-memory-top-n.md) traced it.

**How it showed.** From about 272 s, the top 50 of `task_peaks` by `matches` published nothing until the feed ended. The p99 was 24 to 57 s.

**The cause** was a chain. A search changed its tally by starting a second one, whose scan shared its rounds. Those rounds waited for the disk, so the lane fell seconds behind.
A full worker then gave up its version, which restarted every scan in every cell, under a threshold that had gone stale. No scan ended before the next loss.

**The fix** breaks each link by itself. [The design](searches-that-go-on.md) has the options and the figures.

| Rule | Test | Without the fix |
|---|---|---|
| A tally changes its precision in place, behind one small page for each version. | `a_tally_becomes_finer_and_coarser_in_one_search_that_misses_no_version` | A second search is opened, and changes lanes |
| A costly tally is opened in its new lane before its readers go there. | `a_tally_that_proves_costly_is_opened_apart_before_its_readers_go_there` | Its reader misses versions |
| A scan that lacks a block ends its page, if another reader waits. | `no_reader_waits_for_the_disk_because_of_a_scan_for_another` | 25 reads wait for the disk |
| Frozen slices are opened a page at a time. | `many_frozen_slices_are_opened_over_several_versions` | One request opens them all |
| The rounds that complete a large search go on at later versions. | `a_selection_that_is_slow_to_open_does_not_keep_its_version_for_all_its_rounds` | It keeps one version for more than four rounds |
| Only a cell that has lost a version, or its watches, is scanned again. | `a_cell_that_loses_a_version_restarts_no_scan_in_the_others`, `a_cell_that_has_lost_its_watches_is_the_only_one_to_be_scanned` | Both find every cell read again |
| Only the worker that cannot afford a subscription's version lets it go. | `a_subscription_keeps_its_version_unless_this_worker_is_the_one_that_cannot_afford_it` | The cell lets the version go |
| A scan follows the leaders, and tightens its threshold as it goes. | `a_scan_does_not_keep_a_threshold_that_the_leaders_have_left_behind` | Cells announce nearly every part |

Each was run with only its own rule switched off. They are in [`progress.rs`](../crates/engine/serve/tests/reads/progress.rs), [`frozen.rs`](../crates/engine/serve/tests/reads/frozen.rs) and [`hosted.rs`](../crates/cluster/worker/src/hosted.rs).
`a_top_n_stays_exact_whatever_happens_while_its_precision_changes` checks every version while groups rise, fall, freeze and lose their cells.

**The cost.** Requests and reports each gain a field, so gateways and workers must be upgraded together, as this release needs anyway. Nothing stored has changed.
A gateway keeps the key of every group whose ceilings reach half of the threshold. A scan beside other readers takes up to four times as many rounds.
