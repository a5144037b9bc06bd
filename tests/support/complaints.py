"""Watching brokers stand aside after complaints."""

import contextlib
import json
import time

from confluent_kafka import KafkaException
from confluent_kafka.admin import AdminClient, NewTopic

from support.broker_disks import NODES

# Several times as long as a guard lets complaints go on before it heeds them.
SECONDS_TO_HEED = 6


def standing_aside(kafka):
    """The guards are asked in turn, so only those count that say it twice."""

    def ask():
        brokers = json.loads(kafka.script("status", "--json"))["brokers"]
        return {
            node for node, broker in zip(NODES, brokers, strict=False) if "Skewproof's nodes" in (broker["waiting_for"] or "")
        }

    return ask() & ask()


def assert_for_a_while(condition):
    deadline = time.monotonic() + SECONDS_TO_HEED
    while time.monotonic() < deadline:
        assert condition()


def create_with_one_copy(kafka, node):
    with contextlib.suppress(KafkaException):
        admin = kafka.client(AdminClient)
        admin.create_topics([NewTopic("lone", 1, replica_assignment=[[node]])])["lone"].result()
    return "lone" in kafka.partitions(node)
