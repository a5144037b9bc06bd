# A suspended gateway acknowledged records into a dropped stream

**How it showed.** A gateway's machine was suspended while a stream was dropped and made again. On waking it gave 200 for records that no view ever held.

**The cause.** It trusted its catalog for 250 ms by its own steady clock, which does not count a suspension.

**The fix.** The lease is gone. Every save is confirmed by a marker that is appended after the records came, at the same time as they are saved.
Requests that wait together share one marker. HTTP, SQL and the topic copiers all save this way.

**The test.** `test_a_gateway_that_was_suspended_acknowledges_nothing_into_a_dropped_stream` in `tests/recovery/test_wrong_clocks.py`, and the simulator's `redefinition`.

**The cost.** A busy gateway appends up to 100 markers a second for ingest, where it appended 4. An acknowledgement may wait 10 ms longer, plus a round trip through
the control log. `CREATE STREAM` no longer waits 275 ms after a drop.

It was measured twice on Kafka, with two gateways and requests of one record, on a machine that was busy with other work. A lone producer's median acknowledgement rose from 30 ms to 55 and 64 ms.
For 32 producers that each wait for their answer, requests a second fell by a quarter and by a third. Versions stayed under 0.25 s old, and the control log grew 8% and 16% faster.
