"""A table that follows a topic of Debezium's events. It is made to read the topic again now and then.

Each partition's events are numbered, and the table must always be what some first events of each give.
"""

import itertools
import json
import random
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator

from confluent_kafka import Producer

from .journal import Journal

TOPIC, PARTITIONS, KEYS = "followed", 2, 30
FACTS = "truncations = 'never', primary_key = 'immediate', key_partition = 'fixed'"
TABLE = f"CREATE TABLE IF NOT EXISTS followed (id INT PRIMARY KEY, serial INT) WITH (kafka_topic = '{TOPIC}', {FACTS})"


def events(partition: int) -> Iterator[tuple[dict, dict[int, int]]]:
    """Each with the partition's rows after it."""
    draw, rows = random.Random(partition), dict[int, int]()
    for serial in itertools.count():
        key = draw.randrange(KEYS) * PARTITIONS + partition
        before = {"id": key, "serial": rows.pop(key)} if key in rows else None
        after = None if before and draw.random() < 0.2 else {"id": key, "serial": rows.setdefault(key, serial)}
        yield {"op": "d" if not after else "u" if before else "c", "before": before, "after": after}, dict(rows)


def keep_writing(journal: Journal, brokers: dict, stopping: threading.Event) -> list[tuple[int, int]]:
    """Returns the rows that the table must end with."""
    producer = Producer({**brokers, "enable.idempotence": True, "max.in.flight": 1, "message.timeout.ms": 0})
    sources, written, last = [events(partition) for partition in range(PARTITIONS)], 0, {}
    while not stopping.wait(0.1):
        for partition, source in enumerate(sources):
            event, last[partition] = next(source)
            event["source"] = {"connector": "postgresql", "lsn": written, "ts_ms": int(time.time() * 1000)}
            producer.produce(TOPIC, json.dumps(event), json.dumps({"id": (event["after"] or event["before"])["id"]}), partition)
        written += 1
    producer.flush()
    journal.write("topic", written=written)
    return sorted(row for rows in last.values() for row in rows.items())


def read(journal: Journal, sql: Callable) -> list:
    journal.write("followed", rows=(rows := sql("SELECT id, serial FROM followed ORDER BY id")))
    return rows


def read_topic_again(sql: Callable) -> None:
    sql(f"ALTER TABLE followed SET (epoch = '{random.choice(['ms', 'us'])}')")


def violations(topics: list[dict], reads: list[dict], figures: Counter) -> Iterator[tuple[str, str]]:
    """Yields (promise, what happened). One client made the reads, so none may be older than the one before."""
    for topic, partition in itertools.product(topics, range(PARTITIONS)):
        states, at = [{}, *(rows for _, rows in itertools.islice(events(partition), topic["written"]))], 0
        for it in reads:
            figures["reads of a followed table"] += partition == 0
            rows = {key: serial for key, serial in it["rows"] if key % PARTITIONS == partition}
            try:
                at = states.index(rows, at)
            except ValueError:
                yield "follows", f"at {it['ended']:.1f} s, partition {partition} had no state after its event {at}: {rows}"
        if states[at] != states[-1]:
            yield "converges", f"partition {partition} of the followed table ended at event {at} of {topic['written']}"
