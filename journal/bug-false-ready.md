# `/readyz` said the wrong thing

**How it showed.** With the log dead, or the only router, a gateway that had no input waiting answered 200 for ever, while no read succeeded. And with no fault,
suspending a view that another view reads made every gateway answer 503, so that a load balancer would drop them all.

**The cause.** Readiness was judged from the last control state alone, which stops changing when the log does. A view that waits for a suspended one looked like one that is recovering.

**The fix.** A gateway is not ready while an input partition has no router, or once it has seen no new version for 15 s. Even an idle cluster cuts several a second.
Views that read a suspended one are left out. The metric `skewproof_ready` and its alert follow.

**The test.** The three cases of [`test_readiness.py`](../tests/operations/test_readiness.py).

**The cost.** A dead log is reported only after those 15 s. Without any coordinator, gateways are not ready after 15 s either, though they can still read the last version.
A `--cut-interval-ms` above 15,000 makes them unready between cuts.

**What remains.** A gateway that [gets no answer from a broker](bug-silent-broker.md) that leads an input partition is ready until 10 s after its first write there.
