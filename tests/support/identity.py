"""Small clusters whose folders are stopped, copied and put back."""

import contextlib
import os
import re
import shutil
from pathlib import Path

import psycopg

from support.harness import CSV, Cluster, eventually

KEYS = 200
VIEW = "CREATE MATERIALIZED VIEW {} AS SELECT k, COUNT(*) AS n FROM s GROUP BY k"
# So that the log alone is a whole backup.
NO_CHECKPOINTS = ("--checkpoint-interval-ms", 3_600_000)


def small(directory, *flags):
    return Cluster(directory, "--no-restart", *flags, workers=2)


def define(cluster):
    cluster.sql("CREATE STREAM s (k INT)")
    cluster.sql(VIEW.format("v"))


def feed(cluster, batch):
    cluster.produce("s", "p", batch * KEYS, "k\n" + "".join(f"{k}\n" for k in range(KEYS)), CSV)


def assert_holds(cluster, batches, view="v", gateway=0):
    cluster.await_rows(f"SELECT sum(n) FROM {view}", [(batches * KEYS,)], gateway)


def said(cluster, name):
    """What the node has printed since it last started."""
    return Path(cluster.node(name)["output"]).read_text().split("starting as")[-1]


def followers(cluster):
    return [node["id"] for node in cluster.nodes() if node["role"] not in ("worker", "log")]


@contextlib.contextmanager
def stopped(cluster, *names):
    for name in names:
        cluster.kill(name)
    yield
    for name in names:
        cluster.revive(name)


def empty(cluster, *names):
    for name in names:
        shutil.rmtree(cluster.directory / name)


def back_up(cluster, target):
    with stopped(cluster, "log-0"):
        shutil.copytree(cluster.directory / "log", target / "log")


def restore(cluster, backup):
    shutil.rmtree(cluster.directory / "log")
    shutil.copytree(backup / "log", cluster.directory / "log")


def checkpointed(cluster):
    def attempt():
        with contextlib.suppress(psycopg.OperationalError):
            return cluster.sql("SELECT max(version) FROM skewproof.checkpoints WHERE view = 'v'")

    return eventually(attempt)[0][0] or 0


def await_checkpoints(cluster, count):
    for _ in range(count):
        before = checkpointed(cluster)
        cluster.produce("s", os.urandom(8).hex(), 0, "k\n0\n", CSV)
        eventually(lambda: checkpointed(cluster) > before)


def note_of(cluster: Cluster, name: str) -> Path:
    return Path(cluster.directory, name, "witness")


def await_newer_notes(cluster: Cluster, name: str) -> None:
    """The second change of a note was begun after this call, so it covers all that came before."""
    for _ in range(2):
        before = eventually(lambda: note_of(cluster, name).exists() and note_of(cluster, name).read_bytes())
        eventually(lambda: note_of(cluster, name).read_bytes() != before)


def halt_number(cluster: Cluster) -> str:
    def attempt() -> list[str]:
        with contextlib.suppress(OSError):
            return re.findall(r"halt number (\d+)", cluster.request("GET", "/readyz")[1].decode())
        return []

    return str(eventually(attempt)[0])
