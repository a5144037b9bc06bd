# A window over many equal rows ended its router at every start

An independent tester (a model) found this.

**How it showed.** A router passed 2.5 GB, and was killed again after each restart.

**The cause.** Every copy of a row was written out with no pause, and memory is measured only at pauses.

**The fix.** Those loops now pause, so the limit on a view's expressions applies. A critical view is exempt from that limit, and so is not cured.

**The test.** There is no regression test yet. The tester's script holds for a join.

**The cost.** One count for each copy.
