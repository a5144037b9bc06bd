"""A webhook's sink that has a summary and a backlog in its journal, and a topic's sink that has caught up."""

from support.harness import Cluster, Kafka, patiently
from support.receivers import Webhook
from support.topics import Topic

PROGRESS = "SELECT sink, delivered, backlog, gaps FROM skewproof.sinks ORDER BY sink"
ROWS, PARTITIONS = 1000, 7


def environment(webhook: Webhook) -> dict[str, str]:
    """A stored address cannot have a free port, so the nodes reach `webhook` as their proxy."""
    return {"http_proxy": webhook.base, "no_proxy": "127.0.0.1,localhost"}


def topic(kafka: Kafka) -> Topic:
    return Topic(kafka, PARTITIONS, name="feed", settings={"retention.ms": "-1"})


def fill(cluster: Cluster, kafka: Kafka, webhook: Webhook) -> None:
    """Leaves the rows 1, 2 and 3. The webhook has only the first."""
    topic(kafka)
    cluster.sql("CREATE TABLE t (k INT PRIMARY KEY)")
    cluster.sql("CREATE SINK feed FROM t WITH (kafka_topic = 'feed')")
    cluster.sql("CREATE SINK pager FROM t WITH (webhook = 'http://pager.invalid/')")
    for statement, changes, backlog in [
        (f"INSERT INTO t SELECT k FROM generate_series(1, {ROWS}) k", ROWS, 0),
        ("DELETE FROM t WHERE k > 1", 2 * ROWS - 1, 0),
        ("INSERT INTO t VALUES (2), (3)", 2 * ROWS + 1, 2),
    ]:
        webhook.status = 503 if backlog else 200
        patiently(lambda statement=statement: cluster.sql(statement))
        cluster.await_rows(PROGRESS, [("feed", changes, 0, 0), ("pager", changes - backlog, backlog, 0)])
