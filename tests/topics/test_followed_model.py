"""A table is compared with a model of its source, which changes while statements write and the table is altered.

Backlogs are longer than a fetch, and a gateway is frozen across some `ALTER`s, so that its save lands late.
crates/front/connectors/src/settling/tests/model.rs draws far more orders of events, without processes.
"""

import contextlib
import random
import signal
from collections.abc import Iterator
from pathlib import Path

import pytest

from support.followed_topics import Changes
from support.harness import Cluster, Kafka

KEYS, PARTITIONS, LONGER_THAN_A_FETCH = 3000, 2, 20_000
ALTERATIONS = ["SET (epoch = 'ms')", "ADD b INT", "RENAME a TO renamed", "DROP c", "RESET (epoch)"]


class Model:
    """Each of a source row's values is the number of its change."""

    def __init__(self, topic: Changes, draw: random.Random) -> None:
        self.topic, self.draw, self.changes = topic, draw, 0
        self.rows: dict[int, int] = {}
        # The values of v that each key may have since a statement wrote it. None stands for no row.
        self.edits: dict[int, set[int | None]] = {}

    def change(self, keys: list[int], deletions: float = 0.2) -> None:
        messages: list[list[tuple[object, object]]] = [[] for _ in range(PARTITIONS)]
        for key in keys:
            self.changes += 1
            row: dict[str, object] = {"id": key, "version": 10 * self.changes}
            self.edits.pop(key, None)
            if self.draw.random() < deletions:
                self.rows.pop(key, None)
                row["_deleted"] = True
            else:
                self.rows[key] = self.changes
                row |= dict.fromkeys("vabc", self.changes)
            messages[key % PARTITIONS].append((key, row))
        for partition, own in enumerate(messages):
            self.topic.send(own, partition)

    def burst(self, size: int) -> None:
        """Half of its changes are the only ones of their keys, so that no later change hides a loss."""
        first = KEYS + self.changes
        self.change([self.draw.choice([self.draw.randrange(KEYS), first + turn]) for turn in range(size)])

    def edit(self, cluster: Cluster, table: str) -> None:
        keys = self.draw.sample(sorted(self.rows.keys() - self.edits.keys()), 20)
        cluster.sql(f"UPDATE {table} SET v = -1, version = version + 1 WHERE id IN {tuple(keys[:10])}")
        cluster.sql(f"DELETE FROM {table} WHERE id IN {tuple(keys[10:])}")
        self.edits |= {key: {-1} for key in keys[:10]} | {key: {None} for key in keys[10:]}

    def allow_repeats(self) -> None:
        """Declaring anew how a topic is read may overwrite an update, but brings no deleted row back."""
        for key, allowed in self.edits.items():
            allowed |= set() if None in allowed else {self.rows[key]}

    def check(self, cluster: Cluster, table: str, columns: list[str], gateway: int) -> None:
        self.change([-1, -2], deletions=0)
        cluster.await_rows(f"SELECT v FROM {table} WHERE id < 0 ORDER BY id", [(self.rows[-2],), (self.rows[-1],)], gateway)
        found = {key: values for key, *values in cluster.sql(f"SELECT id, {', '.join(columns)} FROM {table}", gateway=gateway)}
        for key, allowed in self.edits.items():
            assert found.pop(key, [None])[0] in allowed, f"a statement's write of {key} is undone"
        expected = {key: [value] * len(columns) for key, value in self.rows.items() if key not in self.edits}
        wrong = [(key, found.get(key), expected.get(key)) for key in found | expected if found.get(key) != expected.get(key)]
        assert (len(wrong), wrong[:5]) == (0, [])


@contextlib.contextmanager
def frozen(cluster: Cluster, gateway: int) -> Iterator[None]:
    cluster.kill(f"gateway-{gateway}", signal.SIGSTOP)
    try:
        yield
    finally:
        cluster.kill(f"gateway-{gateway}", signal.SIGCONT)


@pytest.mark.parametrize(("seed", "version"), [(1, ""), (2, ", version_column = 'version'")], ids=["ordered", "versioned"])
def test_a_table_equals_its_source_but_for_what_statements_wrote(tmp_path: Path, kafka: Kafka, seed: int, version: str) -> None:
    draw, columns = random.Random(seed), ["v", "a", "c"]
    model = Model(Changes(kafka, PARTITIONS), draw)
    # These options are all that such a table must declare, and every release that can alter one knows them.
    source = f"kafka_topic = '{model.topic.name}', kafka_brokers = '{kafka.bootstrap}', format = 'plain', key_partition = 'fixed'"
    with Cluster(tmp_path, "--gateways", 2, workers=2) as cluster:
        cluster.sql(f"CREATE TABLE t (id INT PRIMARY KEY, version INT, v INT, a INT, c INT) WITH ({source}{version})")
        is_long = [True, True, False, False, False]
        for turn, (action, has_backlog) in enumerate(zip(draw.sample(ALTERATIONS, 5), draw.sample(is_long, 5), strict=True)):
            gateway = turn % 2
            model.burst(LONGER_THAN_A_FETCH if has_backlog else 200)
            with frozen(cluster, 1 - gateway) if has_backlog else contextlib.nullcontext():
                cluster.sql(f"ALTER TABLE t {action}", gateway=gateway)
                match action.split():
                    case ["ADD", name, _]:
                        columns.append(name)
                    case ["DROP", name]:
                        columns.remove(name)
                    case ["RENAME", name, _, new_name]:
                        columns[columns.index(name)] = new_name
                    case _:
                        model.allow_repeats()
                model.burst(200)
            model.check(cluster, "t", columns, gateway)
            model.edit(cluster, "t")
        model.check(cluster, "t", columns, 0)
