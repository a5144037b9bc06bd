# A long value that many rows share ended a worker at each checkpoint

An independent tester (a model) found this.

**How it showed.** A table of 4,500 rows that share ten texts of 250 KB took its worker past 2.5 GB.

**The cause.** A cell keeps such a value once, but a saved page had it for each row.

**Two failed attempts.** The new form of column below passed its unit test twice, and the tester's script still ended the worker. The ten texts
made a page larger than a piece may be, so it was divided until each piece had only a few rows, and its own copy of their texts.

**The fix.** [A new form of column](../crates/engine/join/src/repeats.rs) has each shared text of 256 bytes or more once, in saved pages and
between nodes. Saved results do the same. A page of up to 64 MiB is not divided if that would double its size. Frozen segments still have a copy for each row.

**The tests.** `a_long_text_that_rows_share_is_saved_and_sent_once` in [`saved.rs`](../crates/engine/join/tests/model/saved.rs), and the first in
[`test_swollen_requests.py`](../tests/isolation/test_swollen_requests.py).

**The cost.** An earlier release cannot read a page of the new form. Encoding a column of texts takes one more pass over it.
