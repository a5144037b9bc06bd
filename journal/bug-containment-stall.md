# JSONB's `@>` stopped every worker

An independent tester (a model) found this.

**How it showed.** One short SELECT kept the workers busy for minutes.

**The cause.** The right side was parsed again for each item of the left, which its cost left out.

**The fix.** The right side is parsed once, and its brackets are charged as its commas are. A worker still cannot drop a read inside a row, so another wrong cost would do the same.

**The test.** `a_long_part_is_compared_with_many_items_quickly`. The tester's script holds for workers.

**The cost.** A deeply nested right side reaches `54001` sooner.
