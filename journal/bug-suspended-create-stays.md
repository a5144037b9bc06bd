# A CREATE that failed because of a suspension left its view

**How it showed.** `CREATE MATERIALIZED VIEW` gave 55000 if the view, or one that it reads, was suspended before it could be read. The view existed all the same,
so running the statement again gave 42P07. In PostgreSQL a failed statement leaves nothing.

**The cause.** The view was kept on purpose, so that its limit could be raised and it could be resumed. But such a view has answered nobody, and resuming it is no different from creating it.

**The fix.** The gateway drops it by its id, as it already did a view whose input is trimmed, and only then gives the error. If it cannot, because the log does not answer, or because
someone has resumed the view or built on it, the error is 08007. A `CREATE ... IF NOT EXISTS` that was waiting for that view fails too, and one that finds an older suspended view leaves it alone.

**The test.** [`tests/tables/test_failed_statements.py`](../tests/tables/test_failed_statements.py).

**The cost.** After such a failure, run `CREATE` again with a higher limit, and not `ALTER` and `RESUME`. The reason is in the error, and no longer in `skewproof.views`. No format has changed.

## A gateway that had stalled dropped a view that was in use

**How it showed.** A gateway heard nothing from the log for a second after it had logged a `CREATE`. The view went live, was read through another gateway, and was suspended. The first gateway then dropped it, as if with `FORCE`.

**The cause.** A statement waits for the newest state, and so can miss any number of earlier ones. A suspended view looks the same whether or not it was ever live.

**The fix.** The follower sees every entry, and now [notes which views have been built](../crates/cluster/follower/src/new_views.rs). If the new view ever was, its `CREATE` succeeds.
If the follower has had to skip to a snapshot, and so cannot tell, the view stays and the error is 08007.

**The test.** [`test_dropping.py`](../tests/views/test_dropping.py) holds back the log's replies to the gateway.

**The cost.** Each follower keeps the ids of the views that it has seen created. No format has changed.

A clean-up that is [itself delayed](bug-delayed-drop.md) has no effect on a view that has since been resumed.
