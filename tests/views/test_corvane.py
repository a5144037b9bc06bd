"""Corvane's views equal DuckDB's answer while producers repeat, recut and reorder their batches."""

import random
import re
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import duckdb
import pyarrow as pa
import pytest

from support.harness import ARROW, BINARY, Cluster, arrow, eventually

PRODUCERS = 4
ROUNDS = 120
# Producers pass each of these rounds only once a version has been read just before it.
CHECKED_ROUNDS = (30, 60, 90)


class Corvane:
    """A small feed with three moves of the hot job, and its answers by the literal queries."""

    def __init__(self, directory):
        flags = f"--rate 20000 --seconds 20 --shift-every 5 --shrink 100 --producers {PRODUCERS}"
        subprocess.run([BINARY, "generate", "--out", directory, *flags.split()], check=True)
        self.schema = (directory / "schema.sql").read_text()
        self.views = dict(re.findall(r"CREATE MATERIALIZED VIEW (\w+) AS\s([^;]+);", self.schema))
        self.records = {
            (path.parent.name, path.stem): pa.ipc.open_stream(path.read_bytes()).read_all()
            for path in sorted(directory.glob("*/*.arrow"))
        }
        self.everything = {source: [(0, len(table))] for source, table in self.records.items()}

    def answers(self, prefix):
        database = duckdb.connect()
        parts = {}
        for source, table in self.records.items():
            held = [table[start:end] for start, end in prefix.get(source, [])]
            parts.setdefault(source[0], []).extend([table[:0], *held])
        for stream, tables in parts.items():
            database.register(stream, pa.concat_tables(tables))
        return {view: sorted(database.execute(query).fetchall()) for view, query in self.views.items()}


@pytest.fixture(scope="module")
def corvane(tmp_path_factory):
    return Corvane(tmp_path_factory.mktemp("feed"))


def requests(length, dice):
    """For each round, the ranges to send. One batch in ten goes astray and is sent again."""
    rounds = [[] for _ in range(ROUNDS)]
    for number in range(ROUNDS):
        start, end = length * number // ROUNDS, length * (number + 1) // ROUNDS
        middle, later = dice.randint(start, end), rounds[min(ROUNDS - 1, number + dice.randint(1, 20))]
        match dice.randrange(30):
            case 0:  # As it was.
                now, again = [(start, end)], [(start, end)]
            case 1:  # Cut differently, overlapping both neighbours.
                now, again = [(start, end)], [(max(0, start - 7), middle), (middle, min(length, end + 7))]
            case 2:  # Out of order, which leaves a gap for a while.
                now, again = [(middle, end)], [(start, end)]
            case _:
                now, again = [(start, end)], []
        rounds[number] += now
        later += again
    return [[(start, end) for start, end in ranges if start < end] for ranges in rounds]


def with_a_lasting_gap(rounds):
    """The first record is sent only in the last round, so that every version read before then has a gap."""
    without = [[(max(1, start), end) for start, end in ranges if end > 1] for ranges in rounds]
    without[-1].append((0, 1))
    return without


def read_version(connection, views):
    connection.execute("BEGIN READ ONLY")
    prefix = {}
    listed = connection.execute("SELECT stream, producer, next_sequence, beyond FROM skewproof.producers")
    for stream, producer, below, beyond in listed.fetchall():
        ranges = [tuple(map(int, text.split("-"))) for text in beyond.split(",") if text]
        prefix[stream, producer] = [(0, below), *ranges]
    rows = {view: sorted(connection.execute(f"SELECT * FROM {view}").fetchall()) for view in views}
    connection.execute("COMMIT")
    return prefix, rows


def test_both_views_are_exact_during_and_after_a_run_with_retries(tmp_path, log, corvane):
    with Cluster(tmp_path, "--gateways", 2, workers=16, kafka=log) as cluster, cluster.connect(1) as reader:
        cluster.sql(corvane.schema)
        reached = {number: threading.Event() for number in range(ROUNDS)}
        read = {number: threading.Event() for number in CHECKED_ROUNDS}
        gapped = next(source for source in corvane.records if source[0] == "task_usage")

        def produce(source):
            (stream, producer), dice = source, random.Random(repr(source))
            table = corvane.records[source]
            rounds = requests(len(table), dice)
            for number, ranges in enumerate(with_a_lasting_gap(rounds) if source == gapped else rounds):
                for start, end in ranges:
                    cluster.produce(stream, producer, start, arrow(table[start:end]), ARROW, dice.randrange(2))
                if stream == "task_usage":
                    reached[number].set()
                if number in read:
                    read[number].wait()

        versions = []
        with ThreadPoolExecutor(len(corvane.records)) as pool:
            producers = [pool.submit(produce, source) for source in corvane.records]
            try:
                for number in CHECKED_ROUNDS:
                    # Read ahead of the stop, so that input is still flowing.
                    eventually(reached[number - 10].is_set)
                    versions.append(read_version(reader, corvane.views))
                    read[number].set()
            finally:
                for event in read.values():
                    event.set()
            for producer in producers:
                producer.result()

        eventually(lambda: read_version(reader, [])[0] == corvane.everything)
        versions.append(read_version(reader, corvane.views))
        for view in corvane.views:
            subprocess.run([BINARY, "reference", "--cluster", tmp_path / "cluster.json", "--view", view], check=True)

    for prefix, rows in versions:
        assert rows == corvane.answers(prefix)
    during = versions[:-1]
    # The lasting gap alone must not make a version count as one from the middle of the run.
    assert all({**prefix, gapped: corvane.everything[gapped]} != corvane.everything for prefix, _ in during)
    assert any(len(ranges) > 1 for prefix, _ in during for ranges in prefix.values()), "no version had a gap"
    assert len(during[-1][1]["peaks"]) > 100
    assert versions[-1][1]["peaks"] != versions[-1][1]["task_peaks"]
