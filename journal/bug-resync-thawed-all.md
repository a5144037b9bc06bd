# A recovery thawed every row that joins a table

An independent tester (a model) found this.

**How it showed.** After a worker's loss, a view of frozen readings joined to a table was suspended for its size.

**The cause.** All rows of the table were inserted at once, with no freezing until the end.

**The fix.** A resync inserts a few rows at a time, and freezes in between. [The cell also bounds what one row thaws](bug-hot-key-thawed-all.md), and that page has the tests and what remains.

**The cost.** Not measured.
