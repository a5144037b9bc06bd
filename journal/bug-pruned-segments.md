# A worker with a full disk loses segments that only old versions need

**How it showed.** In two long runs with frozen rows, a worker logged that its disk had lost a segment, with no fault injected. It was evicted, and its cells were recovered. The logs were not kept.

**The cause, as far as it was reproduced.** A worker whose disk is full drops a segment from memory once a checkpoint has it. But a checkpoint has only the segments of the newest version.
An old version or a [shadow](steps-ahead-of-time.md) can need one for longer, and the store then deletes its only copy. Nobody checked whether the shared host's disk was full in those two runs.

| One worker, with a range that has steps | Lost a segment |
|---|---|
| A sound disk, with or without a transaction that stays open across steps | No |
| A disk that takes no segment | No, in 80 s with six shadows |
| That disk, and that transaction | Yes |

**What it costs.** The transaction fails, and the worker's views wait for a recovery. No answer is wrong, since the newest version's segments are all in the store.

**What would mend it.** A worker could name the segments that it holds only in the store, so that pruning spares them. Or it could give up just the old version. Neither was built.
