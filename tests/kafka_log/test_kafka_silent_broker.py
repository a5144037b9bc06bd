"""A broker takes the nodes' connections, and answers only the other brokers. See journal/bug-silent-broker.md."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

from confluent_kafka import KafkaException
from confluent_kafka.admin import AdminClient

from support.broker_disks import NODES, Brokers
from support.complaints import create_with_one_copy
from support.harness import Cluster, eventually, ndjson
from support.silent_brokers import Mutes, leaders

# Enough for every input partition to have some.
PRODUCERS = 24


def delete_lone_topic(kafka):
    with contextlib.suppress(KafkaException):
        admin = kafka.client(AdminClient)
        admin.delete_topics(["lone"])["lone"].result()
    return all(found and "lone" not in found for found in map(kafka.partitions, NODES))


def test_a_silent_broker_makes_a_gateway_unready_until_it_can_stand_aside(tmp_path):
    with Brokers(tmp_path / "kafka") as kafka, Mutes(kafka) as relays:
        with Cluster(tmp_path / "up", "--input-partitions", 3, workers=1, kafka=relays) as cluster:
            cluster.sql("CREATE STREAM s (n INT); CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM s")
            # Versions then keep coming, so nothing else shows the fault.
            silent = min(eventually(lambda: (leaders(kafka, "-input") & set(NODES)) - leaders(kafka, "-control")))
            eventually(lambda: create_with_one_copy(kafka, silent))
            eventually(lambda: "lone" in kafka.partitions(silent))
            relays.muted = list(relays.ports)[silent - 1]

            def says_why():
                with ThreadPoolExecutor(PRODUCERS) as pool:
                    pool.map(lambda producer: cluster.post("s", f"p{producer}", 0, ndjson([{"n": 0}])), range(PRODUCERS))
                status, reason = cluster.request("GET", "/readyz")
                return status == 503 and f"no answer from broker {silent}".encode() in reason

            # If a busy machine has cost it the lead, Kafka gives that back within a minute.
            eventually(says_why)

            eventually(lambda: delete_lone_topic(kafka))
            for producer in range(PRODUCERS):
                cluster.produce("s", f"p{producer}", 0, ndjson([{"n": 0}]))
            cluster.await_rows("SELECT * FROM v", [(PRODUCERS,)])
            eventually(lambda: cluster.request("GET", "/readyz")[0] == 200)
