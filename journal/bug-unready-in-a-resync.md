# Every gateway was unready while one view resynced

**How it showed.** The tester who checked the promises saw `/readyz` at 503 on every gateway for seconds, with no fault. A user had changed the `on_error` of a view that another reads, or created or resumed one.
A load balancer would have taken all the gateways out, although everything else was served.

**The cause.** [Readiness](../crates/cluster/gateway/src/lib.rs) took any grid that could not be read for one that had lost cells.

**The fix.** It asks only whether cells are lost. A source that has lost some still makes the gateways unready by itself.

**The test.** The last in [`test_readiness.py`](../tests/operations/test_readiness.py).

**The cost.** After a fault, a gateway is ready a little before the views below a recovered one can be read. Their reads wait.
