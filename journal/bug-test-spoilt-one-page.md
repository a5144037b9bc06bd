# A test of a misread store assumed that one wrong bit spoils a whole object

**Who found it.** CI, in [`test_misread_store.py`](../tests/storage/test_misread_store.py).

**How it showed.** The test flipped the middle bit of each stored object, restarted the cluster, and waited for a table and two views to be suspended. One stayed live. On a busy host its first steps did that in 48 runs of 120.

**The cause.** The test was wrong. Each page in a pack has its own checksum, and since d511d466 a recovery reads the pages that it needs even if the checkpoint as a whole was misread. A view whose pages the bit missed came back, as it should.
Our first guess was that the second stream had not been trimmed yet. That can happen too, but the views that stayed live were the others.

**The fix.** The test now flips a bit in every byte, and waits until both streams are trimmed. Its checks and limits are the same. So are those of the test of a sink over a misread store, which shares the helper and had the same assumption.
A new test keeps the single bit: each view must be suspended or exact, and all must come back.
A tester (a model) read the change and found it as strict, but noted that a single wrong bit no longer meets writes, a backup or a sink.

**The test.** With the single bit the old checks failed as above. With every byte, those two modules' six tests of misreading passed 12 times each on that host.
