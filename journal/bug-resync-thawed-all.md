# A recovery thawed every row that joins a table

An independent tester (a model) found this.

**How it showed.** After a worker's loss, a view of frozen readings joined to a table was suspended for its size.

**The cause.** All rows of the table were inserted at once, with no freezing until the end.

**The fix.** A resync inserts a few rows at a time, and freezes in between. One key whose rows exceed memory still thaws at once, and the snapshot itself is still held whole.

**The test.** There is no regression test yet. The tester's script holds for an ordinary view.

**The cost.** Not measured.
