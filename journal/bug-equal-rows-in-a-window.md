# A window over many equal rows ended its router at every start

An independent tester (a model) found this.

**How it showed.** A router passed 2.5 GB, and was killed again after each restart.

**The cause.** Every copy of a row was written out with no pause, and memory is measured only at pauses.

**The fix.** Those loops now pause, so the limit on a view's expressions applies. A critical view is exempt from that limit, so a second fix followed:

- A partition holds each different row once, with the number of its copies. Results are computed for 128K copies at a time.
- Copies whose results the dependent cannot tell apart become one change with a weight.
- If they all differ, as with `row_number`, the changes are as many as the copies. Work that has taken over 512 MB is now given up, even a critical view's, once the machine has almost no memory left.
  The view is then detached, with that reason, and the router lives. No test covers this last step.

**The tests.** The last of [`test_wide_answers.py`](../tests/isolation/test_wide_answers.py) was seen to fail without the second fix, at 996 MiB.
[`ordered_tests.rs`](../crates/engine/derive/src/ordered_tests.rs) compares copies with as many separate rows.

**The cost.** One count and one binary search for each copy. An aggregate starts again for each 128K copies.
