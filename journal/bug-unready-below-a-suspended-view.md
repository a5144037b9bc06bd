# One suspended view makes every gateway unready

**How it showed.** A view that another view read was suspended for its `memory_limit`. From then on `/readyz` answered 503 on every gateway,
saying that the reader was recovering lost cells, although all else was served. A load balancer would take them all out. `up` waited a minute when it was started again.

**The cause.** `Client::health` takes any view that cannot be read for one that has lost cells. A view below a suspended one stays so until that is resumed.

**The fix.** Such views do not count.

**The test.** It is in [test_readiness.py](../tests/operations/test_readiness.py).

**The cost.** None.
