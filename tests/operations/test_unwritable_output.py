"""A cluster goes on when nothing that `up` prints can be written."""

import subprocess

from support.harness import Cluster, eventually


def test_up_starts_and_restarts_a_node_with_its_output_on_a_full_disk(tmp_path):
    cluster = Cluster(tmp_path, workers=2)
    with open("/dev/full", "w") as full:
        cluster.process = subprocess.Popen(cluster.command(), stdout=full, stderr=full)

    def while_up(condition):
        def attempt():
            assert cluster.process.poll() is None, "`up` has ended"
            return condition()

        eventually(attempt)

    try:
        while_up((tmp_path / "cluster.json").exists)
        cluster.sql_urls, cluster.http_urls = cluster.info()["sql"], cluster.info()["http"]
        cluster.sql("CREATE STREAM s (n INT)")
        cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM s")
        killed = cluster.kill("worker-0")
        while_up(lambda: cluster.node("worker-0")["pid"] not in (killed, None))
        cluster.produce("s", "p", 0, b'{"n": 1}')
        cluster.await_rows("SELECT * FROM v", [(1,)])
    finally:
        code = cluster.stop()
    assert code == 0
