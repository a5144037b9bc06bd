# A CREATE that failed because of a suspension left its view

**How it showed.** `CREATE MATERIALIZED VIEW` gave 55000 if the view, or one that it reads, was suspended before it could be read. The view existed all the same,
so running the statement again gave 42P07. In PostgreSQL a failed statement leaves nothing.

**The cause.** The view was kept on purpose, so that its limit could be raised and it could be resumed. But such a view has answered nobody, and resuming it is no different from creating it.

**The fix.** The gateway drops it by its id, as it already did a view whose input is trimmed, and only then gives the error. If it cannot, because the log does not answer, or because
someone has resumed the view or built on it, the error is 08007. A `CREATE ... IF NOT EXISTS` that was waiting for that view fails too, and one that finds an older suspended view leaves it alone.

**The test.** [`tests/test_failed_statements.py`](../tests/test_failed_statements.py).

**The cost.** After such a failure, run `CREATE` again with a higher limit, and not `ALTER` and `RESUME`. The reason is in the error, and no longer in `skewproof.views`. No format has changed.

**What remains.** From reading the code: if the creating gateway stalls while its view goes live, is used and is then suspended, it still drops that view, even if input has been trimmed meanwhile. This has not been reproduced.
