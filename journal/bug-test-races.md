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
