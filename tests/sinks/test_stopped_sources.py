"""A sink sends no row of a table that has been proved wrong, even if its view is replaced meanwhile."""

from pathlib import Path

import pytest

from support.followed_topics import Changes, await_stop
from support.harness import Cluster, Kafka, eventually
from support.receivers import Webhook, webhook  # noqa: F401

EVENTS = "format = 'debezium', truncations = 'sent', primary_key = 'immediate'"
REPLACE = "CREATE OR REPLACE MATERIALIZED VIEW keys AS SELECT k FROM"


def event(op: str, key: int) -> tuple[object, object]:
    row = {"after": {"k": key}} if op == "c" else {}
    return key if row else None, {"op": op, **row, "source": {"connector": "postgresql", "ts_ms": key, "lsn": key}}


@pytest.mark.parametrize("is_accepted", [True, False])
def test_it_waits_until_the_rows_are_accepted_or_given_up(
    tmp_path: Path, kafka: Kafka, webhook: Webhook, is_accepted: bool
) -> None:
    topic = Changes(kafka)
    topic.send([event("c", 1)])
    with Cluster(tmp_path, workers=1) as cluster:
        table = topic.table(cluster, "k INT PRIMARY KEY", EVENTS)
        cluster.sql("CREATE TABLE sound (k INT PRIMARY KEY); INSERT INTO sound VALUES (9)")
        cluster.sql(f"{REPLACE} {table}")
        cluster.sql(f"CREATE SINK pager FROM keys {webhook.options}")
        eventually(lambda: webhook.rows() == [(1,)])
        topic.send([event("t", 2)])
        await_stop(cluster, "keys", "was truncated")
        topic.send([event("c", 3)])
        topic.await_copied(cluster, table)
        cluster.sql(f"ALTER TABLE {table} ADD note TEXT")
        cluster.sql(f"{REPLACE} {table} WHERE k > 0")
        if is_accepted:
            cluster.sql(f"ALTER TABLE {table} RESUME")
        cluster.sql(f"{REPLACE} sound")
        eventually(lambda: webhook.rows() == [(9,)])
        assert ((3, 1) in webhook.story(), not webhook.gaps()) == (is_accepted, is_accepted)
