# One worker's hung disk stopped all input

**Who found it.** A tester (a model), by freezing the file system of one full worker of three.

**How it showed.** After about 50 s every request got 429 for that worker's memory, until the disk returned. Nothing named the disk. With the same disk full, the cluster went on.

**The cause.** Writes of segments take turns, and waited without limit. So the disk never counted as full, and segments that the store already had stayed in memory.

**The fix.** While one write has taken 5 s, those behind it fail, and the worker goes on as with a full disk. Its log names the folder. The write itself is not given up, since a disk that is merely slow would then never take a segment.
Freeing a copy now has one thread of its own. Each freeing on a frozen disk used to hold one of the threads that checkpoints need.

**The test.** `writes_fail_while_an_earlier_one_hangs`, in [`disk.rs`](../crates/storage/checkpoint/src/disk.rs). It was seen to fail without the limit.
