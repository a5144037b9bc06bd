"""One node cannot read a checkpoint store that the others can. See journal/bug-worker-without-store.md."""

import socket
import subprocess

from support.checkpoints import QUICK, TRIMMED, Counts, checkpoints
from support.harness import Cluster, eventually, ndjson
from support.store_access import restart_without_store


def await_blame(cluster, name):
    errors = lambda: [error or "" for _, error in checkpoints(cluster).values()]
    eventually(lambda: any(error.startswith(f"{name} cannot read the store") for error in errors()))


def test_a_recovery_goes_on_beside_a_worker_that_cannot_read_the_store(tmp_path):
    with Cluster(tmp_path, *QUICK, "--no-restart", workers=2) as cluster:
        counts = Counts(cluster)
        counts.await_trimming()
        restart_without_store(cluster, "worker-0")
        cluster.await_rows("SELECT count(*) FROM skewproof.nodes WHERE role = 'worker' AND state = 'up'", [(2,)])
        cluster.kill("worker-1")
        cluster.revive("worker-1")
        states = lambda: cluster.sql("SELECT DISTINCT state FROM skewproof.views")
        eventually(lambda: states() == [("lagging",)], seconds=10)
        eventually(lambda: states() == [("live",)], seconds=20)
        await_blame(cluster, "worker-0")
        counts.check()


def test_a_router_that_cannot_read_the_store_loses_its_partitions(tmp_path):
    with Cluster(tmp_path, *QUICK, "--no-restart", "--routers", 2, workers=2) as cluster:

        def send_to_every_partition(sequence):
            for producer in range(32):
                cluster.produce("everywhere", f"p{producer}", sequence, ndjson([{"k": 1}]))

        cluster.sql(f"CREATE STREAM everywhere (k BIGINT) {TRIMMED}")
        cluster.sql("CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM everywhere")
        # A partition that has had no records is never trimmed, and needs no checkpoint.
        send_to_every_partition(0)
        counts = Counts(cluster)
        counts.await_trimming()
        restart_without_store(cluster, "router-0")
        cluster.kill("worker-1")
        await_blame(cluster, "router-0")
        send_to_every_partition(1)
        cluster.await_rows("SELECT * FROM total", [(64,)])
        counts.check()


def test_a_recovery_soon_goes_on_beside_a_router_whose_requests_hang(tmp_path):
    with Cluster(tmp_path, *QUICK, "--no-restart", "--routers", 2, workers=2) as cluster, socket.create_server(("127.0.0.1", 0)) as silent:
        Counts(cluster).await_trimming()
        settings = tmp_path / "s3"
        settings.write_text(f"endpoint = http://127.0.0.1:{silent.getsockname()[1]}\nallow_http = true\naccess_key_id = a\nsecret_access_key = b\n")
        command = cluster.node("router-0")["command"]
        command[command.index("--checkpoints") + 1] = "s3://bucket/prefix"
        for name in "router-0", "router-1":
            cluster.kill(name)
        cluster.by_hand.append(subprocess.Popen([*command, "--checkpoints-settings", settings]))
        cluster.await_rows("SELECT state FROM skewproof.nodes WHERE node = 'router-0'", [("up",)])
        cluster.revive("router-1")
        errors = "SELECT count(*) > 0 FROM skewproof.checkpoints WHERE error LIKE 'router-0 cannot read%'"
        eventually(lambda: cluster.sql(errors) == [(True,)], seconds=15)


def test_nodes_start_while_a_file_stands_in_their_stores_place_and_use_the_folder_once_it_is_back(tmp_path):
    store, names = tmp_path / "checkpoints", ["coordinator-0", "router-0", "worker-0"]
    with Cluster(tmp_path, *QUICK, "--no-restart", workers=1) as cluster:
        counts = Counts(cluster)
        counts.await_trimming()
        for name in names:
            cluster.kill(name)
        store.rename(tmp_path / "away")
        store.touch()
        for name in names:
            cluster.revive(name)
        eventually(lambda: "cannot be used as a folder" in (checkpoints(cluster)[None][1] or ""))
        assert all(process.poll() is None for process in cluster.by_hand)
        # A link replaces the file in one step, so no node can make a new folder in between.
        (tmp_path / "link").symlink_to(tmp_path / "away")
        (tmp_path / "link").replace(store)
        counts.check()
        counts.await_checkpoints()


def test_a_recovery_goes_on_beside_a_leader_and_a_worker_that_cannot_read_the_store(tmp_path):
    with Cluster(tmp_path, *QUICK, "--no-restart", workers=2) as cluster:
        Counts(cluster).await_trimming()
        for name in "coordinator-0", "worker-0":
            restart_without_store(cluster, name)
        cluster.await_rows("SELECT count(*) FROM skewproof.nodes WHERE role = 'worker' AND state = 'up'", [(2,)])
        cluster.kill("worker-1")
        cluster.revive("worker-1")
        states = lambda: cluster.sql("SELECT DISTINCT state FROM skewproof.views")
        eventually(lambda: states() == [("lagging",)])
        eventually(lambda: states() == [("live",)])
