# End-to-end tests that could fail by chance, and a run that stopped at its first failure

**How it showed.** Two full runs each ended at one Kafka test, so the tests after it were never run, and one of the two messages was lost.
[The races in those tests](bug-kafka-test-races.md) have their own page. The ones here were found by reading, and only the last was seen to fail.

| The cause | The fix |
|---|---|
| Four tests let go of a free port before their server listened on it. | The port stays bound, but not listening, until the tests end. |
| Three tests go by the wall clock, and ran beside five other clusters. | They are marked `alone`, and run when the others have ended. |
| `overload` measures one core, which seven other scenarios shared. | The others may not use that core. |
| The range test read with no retry just after it had killed a worker. | From then on it retries the two errors that a fault allows. |
| Three brokers' disks were copied in turn, so an election could fall between them. | All three are paused first. |
| One of three versions had to have a gap, by luck. | A gap is held open, beside the drawn ones. |
| In a shell's background job Ctrl-C is ignored, so the README's `curl` never ended. | The tests restore the signal before they start anything. |

No limit was changed. `scripts/test` now goes on past a failure, and ends with each failed test's message and the last lines of its nodes' logs.

**The test.** [test_failure_summary.py](../tests/project/test_failure_summary.py) checks that summary.

**The cost.** The tests that run alone add about two minutes.

## Three later failures

| What failed | The cause | The fix |
|---|---|---|
| A node crashed as it ended, in the test of a rolling restart. In a later run, so did `skewproof reference`. | OpenSSL freed its tables at exit while Kafka's threads still used them. That is inferred from the crashes' addresses in `libcrypto`. | OpenSSL is told not to free them. The first fix left out the benchmark's program, so the log's client now does it too. |
| The test of an outage of S3 waited for ever for a warning, in three runs of six. | Only a read that failed within 5 s was logged. Since the client retries eight times, the first failure takes 4 to 5 s or more. The recovery itself was right. | The first failure is always logged. |
| Four fault scenarios, in a run beside six builds, at a load average of 300. | The brokers' controllers took seconds for each event, and timed out. We had trusted `nice` to protect the run, but the kernel first divided the cores evenly among the terminals. | None in the code. A full run needs the host to itself. |
