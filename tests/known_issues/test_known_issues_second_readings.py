"""A table should take no new change until it has read its topic again. See journal/bug-update-just-after-set.md."""

from pathlib import Path

import pytest

from support.followed_topics import Changes
from support.harness import Cluster, Kafka
from support.stalls import StillWrong, should_be

TURNS = 12


@pytest.mark.xfail(reason="the earlier reading goes on for a moment", strict=False, raises=StillWrong)
def test_an_update_outlasts_a_set_once_newer_changes_have_been_seen(tmp_path: Path, kafka: Kafka) -> None:
    topic = Changes(kafka, 1)
    source = f"kafka_topic = '{topic.name}', kafka_brokers = '{kafka.bootstrap}', format = 'plain', key_partition = 'fixed'"
    with Cluster(tmp_path, workers=1) as cluster:

        def copy(key: int) -> None:
            topic.send([(key, {"id": key, "v": 0})], 0)
            cluster.await_rows(f"SELECT v FROM t WHERE id = {key}", [(0,)])

        cluster.sql(f"CREATE TABLE t (id INT PRIMARY KEY, v INT) WITH ({source})")
        for turn in range(TURNS):
            copy(3 * turn)
            cluster.sql("ALTER TABLE t " + ("RESET (epoch)" if turn % 2 else "SET (epoch = 'ms')"))
            copy(3 * turn + 1)
            cluster.sql(f"UPDATE t SET v = 1 WHERE id = {3 * turn}")
            # An added column's reading overwrites nothing, and no earlier one can take the next change.
            cluster.sql(f"ALTER TABLE t ADD c{turn} INT")
            copy(3 * turn + 2)
            should_be(cluster.sql(f"SELECT v FROM t WHERE id = {3 * turn}"), [(1,)])
