"""After an outage, each of two brokers was the last to lead a partition of which the other has more."""

import contextlib

from confluent_kafka import ElectionType, KafkaException, TopicPartition
from confluent_kafka.admin import AdminClient

from support.broker_disks import EPOCHS, NODES, ROUND, Brokers
from support.elections import append_to_leader_alone
from support.harness import eventually

FIRST, SECOND, BEHIND = NODES


def elect(kafka, node, topic):
    """The node must be the only broker that runs."""

    def leads():
        with contextlib.suppress(KafkaException):
            admin = kafka.client(AdminClient, node)
            admin.elect_leaders(ElectionType.UNCLEAN, [TopicPartition(f"{topic}-input", 0)]).result()
        found = kafka.partitions(node)
        return topic in found and found[topic].leader == node

    eventually(leads)


def set_epoch_without_batch(kafka, node, topic, epoch):
    file, end = kafka.folder(node, topic) / EPOCHS, len(kafka.labels_on_disk(node, topic))
    rows = [row for row in file.read_text().splitlines()[2:] if int(row.split()[1]) < end]
    rows += [f"{epoch} {end}"] if epoch else []
    file.write_text("".join(f"{line}\n" for line in [0, len(rows), *rows]))


def test_two_last_leaders_that_each_need_the_other_start_and_lose_nothing(tmp_path):
    with Brokers(tmp_path / "kafka") as kafka:
        kafka.create(dict.fromkeys(["shortened", "tail", "misread"], NODES))
        kafka.write()
        kafka.await_copies(BEHIND)
        kafka.script("kill", BEHIND)
        kafka.start_controller_alone(BEHIND)
        kafka.write()
        kafka.await_partitions(FIRST, lambda partition: set(partition.isrs) == {FIRST, SECOND})
        kafka.script("kill", SECOND)
        kafka.await_partitions(FIRST, lambda partition: partition.leader == FIRST and partition.isrs == [FIRST])
        for topic in ("tail", "misread"):
            append_to_leader_alone(kafka, FIRST, topic)
        kafka.script("kill", FIRST)
        kafka.script("start", SECOND, "--unguarded")
        elect(kafka, SECOND, "tail")
        kafka.script("kill")

        # The second is made to have died before it heard of its election, which leaves its disk intact.
        set_epoch_without_batch(kafka, SECOND, "tail", None)
        kafka.segments(FIRST, "shortened")[-1].unlink()
        # Nothing but this line puts the second ahead here, so its copy must not be taken.
        set_epoch_without_batch(kafka, SECOND, "misread", 1000)
        kafka.heal()

        assert len(kafka.labels_on_disk(FIRST, "misread")) > 2 * ROUND
        assert [folder.parents[1].name for folder in kafka.set_aside("shortened")] == [f"broker-{FIRST}"]
        kafka.write()
        for topic in kafka.acknowledged:
            kafka.assert_whole(topic)
