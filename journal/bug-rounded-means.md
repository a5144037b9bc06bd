# A filter or a top-N on a decimal mean could miss a group

**How it showed.** One tester suspected it from the code, and another reproduced it. Two groups both had the mean 10010.3333333333333333. On three workers, `WHERE mean >= ` that number found only one.

**The cause.** A group is looked at only if one of its parts reaches the threshold, since a mean lies between those of its parts. But a quotient has PostgreSQL's scale, which depends on its operands. Each part had 12 places, and so fell short of the whole's 16.

**The fix.** A [part's mean](../crates/engine/serve/src/protocol/search.rs) is widened by a hair, as that of doubles already was.

**The test.** The last in [`test_windows_kept_reads_and_modes.py`](../tests/sql/test_windows_kept_reads_and_modes.py).

**The cost.** Groups whose means agree with the threshold to 13 digits are looked at too, and so is every group whose mean has over 38 digits.
A tester timed a top 3 of 150,000 spread groups with one mean at 3.3 to 4.8 s, against 0.13 s before.

**Exact means are no longer widened**, if they have at most 13 digits. A group's true mean is no better than that of its best part, and rounding it to 16 digits or more cannot carry it past a number that has fewer.
So the keys break such ties again. [`test_tied_means.py`](../tests/sql/test_tied_means.py) has the tester's case.

**What remains.** Ties on a mean that is rounded, such as a third, are still all fetched. We looked for a tighter bound, but a part does not know its group's sum and count, which decide the scale. Of two groups whose
parts are alike, one can really have more digits, and so rank first. [`test_known_issues_answers.py`](../tests/known_issues/test_known_issues_answers.py) shows that, and is expected to fail.
