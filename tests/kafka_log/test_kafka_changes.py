"""What an operator, or a fault, may do to the topics of the log and to those that streams read."""

import signal
import socket
import subprocess

import pytest

from support.harness import Cluster, Kafka, eventually, ndjson
from support.own_topics import VIEW, OneCopy, OwnTopics
from support.topics import COUNTS, PROGRESS, REJECTED, Topic, once_each

STATE = "SELECT source_state FROM skewproof.streams WHERE stream = 's'"


def send_round(cluster, number, producers=40):
    for producer in range(producers):
        cluster.produce("s", f"p{producer}", number, ndjson([{"n": producers * number + producer}]))


def test_partitions_that_are_added_to_the_log_change_nothing(tmp_path, kafka):
    with Cluster(tmp_path, "--input-partitions", 4, "--no-restart", workers=2, kafka=kafka) as cluster:
        cluster.sql(f"CREATE STREAM s (n INT); {VIEW}")
        send_round(cluster, 0)
        topics = OwnTopics(cluster, kafka)
        topics.grow("input", 8)
        cluster.kill("gateway-0")
        cluster.revive("gateway-0")
        send_round(cluster, 0)
        send_round(cluster, 1)
        cluster.await_rows(COUNTS, once_each(range(80)))

        topics.grow("control", 2)
        cluster.stop()
        cluster.start()
        for number in range(3):
            send_round(cluster, number)
        cluster.await_rows(COUNTS, once_each(range(120)))


def test_every_codec_is_read_from_a_topic(tmp_path, kafka):
    topic, codecs = Topic(kafka, partitions=1), ["gzip", "zstd", "snappy", "lz4", "none"]
    for turn, codec in enumerate(codecs):
        settings = {"compression.type": codec, "linger.ms": 1000}
        topic.write(range(100 * turn, 100 * turn + 100), producer=topic.new_producer(settings))
    with Cluster(tmp_path, workers=2) as cluster:
        topic.read_into(cluster)
        cluster.await_rows(COUNTS, once_each(range(100 * len(codecs))))


def test_the_brokers_may_compress_the_log(tmp_path, kafka):
    with Cluster(tmp_path, workers=2, kafka=kafka) as cluster:
        cluster.sql(f"CREATE STREAM s (n INT); {VIEW}")
        topics = OwnTopics(cluster, kafka)
        for number, codec in enumerate(["snappy", "lz4", "gzip", "zstd"]):
            for part in ("input", "control"):
                topics.set(part, "compression.type", codec)
            send_round(cluster, number)
        cluster.stop()
        cluster.start()
        cluster.await_rows(COUNTS, once_each(range(160)))


def test_no_record_is_acknowledged_while_the_logs_topics_are_too_weak(tmp_path):
    # The guard would not let them be weakened, but a managed service has none.
    with Kafka(tmp_path / "kafka", "--unguarded") as kafka, Cluster(tmp_path / "up", workers=2, kafka=kafka) as cluster:
        cluster.sql(f"CREATE STREAM s (n INT); {VIEW}")
        topics, record = OwnTopics(cluster, kafka), ndjson([{"n": 0}])
        cluster.produce("s", "p", 0, record)
        changes = [("input", "min.insync.replicas", "1", "2"), ("control", "retention.ms", "604800000", "-1")]
        for number, (part, name, weak, strong) in enumerate(changes, 1):
            topics.set(part, name, weak)
            eventually(lambda: f"{name} is {weak}" in str(cluster.post("s", "p", 0, record)[1].get("error")))
            cluster.await_rows(COUNTS, once_each(range(number)))
            topics.set(part, name, strong)
            cluster.produce("s", "p", number, ndjson([{"n": number}]))
        cluster.await_rows(COUNTS, once_each(range(3)))


def test_records_deleted_before_the_first_was_copied_are_reported(tmp_path, kafka):
    topic = Topic(kafka, partitions=1)
    with Cluster(tmp_path, workers=2) as cluster:
        topic.read_into(cluster)
        cluster.await_rows(PROGRESS, [(0, "")])
        cluster.stop()
        topic.write(range(10))
        topic.delete_before(4)
        cluster.start()
        cluster.await_rows(COUNTS, once_each(range(4, 10)))
        cluster.await_rows(REJECTED, [(0, 3, "offsets 0 to 3 were deleted before they were copied", None)])


def test_the_share_of_a_gateway_that_cannot_reach_the_topic_is_copied_by_another(tmp_path, kafka):
    topic = Topic(kafka, partitions=4)
    with Cluster(tmp_path, "--gateways", 2, "--no-restart", workers=2, kafka=kafka) as cluster:
        with socket.create_server(("127.0.0.1", 0)) as silent:
            cluster.kill("gateway-1")
            command = [*cluster.node("gateway-1")["command"], "--source-kafka", f"127.0.0.1:{silent.getsockname()[1]}"]
            cluster.by_hand.append(subprocess.Popen(command))
            topic.read_into(cluster)
            cluster.await_rows(STATE, [("failing",)])
            for partition in range(4):
                topic.write(range(10 * partition, 10 * partition + 10), partition)
            cluster.await_rows(COUNTS, once_each(range(40)))


@pytest.mark.timeout(900)
def test_records_written_at_the_offsets_of_a_lost_tail_count_once(tmp_path):
    with Kafka(tmp_path / "kafka") as kafka, Cluster(tmp_path / "up", workers=2) as cluster:
        topic = OneCopy(kafka)
        topic.write(range(100))
        size = topic.segment().stat().st_size
        topic.write(range(100, 400))
        topic.read_into(cluster)
        cluster.await_rows(COUNTS, once_each(range(400)))

        # The copier sleeps through the loss, and wakes to a partition that is longer than before.
        cluster.kill("gateway-0", signal.SIGSTOP)
        topic.cut_to(size)
        topic.write(range(400, 800))
        cluster.kill("gateway-0", signal.SIGCONT)
        cluster.await_rows(COUNTS, once_each(range(800)))
        cluster.await_rows(PROGRESS, [(500, "")])
        longer = topic.history()

        # It sees this one happen, and the partition stays shorter.
        topic.cut_to(size)
        cluster.await_rows(f"{STATE} AND source_error LIKE '%has lost records%'", [("failing",)])
        topic.write([*range(800, 810), "bad"])
        cluster.await_rows(STATE, [("live",)])
        cluster.await_rows(COUNTS, once_each(range(810)))

        cluster.crash()
        cluster.start()
        topic.write([810])
        cluster.await_rows(PROGRESS, [(112, "")])
        cluster.await_rows(COUNTS, once_each(range(811)))
        cluster.await_rows(REJECTED, [(0, 110, "expected a JSON object", "bad")])

        # A tail that was lost comes back, as when a second unclean election undoes the first.
        topic.return_to(longer)
        topic.write([811])
        cluster.await_rows(PROGRESS, [(501, "")])
        cluster.await_rows(COUNTS, once_each(range(812)))
        assert cluster.sql(REJECTED) == [(0, 110, "expected a JSON object", "bad")]
