"""An outage before Kafka has noted that it compacted a topic. See journal/bug-first-compaction.md."""

import contextlib
import shutil

from confluent_kafka import KafkaException
from confluent_kafka.admin import AdminClient, AlterConfigOpType, ConfigEntry, ConfigResource

from support.broker_disks import Brokers, full_name
from support.harness import eventually

WHOLE, OLD, BEHIND = 1, 2, 3
# The second is named like one of Skewproof's.
TOPICS = ["source-compacted", "orders-compacted"]


def cleaners_notes(kafka, node):
    return kafka.data(node) / "cleaner-offset-checkpoint"


def is_compacted(kafka, topic):
    """Lets the cleaner at a topic, and says whether it has been."""
    lag = ConfigEntry("min.compaction.lag.ms", "0", incremental_operation=AlterConfigOpType.SET)
    with contextlib.suppress(KafkaException):
        admin = kafka.client(AdminClient)
        (change,) = admin.incremental_alter_configs([ConfigResource("topic", full_name(topic), incremental_configs=[lag])]).values()
        change.result()
    return f"\n{full_name(topic)} 0 " in cleaners_notes(kafka, WHOLE).read_text()


def test_the_gaps_of_a_first_compaction_are_not_taken_for_a_loss(tmp_path):
    kafka = Brokers(tmp_path / "kafka")
    kafka.flags = ("--set", "log.cleaner.backoff.ms=500")
    with kafka:
        kafka.create(dict.fromkeys(TOPICS, (WHOLE, OLD, BEHIND)))
        kafka.write()
        kafka.await_copies(OLD, BEHIND)
        backup = kafka.back_up(OLD)
        kafka.script("wait")
        kafka.script("kill", BEHIND)
        kafka.write()
        for topic in TOPICS:
            eventually(lambda: is_compacted(kafka, topic))
            # Every record has the same key, so only the newest segment is safe from the cleaner.
            spared = int(kafka.segments(WHOLE, topic)[-1].stem)
            kafka.acknowledged[topic] = {at: label for at, label in kafka.acknowledged[topic].items() if at >= spared}
        kafka.outage(WHOLE)
        # Kafka writes these only when it has been through the whole of a partition.
        for node in WHOLE, OLD:
            cleaners_notes(kafka, node).write_text("")
        for topic in TOPICS:
            shutil.rmtree(kafka.folder(OLD, topic))
            shutil.copytree(backup / kafka.folder(OLD, topic).name, kafka.folder(OLD, topic))
        kafka.heal()
        assert {topic: kafka.holds(WHOLE, topic) for topic in TOPICS} == dict.fromkeys(TOPICS, True)
        for topic in TOPICS:
            kafka.assert_whole(topic)
        assert not list(kafka.directory.glob(f"broker-{WHOLE}/set-aside/*-compacted-*"))
