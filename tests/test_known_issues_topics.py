"""Faults with topics' offsets that are not cured yet. Each test states what should hold."""

import pytest

from test_kafka_rewritten_topics import copy_a_topic_that_is_rewritten_within_an_epoch, own_kafka


@pytest.mark.xfail(reason="only a checksum of every message could show where the two histories part", strict=False)
def test_new_records_count_after_a_rewrite_that_changes_neither_epochs_nor_timestamps(tmp_path, own_kafka):
    copy_a_topic_that_is_rewritten_within_an_epoch(tmp_path, own_kafka, millis_later=0)
