"""A copy that is behind must not lead, and must not keep the others from leading. See docs/operating/kafka.md."""

import contextlib
import shutil

from confluent_kafka import ElectionType, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import AdminClient

from support.broker_disks import EPOCHS, ROUND, Brokers, batch_starts, flip
from support.harness import eventually

BAD = 3
BAD_LEADS = (3, 1, 2)


def test_a_copy_that_is_behind_does_not_win_by_a_wrong_epoch(tmp_path):
    with Brokers(tmp_path / "kafka") as kafka:
        kafka.create(dict.fromkeys(["in-batch", "in-list"], BAD_LEADS))
        kafka.write()
        kafka.await_copies(1)
        kafka.script("kill", 1)
        kafka.write()
        kafka.outage(3)
        last = kafka.segments(1, "in-batch")[-1]
        flip(last, batch_starts(last)[-1] + 15, 0x40)
        epochs = kafka.folder(1, "in-list") / EPOCHS
        rows = [*epochs.read_text().splitlines()[2:], f"64 {len(kafka.labels_on_disk(1, 'in-list'))}"]
        epochs.write_text("\n".join(["0", str(len(rows)), *rows, ""]))
        kafka.heal()
        kafka.assert_whole("in-batch")
        kafka.assert_whole("in-list")


def test_a_leader_without_its_epochs_leaves_no_unacknowledged_record_in_place_of_another(tmp_path):
    with Brokers(tmp_path / "kafka") as kafka:
        kafka.create({"tail": (1, BAD, 2)})
        kafka.write()
        kafka.await_partitions(1, lambda partition: partition.leader == 1 and len(partition.isrs) == 3)
        producer = kafka.client(Producer, 1, acks=1, retries=0, **{"batch.num.messages": 1})
        with kafka.paused(2, BAD):
            # A fetch that is already waiting may carry one record away, but not the next.
            for _ in range(3):
                producer.produce("tail-input", kafka.record("tail"), partition=0)
                producer.flush(5)
            kafka.script("kill", 1)
        kafka.write()
        kafka.script("stop", BAD)
        kafka.script("kill", 2)
        (kafka.folder(BAD, "tail") / EPOCHS).unlink()
        kafka.heal()
        kafka.assert_whole("tail")


def test_a_late_request_for_an_election_does_not_elect_a_copy_that_is_behind(tmp_path):
    """This is what a guard sends if it is paused after its last check, and the broker that it chose dies meanwhile."""
    with Brokers(tmp_path / "kafka") as kafka:
        kafka.create({"late": (3, 1)})
        kafka.write()
        kafka.await_partitions(3, lambda partition: len(partition.isrs) == 2)
        with kafka.paused(1):
            kafka.await_partitions(3, lambda partition: partition.isrs == [3])
            kafka.write()
            kafka.script("kill", 3)
        kafka.await_partitions(2, lambda partition: partition.leader < 0)

        def answer():
            with contextlib.suppress(KafkaException):
                admin = kafka.client(AdminClient, 2)
                if 1 in admin.list_topics(timeout=5).brokers:
                    (error,) = admin.elect_leaders(ElectionType.UNCLEAN, [TopicPartition("late-input", 0)]).result().values()
                    name = error.args[0].name() if isinstance(error, KafkaException) else error and error.name()
                    return {None: "elected", "ELIGIBLE_LEADERS_NOT_AVAILABLE": "refused"}.get(name)

        assert eventually(answer) == "refused"
        kafka.heal()
        kafka.assert_whole("late", nodes=(1, 3))


def test_trimmed_copies_that_start_at_different_offsets_come_back_after_outages(tmp_path):
    """Node 1 misses the trims. First every disk is intact, and then the last leader's is empty."""
    trims = {"a-little": 3, "a-segment": 12, "past-a-copy": 22, "everything": 2 * ROUND}
    with Brokers(tmp_path / "kafka") as kafka:
        kafka.create(dict.fromkeys(trims, BAD_LEADS))
        kafka.write()
        kafka.script("kill", 1)
        kafka.write()
        for topic, offset in trims.items():
            kafka.trim(topic, offset)
        eventually(lambda: all(int(kafka.segments(node, "past-a-copy")[0].stem) > ROUND for node in (2, 3)))
        for is_emptied in (False, True):
            kafka.outage(BAD)
            if is_emptied:
                shutil.rmtree(kafka.data(BAD))
                kafka.script("format", BAD)
            kafka.heal()
            for topic in trims:
                kafka.assert_whole(topic)
                eventually(lambda: kafka.read(topic)[1] >= 2 * ROUND)
            assert kafka.set_aside() == []
        kafka.write()
        for topic in trims:
            kafka.assert_whole(topic)
