"""A cluster that checkpoints often, and ways to look into its store."""

import os
import random
import subprocess
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress

import psycopg
import pytest

from support.harness import ROOT, Cluster, eventually, ndjson, reserve_port

S3_SERVER = os.environ.get("SKEWPROOF_S3_SERVER", str(ROOT / "target/tools/bin/s3s-fs"))
QUICK = ["--checkpoint-interval-ms", 200, "--input-partitions", 2]
TRIMMED = "WITH (retention = '1 second')"
ACCEPTED_LOSS = "This folder holds the checkpoints of one Skewproof cluster.\n"


class Counts:
    """Two streams with a view each, and what those must hold. `still` never changes, so all its
    checkpoints share their pages."""

    def __init__(self, cluster, options=TRIMMED):
        self.cluster, self.counts, self.sent = cluster, Counter(), 0
        for stream in ("moving", "still"):
            cluster.sql(f"CREATE STREAM {stream} (k BIGINT) {options}")
            cluster.sql(f"CREATE MATERIALIZED VIEW of_{stream} AS SELECT k, count(*) AS n FROM {stream} GROUP BY k")
        cluster.produce("still", "p", 0, ndjson({"k": k} for k in range(10_000)))
        self.send(10_000)

    def send(self, records=50):
        keys = [random.randrange(20_000) for _ in range(records)]
        self.last = ("moving", "p", self.sent, ndjson({"k": k} for k in keys))
        self.cluster.produce(*self.last)
        self.counts.update(keys)
        self.sent += records

    def check(self):
        """Repeats the last request, which only the saved producers' numbers can tell from a new one."""
        self.cluster.produce(*self.last)
        self.send()
        self.cluster.await_rows("SELECT k, n FROM of_moving ORDER BY k", sorted(self.counts.items()))
        self.cluster.await_rows("SELECT k, n FROM of_still ORDER BY k", [(k, 1) for k in range(10_000)])

    def is_trimmed(self, stream="still"):
        try:
            self.cluster.sql(f"CREATE MATERIALIZED VIEW probe AS SELECT count(*) FROM {stream}")
        except psycopg.errors.ObjectNotInPrerequisiteState:
            return True
        self.cluster.sql("DROP MATERIALIZED VIEW probe FORCE")
        return False

    def await_checkpoints(self, count=3):
        for _ in range(count):
            before = max(version for version, _ in checkpoints(self.cluster).values())
            self.send()
            eventually(lambda: all(at > before and not error for at, error in checkpoints(self.cluster).values()))

    def await_trimming(self):
        eventually(lambda: self.await_checkpoints(6) or self.is_trimmed())


def checkpoints(cluster):
    """Each view's version and error. The producers' numbers are listed under None."""
    try:
        rows = cluster.sql("SELECT view, version, error FROM skewproof.checkpoints")
    except psycopg.OperationalError:
        rows = [(None, None, None)]
    return {view: (version or 0, error) for view, version, error in rows}


def objects(folder):
    return sorted(path for path in folder.glob("*/*-*.*.*") if "#" not in path.name)


def in_every_byte(whole: bytes) -> bytes:
    """Spoils all of an object. Each page of a pack has its own checksum, and is read without the others."""
    return whole.translate(bytes(value ^ 1 for value in range(256)))


def in_the_middle(whole: bytes) -> bytes:
    """Spoils one page of an object."""
    middle = len(whole) // 2
    return whole[:middle] + in_every_byte(whole[middle : middle + 1]) + whole[middle + 1 :]


@contextmanager
def wrong_bits(cluster: Cluster, where: Callable[[bytes], bytes] = in_every_byte) -> Iterator[None]:
    """Each object that the store has now has wrong bits meanwhile."""
    paths = objects(cluster.directory / "checkpoints")

    def flip() -> None:
        for path in paths:
            with suppress(FileNotFoundError), path.open("r+b") as file:
                flipped = where(file.read())
                file.seek(0)
                file.write(flipped)

    flip()
    yield
    flip()


def content(path):
    try:
        return path.read_bytes()
    except FileNotFoundError:
        return None


def coordinator_output(cluster):
    return (cluster.directory / "output/coordinator-0.log").read_text()


class S3:
    """A real S3 server with one bucket, and the flags that make a cluster use it."""

    def __init__(self, directory):
        self.root, settings = directory / "s3", directory / "s3.settings"
        self.folder = self.root / "bucket/some/prefix"
        (self.root / "bucket").mkdir(parents=True)
        self.port = reserve_port()
        settings.write_text(
            f"endpoint = http://127.0.0.1:{self.port}\nallow_http = true\n"
            "# The keys\nAWS_ACCESS_KEY_ID=tester\nsecret_access_key=not-a-secret\n"
        )
        self.flags = ["--checkpoints", "s3://bucket/some/prefix", "--checkpoints-settings", settings]

    def start(self):
        keys = ["--access-key", "tester", "--secret-key", "not-a-secret"]
        self.process = subprocess.Popen([S3_SERVER, "--host", "127.0.0.1", "--port", str(self.port), *keys, self.root])

    def stop(self):
        self.process.kill()
        self.process.wait()


@pytest.fixture
def s3(tmp_path):
    server = S3(tmp_path)
    server.start()
    yield server
    server.stop()
