# One answer of a cell could be as large as the whole result

Independent testers (models) found these. [Earlier](bug-wide-pages.md) [fixes](bug-swollen-requests.md) had cured only scans for plain reads.

**How it showed.** Ten texts of 150 KB that joined 2,000 records took a worker to 957 MiB for one subscription, and again after each restart. A read of 150 lists of 1.5 MB took it to 781 MiB.

**The cause.** A cell shares a long text among its rows, but an answer has a copy for each, and is copied twice more on its way out. Only a scan could end early, and only between strides.
A version's changes, an opening by index and all groups of a view with `DISTINCT` or lists went into one answer.

**The fix.** One rule: [an answer has room for 16 MiB](../crates/engine/serve/src/cell/answer_room.rs) of items whose texts have 256 bytes or more.

- A subscription's watch [puts off](../crates/engine/serve/src/cell/watch/putting_off.rs) the groups that find no room, and says that it is scanning until it has reported them. The gateway already published nothing meanwhile, so no message changed.
- A plain read stops at the entry that finds no room. If groups have many entries, its pages go down the groups' hashes instead.
- Groups that are gathered together may list 64 MiB of values. Past that, half of them wait.
- An export's page that one stride overfills is read again row by row.

**What was rejected.** Refusing a large answer was shorter, but would have failed reads that work. Counting narrow items too would have put the main job's crowds off.
A subscription's tally puts nothing off, since the gateway finishes its followed groups even during a scan, and parts of two versions could then raise an error that no version has.

**The tests.** The first two of [`test_wide_answers.py`](../tests/isolation/test_wide_answers.py) were seen to fail without the fix, with the figures above.
[`wide.rs`](../crates/engine/serve/tests/reads/wide.rs) bounds every answer as rows appear, change and vanish. The random model now also runs with answers that have room for one item.

**The cost.** A version whose rows change by more than 16 MiB in a cell [takes several rounds](bug-wide-subscription-starved.md). A read of long lists passes over its cell's keys once for each page.

## What remains

A top-N over groups that span cells asks for all its leaders' parts in one request, and gets them in one answer. If it is by a count or a sum, a version's changes come at once too.
The gateway takes a followed group for complete after that round, so paging those needs a change there. `wide.rs` has the expected failure.
One group is gathered whole, and the keys of frozen rows that are put off are not counted.
