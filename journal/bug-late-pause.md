# A test went on before its node had stopped

**How it showed.** `test_a_wait_and_an_insert_last_as_long_as_no_version_holds_their_records` failed once, at a load average of about 80. A request had ended although the only router was meant to be paused.

**The cause.** One thread of a process takes `SIGSTOP`, and until that thread has had a core, the others run on. The router can then read the record, and the request rightly succeeds. The failed run did not keep the reply,
but starving only the router's first thread made the same assertion fail 12 times in 12, with a 200.

**The fix.** [The harness](../tests/support/harness.py) waits until every thread has stopped. The same 12 runs then passed. The test also prints the replies if it fails.

**The cost.** None. The engine is unchanged.
