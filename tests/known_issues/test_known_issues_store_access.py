"""The leader and a worker both lack the checkpoint store. See journal/bug-worker-without-store.md."""

from support.checkpoints import QUICK, Counts
from support.harness import Cluster, eventually
from support.stalls import known_issue
from support.store_access import restart_without_store


@known_issue("only the leader can vouch for the store")
def test_a_recovery_goes_on_beside_a_leader_and_a_worker_that_cannot_read_the_store(tmp_path):
    with Cluster(tmp_path, *QUICK, "--no-restart", workers=2) as cluster:
        Counts(cluster).await_trimming()
        for name in "coordinator-0", "worker-0":
            restart_without_store(cluster, name)
        cluster.await_rows("SELECT count(*) FROM skewproof.nodes WHERE role = 'worker' AND state = 'up'", [(2,)])
        cluster.kill("worker-1")
        cluster.revive("worker-1")
        states = lambda: cluster.sql("SELECT DISTINCT state FROM skewproof.views")
        eventually(lambda: states() == [("lagging",)], seconds=10)
        eventually(lambda: states() == [("live",)], seconds=20)
