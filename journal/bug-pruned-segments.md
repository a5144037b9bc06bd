# A worker with a full disk loses segments that only old versions need

**How it showed.** In two long runs with frozen rows, a worker logged that its disk had lost a segment, with no fault injected. It was evicted, and its cells were recovered. The logs were not kept.

**The cause, as far as it was reproduced.** A worker whose disk is full drops a segment from memory once a checkpoint has it. But a checkpoint has only the segments of the newest version.
An old version or a [shadow](steps-ahead-of-time.md) can need one for longer, and the store then deletes its only copy. Nobody checked whether the shared host's disk was full in those two runs.

| One worker, with a range that has steps | Lost a segment |
|---|---|
| A sound disk, with or without a transaction that stays open across steps | No |
| A disk that takes no segment | No, in 80 s with six shadows |
| That disk, and that transaction | Yes |

**What it cost.** The transaction failed, and the worker's views waited for a recovery. No answer was wrong, since the newest version's segments are all in the store.

**A sound disk too.** A tester (a model) showed the same after a recovery from a slow store. The store deleted segments that only an open transaction needed, before the worker had copied them.

**The fix.** A manifest goes on listing a segment for as long as the worker holds it and its disk lacks it, even if no page refers to it. The janitor and backups go by manifests, so neither had to change.
Keeping the whole checkpoint that a cell was attached from would not have helped a full disk.

**The test.** [`test_old_segments.py`](../tests/storage/test_old_segments.py), which was an expected failure.

**The cost.** The store keeps those segments until the old version is let go, and the next checkpoint after that.
