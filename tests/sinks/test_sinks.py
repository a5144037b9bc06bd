"""Sinks deliver every change of a view to a web server or to Kafka, whatever fails meanwhile."""

import json
import signal
from pathlib import Path

import pytest
from confluent_kafka import Consumer, TopicPartition
from psycopg import errors

from support.harness import Cluster, Kafka, eventually, patiently
from support.receivers import ALERTS, STATE, Received, Webhook, flash, webhook  # noqa: F401
from support.secured import Credentials, SecuredCluster
from support.topics import Topic


def test_no_short_alert_is_missed_while_the_receiver_is_down_and_nodes_are_lost(tmp_path: Path, webhook: Webhook) -> None:
    def sender() -> int:
        return int(eventually(lambda: cluster.sql("SELECT gateway FROM skewproof.sinks")[0][0])[-1])

    with Cluster(tmp_path, "--gateways", 2, "--checkpoint-interval-ms", 500, workers=3) as cluster:
        cluster.sql(f"{ALERTS}; INSERT INTO s VALUES (0, 1)")
        cluster.sql(f"CREATE SINK pager FROM alerts {webhook.options}")
        story = [(0, 1), *flash(cluster, 1)]
        eventually(lambda: webhook.story() == story)
        webhook.status = 307
        story += flash(cluster, 2)
        cluster.await_rows(STATE, [("failing", 2)])
        assert b'skewproof_sink_up{sink="pager"} 0' in cluster.request("GET", "/metrics")[1]
        assert "secret" not in repr(cluster.sql("SELECT * FROM skewproof.sinks"))

        for key, number in (3, signal.SIGKILL), (4, signal.SIGSTOP):
            victim = sender()
            cluster.kill(f"gateway-{victim}", number)
            story += flash(cluster, key, gateway=1 - victim)
            cluster.await_rows(STATE, [("failing", len(story) - 3)], gateway=1 - victim)
            if number == signal.SIGSTOP:
                cluster.kill(f"gateway-{victim}", signal.SIGCONT)
            cluster.await_rows(
                "SELECT count(*) FROM skewproof.nodes WHERE role = 'gateway' AND state = 'up'", [(2,)], gateway=victim
            )
            cluster.await_rows("SELECT gateway FROM skewproof.sinks", [(f"gateway-{victim}",)])
        for key, name in enumerate(["worker-0", "router-0", "coordinator-0"], 5):
            cluster.kill(name)
            story += flash(cluster, key)
        cluster.await_rows(STATE, [("failing", len(story) - 3)])
        cluster.crash()
        cluster.start()
        webhook.status = 200
        cluster.await_rows(STATE, [("live", 0)])
        assert webhook.story() == story and webhook.paths == {"/hooks/secret"}


def test_past_the_backlog_the_receiver_is_told_and_gets_the_net_change(tmp_path: Path, webhook: Webhook) -> None:
    with Cluster(tmp_path, workers=1) as cluster:
        cluster.sql("CREATE TABLE t (k INT PRIMARY KEY, n INT, pad TEXT)")
        cluster.sql("INSERT INTO t SELECT k, 0, repeat('x', 100000) FROM generate_series(1, 5) AS keys (k)")
        webhook.status = 500
        cluster.sql(f"CREATE SINK copy FROM t {webhook.options}")
        # Otherwise the first update could be part of the sink's first version.
        cluster.await_rows("SELECT backlog FROM skewproof.sinks", [(5,)])
        for n in range(1, 46):
            patiently(lambda: cluster.sql("UPDATE t SET n = n + 1"))
            if n < 15:  # Otherwise they could come faster than they are saved, which is a gap too.
                cluster.await_rows("SELECT backlog FROM skewproof.sinks", [(5 + 10 * n,)])
        webhook.status = 200
        eventually(lambda: webhook.rows() == cluster.sql("SELECT * FROM t ORDER BY k"))
        changes = webhook.changes()
        gap = next(at for at, change in enumerate(changes) if change.get("gap"))
        assert {it["row"]["n"] for it in changes[:gap]} >= set(range(15))
        cluster.await_rows('SELECT count(*) < 20 FROM "sinks#outbox"', [(True,)])
        cluster.crash()
        cluster.start()
        patiently(lambda: cluster.sql("DELETE FROM t WHERE k > 1"))
        eventually(lambda: webhook.rows() == cluster.sql("SELECT * FROM t"))


def test_a_view_that_was_too_large_for_a_while_is_not_sent_twice(tmp_path: Path, webhook: Webhook) -> None:
    with Cluster(tmp_path, workers=1) as cluster:
        cluster.sql("CREATE TABLE t (k INT PRIMARY KEY, pad TEXT); INSERT INTO t VALUES (-1, 'stays'), (-2, 'goes')")
        cluster.sql(f"CREATE SINK copy FROM t {webhook.options}")
        eventually(lambda: len(webhook.rows()) == 2)
        # JSON takes six bytes for each of these characters.
        patiently(lambda: cluster.sql("INSERT INTO t SELECT k, repeat('\x01', 100000) FROM generate_series(1, 120) AS keys (k)"))
        cluster.await_rows("SELECT error LIKE '%64 MiB%' FROM skewproof.sinks", [(True,)])
        patiently(lambda: cluster.sql("DELETE FROM t WHERE k <> -1; INSERT INTO t VALUES (-3, 'comes')"))
        eventually(lambda: (-3, "comes") in webhook.rows())
        assert webhook.rows() == [(-3, "comes"), (-1, "stays")]


