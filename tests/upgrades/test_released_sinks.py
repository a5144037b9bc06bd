"""A sink that a release stored goes on with its id, its numbers, its backlog and its partition."""

import contextlib
import json
from pathlib import Path

import pytest
from confluent_kafka import Consumer, Message, TopicPartition

from support import stored_sinks
from support.fixtures import unpacked
from support.harness import eventually, patiently
from support.receivers import Received, Webhook, webhook  # noqa: F401
from support.stored_sinks import PARTITIONS, PROGRESS, ROWS


def test_sinks_of_format_26_go_on_where_they_were(tmp_path: Path, webhook: Webhook, monkeypatch: pytest.MonkeyPatch) -> None:
    for name, value in stored_sinks.environment(webhook).items():
        monkeypatch.setenv(name, value)
    with unpacked("26-sinks", tmp_path) as stored, stored.cluster as cluster:
        patiently(lambda: cluster.sql("DELETE FROM t WHERE k = 1"))
        total = 2 * ROWS + 2
        cluster.await_rows(PROGRESS, [("feed", total, 0, 0), ("pager", total, 0, 0)])
        sent = {(it["sequence"], it["row"]["k"], it["diff"]) for it in webhook.arrivals}
        assert sent == {(total - 3, 2, 1), (total - 2, 3, 1), (total - 1, 1, -1)}

        messages: list[Message] = []
        received, topic = Received(), stored_sinks.topic(stored.kafka)
        with contextlib.closing(Consumer({**topic.connection, "group.id": "unused", "enable.auto.commit": False})) as consumer:
            consumer.assign([TopicPartition(topic.name, it, 0) for it in range(PARTITIONS)])

            def has_all() -> bool:
                messages.extend(it for it in consumer.consume(total, 0.2) if not it.error())
                received.arrivals = [json.loads(it.value()) for it in messages]
                return len(received.changes()) == total

            eventually(has_all)
        assert received.rows() == [(2,), (3,)]
        assert len({(it.partition(), it.key(), json.loads(it.value())["id"]) for it in messages}) == 1
