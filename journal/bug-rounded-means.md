# A filter or a top-N on a decimal mean could miss a group

**How it showed.** One tester suspected it from the code, and another reproduced it. Two groups both had the mean 10010.3333333333333333. On three workers, `WHERE mean >= ` that number found only one.

**The cause.** A group is looked at only if one of its parts reaches the threshold, since a mean lies between those of its parts. But a quotient has PostgreSQL's scale, which depends on its operands. Each part had 12 places, and so fell short of the whole's 16.

**The fix.** A [part's mean](../crates/engine/serve/src/protocol/search.rs) is widened by a hair, as that of doubles already was.

**The test.** The last in [`test_windows_kept_reads_and_modes.py`](../tests/sql/test_windows_kept_reads_and_modes.py).

**The cost.** Groups whose means agree with the threshold to 13 digits are looked at too, and so is every group whose mean has over 38 digits.
A tester timed a top 3 of 150,000 spread groups with one mean at 3.3 to 4.8 s, against 0.13 s before.

**Exact means are no longer widened**, if they have at most 13 digits. A group's true mean is no better than that of its best part, and rounding it to 16 digits or more cannot carry it past a number that has fewer.
So the keys break such ties again. [`test_tied_means.py`](../tests/sql/test_tied_means.py) has the tester's case.

**Nor are most rounded ones.** We had thought that a group's sum and count always decide its mean's scale, so that no part could bound it. But PostgreSQL guesses a quotient's size from its operands' first digits
in base 10,000, and that guess is wrong only if they are equal and the quotient lies from 1 to 2 times a power of 10,000. Anywhere else the scale follows from the quotient alone, and rounding keeps means in order.
The same file has a test with a mean of five and a third.

**What remains.** Ties on a rounded mean in that stretch, such as four thirds, are all fetched. There 16,000 / 12,000 really does get more digits than 4 / 3, and ranks first. [The manual](../docs/using/polling.md#reads-that-are-not-kept) states this limit.