def test_a_sink_follows_its_view_until_one_of_them_is_dropped(tmp_path: Path, webhook: Webhook) -> None:
    text = 'a "quote", a \\ and },{'
    with Cluster(tmp_path, workers=1) as cluster:
        cluster.sql(f"{ALERTS}; INSERT INTO s VALUES (1, 1); CREATE SINK pager FROM alerts {webhook.options}")
        cluster.sql("ALTER MATERIALIZED VIEW alerts RENAME TO pages")
        cluster.sql(f"CREATE OR REPLACE MATERIALIZED VIEW pages AS SELECT k, '{text}' AS why FROM s")
        eventually(lambda: webhook.rows() == [(1, text)])
        for statement, why in {
            "DROP MATERIALIZED VIEW pages": "sink pager depends",
            "DROP MATERIALIZED VIEW pages CASCADE": "sink pager depends",
            "DROP STREAM s CASCADE": "sink pager depends",
            f"CREATE SINK pager FROM pages {webhook.options}": "already exists",
            f"CREATE SINK other FROM s {webhook.options}": "not a materialized view",
            "CREATE SINK other FROM pages WITH (webhook = 'nowhere')": "must be a URL",
            "CREATE SINK other FROM pages": "either webhook",
            'DROP TABLE "sinks#outbox"': "belongs to the sinks",
            'ALTER TABLE "sinks#outbox" DROP body': "belongs to the sinks",
            'DELETE FROM "sinks#outbox"': "only sinks",
            "DROP SINK other": "does not exist",
        }.items():
            with pytest.raises(errors.DatabaseError, match=why):
                cluster.sql(statement)
        cluster.sql("DROP STREAM s CASCADE FORCE")
        assert cluster.sql("SELECT sink FROM skewproof.sinks UNION ALL SELECT view FROM skewproof.views") == []


def test_a_topic_gets_every_change_although_its_brokers_were_down(tmp_path: Path) -> None:
    with Kafka(tmp_path / "kafka") as kafka, Cluster(tmp_path / "cluster", workers=1) as cluster:
        topic, received = Topic(kafka, 1), Received()
        create = f"CREATE SINK out FROM alerts WITH (kafka_brokers = '{kafka.bootstrap}', kafka_topic = '%s')"
        cluster.sql(ALERTS)
        with pytest.raises(errors.DatabaseError, match="does not exist"):
            cluster.sql(create % "missing")
        cluster.sql(create % topic.name)
        story = flash(cluster, 1)
        cluster.await_rows("SELECT delivered FROM skewproof.sinks", [(2,)])
        kafka.script("kill")
        story += flash(cluster, 2)
        cluster.await_rows(STATE, [("failing", 2)])
        cluster.kill("gateway-0")
        kafka.script("start")
        consumer = Consumer({"bootstrap.servers": kafka.bootstrap, "group.id": "test", "enable.auto.commit": False})
        consumer.assign([TopicPartition(topic.name, 0, 0)])

        def has_all() -> bool:
            received.arrivals += [json.loads(it.value()) for it in consumer.consume(100, 0.2) if not it.error()]
            return received.story() == story

        eventually(has_all)
        consumer.close()


def test_a_user_may_name_only_the_addresses_that_an_administrator_allows(tmp_path: Path, webhook: Webhook) -> None:
    credentials = Credentials(tmp_path / "credentials")
    credentials.add_user("ann", "--create-views", "--sink-to", f"{webhook.base}/hooks/*")
    credentials.add_user("bob", "--create-views")
    with SecuredCluster(tmp_path / "cluster", credentials, workers=1) as cluster:
        cluster.sql(f"{ALERTS}; INSERT INTO s VALUES (1, 1)")
        with cluster.connect(user="ann") as ann, cluster.connect(user="bob") as bob:
            ann.execute(f"CREATE SINK pager FROM alerts {webhook.options}")
            for user, statement in [
                (ann, f"CREATE SINK other FROM alerts WITH (webhook = '{webhook.base}/hooks/../admin')"),
                (bob, f"CREATE SINK other FROM alerts {webhook.options}"),
                (bob, "DROP SINK pager"),
                (bob, "ALTER SINK pager PAUSE"),
                (ann, f"ALTER SINK pager SET (webhook = '{webhook.base}/admin')"),
            ]:
                with pytest.raises(errors.InsufficientPrivilege):
                    user.execute(statement)
            eventually(lambda: webhook.rows() == [(1,)])
            ann.execute("ALTER SINK pager PAUSE")
            ann.execute("DROP SINK pager")
