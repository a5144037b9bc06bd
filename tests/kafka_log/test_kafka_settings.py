"""The guard does not let the log's topics be given settings under which Kafka would delete or lose records."""

import uuid

import pytest
from confluent_kafka import KafkaError, KafkaException
from confluent_kafka.admin import AlterConfigOpType, ConfigEntry, ConfigResource, NewTopic

from support.harness import Cluster, eventually, ndjson
from support.own_topics import VIEW, OwnTopics, succeeds
from support.topics import COUNTS, once_each

WEAK = {
    "retention.ms": "1",
    "retention.bytes": "1",
    "cleanup.policy": "compact",
    "min.insync.replicas": "1",
    "flush.messages": "1000",
    "unclean.leader.election.enable": "true",
    "max.message.bytes": "1000000",
}


def verdict(request):
    """Asks until a controller decides."""

    def decided():
        try:
            [done] = request().values()
            done.result()
            return "accepted"
        except KafkaException as failure:
            return failure.args[0].code() == KafkaError.POLICY_VIOLATION and failure.args[0].str()

    return eventually(decided)


def change(admin, topic, name, value, operation=AlterConfigOpType.SET):
    entry = ConfigEntry(name, value, incremental_operation=operation)
    return verdict(lambda: admin.incremental_alter_configs([ConfigResource("topic", topic, incremental_configs=[entry])]))


@pytest.mark.filterwarnings("ignore:alter_configs")
def test_acknowledged_records_outlast_every_attempt_to_weaken_the_log(tmp_path, kafka):
    flags = ["--input-partitions", 1, "--checkpoint-interval-ms", 600_000]
    with Cluster(tmp_path, *flags, workers=2, kafka=kafka) as cluster:
        cluster.sql("CREATE STREAM s (n INT)")
        cluster.produce("s", "p", 0, ndjson({"n": n} for n in range(10)))
        topics = OwnTopics(cluster, kafka)
        admin = topics.admin
        for topic in (f"{topics.prefix}-input", f"{topics.prefix}-control"):
            for name, value in WEAK.items():
                assert f"unless {name} stays" in change(admin, topic, name, value)
                assert f"unless {name} stays" in change(admin, topic, name, None, AlterConfigOpType.DELETE)
            assert "cleanup.policy" in change(admin, topic, "cleanup.policy", "compact", AlterConfigOpType.APPEND)
            # The older request resets every setting that it leaves out, the retention among them.
            whole = ConfigResource("topic", topic, {"compression.type": "lz4"})
            assert "is a Skewproof log" in verdict(lambda: admin.alter_configs([whole]))
            assert change(admin, topic, "max.message.bytes", str(40 << 20)) == "accepted"
        cluster.sql(VIEW)
        cluster.await_rows(COUNTS, once_each(range(10)))

        namesake = f"sensor-{uuid.uuid4().hex}-input"
        wanted = NewTopic(namesake, 1, 3, config={"retention.ms": "-1"})
        eventually(lambda: succeeds(lambda: admin.create_topics([wanted])) or namesake in admin.list_topics().topics)
        assert change(admin, namesake, "retention.ms", "60000") == "accepted"
