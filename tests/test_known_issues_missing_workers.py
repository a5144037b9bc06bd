"""A view that needs all its workers. See journal/bug-missing-workers.md."""

from stalls import known_issue
from test_missing_workers import await_spread, filled  # noqa: F401


@known_issue("only the leader that saw a worker go remembers it for long")
def test_a_new_leader_knows_that_a_worker_is_missing(filled):
    cluster = filled.cluster
    cluster.kill("worker-3")
    await_spread(cluster, "big", 3, filled.rows)
    filled.await_checkpoints(4, "big")
    filled.await_checkpoints(4)
    cluster.kill("coordinator-0")
    cluster.revive("coordinator-0")
    filled.check()
    while filled.state() != "suspended":
        filled.send(100)
        filled.await_checkpoints(1)
    assert "lost workers" in cluster.sql("SELECT reason FROM skewproof.views WHERE view = 'big'")[0][0]
