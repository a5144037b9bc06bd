"""The number of a log's input partitions never changes, and asking for another is not ignored."""

import subprocess

from support.harness import PATIENCE, Cluster


def test_another_number_is_refused_and_another_default_is_not(tmp_path):
    with Cluster(tmp_path, "--input-partitions", 2, workers=1) as cluster:
        cluster.sql("CREATE TABLE t (k INT); INSERT INTO t VALUES (7)")
    command = Cluster(tmp_path, "--input-partitions", 3, workers=1).command()
    ended = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE)
    assert ended.returncode != 0 and "leave out --input-partitions 3" in ended.stdout + ended.stderr
    with Cluster(tmp_path, workers=1) as cluster:
        cluster.await_rows("SELECT * FROM t", [(7,)])
