# A write that said it had failed took effect

**How it showed.** An `INSERT`, `COPY` or `CREATE` that was cancelled or timed out gave 57014, and was saved all the same, so a retry counted twice. `ROLLBACK` gave no warning.
A definition whose wait met a fault gave 57P03 or XX001, and a large `COPY` with a bad row gave that row's code after saving the earlier ones.

**The cause.** Interrupting a statement dropped its future, and with it the knowledge that it had appended.

**The fix.** A [`Submission`](../crates/cluster/gateway/src/submission.rs) outlives the future, and is marked before the first append. From then on, an interruption or a fault
gives 08007, and `ROLLBACK` warns. A refusal that the log itself confirms keeps its code. So does the `CREATE` of a view that is suspended while it is built, which
[drops the view again](bug-suspended-create-stays.md).

An error that follows a write in the same string or pipeline keeps its code, since the write has had its own reply. A warning says that the write stays, and so does the error's
message, since most drivers hide warnings. Such strings are not refused, because scripts and tools send several writes in one.

An `INSERT` that reported success after 15 s, unseen, was already cured: `Client::until_visible` has no time limit, and `wait=visible` gives 503 at its own.

**The test.** `tests/tables/test_interrupted_writes.py`. One test interrupts writes while no version can be cut, and another checks 1,000 replies under drawn cancels and timeouts.

**The cost.** Clients see 08007 in place of those other codes. Some pools close a connection on any code of class 08.
