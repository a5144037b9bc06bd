# A commit went on after a hang-up that waited behind a pipeline

**Who found it.** A tester (a model).

**How it showed.** A client sent an `INSERT` and a megabyte of further statements to a paused gateway, and closed its connection. A read through another gateway lacked the row, which appeared when the first woke.

**The cause.** [A commit asks the kernel](announced-commits.md) whether its client has hung up. But the end of a stream comes after all its bytes, and the client's machine cannot send those while the gateway's window is full.

**The fix.** That machine answers any byte for a closed connection with a reset. So if bytes are unread after its announcement, a commit [sounds its client](../crates/front/postgres/src/wire/hang_ups.rs): the session repeats a `ParameterStatus`, which the protocol allows at any time. The commit waits for two of the connection's shortest round trips and 2 ms, and then asks the kernel as before.

| option | against |
|---|---|
| Read ahead until the end shows | A client that is still there can send without end, and one that has left may have megabytes queued. |
| Wait for the message to be acknowledged | That needs no clock. But a kernel may put an acknowledgement off for 40 ms or more, while the commit's batch and its readers wait. A reset is never put off. |
| Send a byte of urgent data, which needs no help from the session | A second one can push the first into the stream. |

**What is left.** A reset that is lost or late is a broken link, and [that still hides a hang-up](announced-commits.md#what-remains). A client that has closed only its own half behind a pipeline sends no reset, so its commits go on, and it gets their answers.

**The test.** [`test_pipelined_commits.py`](../tests/tables/test_pipelined_commits.py). Its four kinds of commit were each seen to fail without the fix.

**The cost.** A commit with unread bytes behind it takes about 3 ms more on a local network, and so do those that are decided with it. Any other makes one more system call.
