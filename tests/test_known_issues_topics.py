"""Faults with topics' offsets that are not cured yet. Each test states what should hold."""

import time

import pytest

from harness import Cluster, eventually, ndjson
from test_kafka_rewritten_topics import Damage, Relays, copy_a_topic_that_is_rewritten_within_an_epoch, own_kafka


@pytest.mark.xfail(reason="only a checksum of every message could show where the two histories part", strict=False)
def test_new_records_count_after_a_rewrite_that_changes_neither_epochs_nor_timestamps(tmp_path, own_kafka):
    copy_a_topic_that_is_rewritten_within_an_epoch(tmp_path, own_kafka, millis_later=0)


@pytest.mark.xfail(reason="nothing checks the offset in an acknowledgement", strict=False)
def test_a_gateway_takes_input_after_a_bit_flips_in_the_offset_of_an_acknowledgement(tmp_path, kafka):
    # The topic's name, one partition, its number, no error, and the high half of the offset.
    acknowledgement = b"-input\x02" + bytes(4 + 2 + 4)
    damage = Damage(acknowledgement, acknowledgement[:-1] + b"\x01")
    is_armed = False
    with Relays(kafka, lambda message: damage(message) if is_armed else message) as relays:
        with Cluster(tmp_path, "--input-partitions", 1, workers=2, kafka=relays) as cluster:
            cluster.sql("CREATE STREAM s (n INT)")
            is_armed = True
            cluster.produce("s", "p", 0, ndjson([{"n": 0}]))
            assert damage.struck.locked()
            time.sleep(3.5)  # Longer than the views may be behind.
            eventually(lambda: cluster.post("s", "p", 1, ndjson([{"n": 1}]))[0] == 200, seconds=3)
