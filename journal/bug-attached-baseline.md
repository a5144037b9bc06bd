# A view's reader took out expired rows twice, after a cell had moved

Found by an independent tester (a model), whose fuzzer compared views with DuckDB while it stopped workers.

**How it showed.** A view had a range and frozen rows, and another view read it. After a worker's SIGTERM or death, the reader lacked rows or had negative counts, for good. The first view stayed right.

**The cause.** A new cell seals the version before its first once more, so that readers can be told what has changed since. An [attached](attaching.md) cell has its checkpoint's time, and only a version moved that on.
If none came between the attachment and the first readable version, that seal still had the rows which had left since the checkpoint. Their departure was then reported again.

**A wrong guess.** Every failing run had [shadows](steps-ahead-of-time.md), so the comparison of a cell with its shadow was searched first. Runs without faults were right, and those without frozen rows too, which left attaching.

**The fix.** The cell is expired as it takes over, to the time of the last version that its stand-in took, or else of its build's start.

**The test.** [`test_attached_ranges.py`](../tests/recovery/test_attached_ranges.py) spaces versions a second apart. No release attached cells, so no stored view is affected.
