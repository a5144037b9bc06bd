"""Commits that have a long pipeline of unread statements behind them. See journal/bug-hang-up-behind-a-pipeline.md."""

import signal
import socket
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from urllib.parse import urlsplit

import pytest

from support.harness import PATIENCE, Cluster, eventually

IDLE = b"Z\0\0\0\5I"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with Cluster(tmp_path_factory.mktemp("cluster"), "--gateways", 2, workers=1) as cluster:
        yield cluster


def framed(body: bytes, tag: bytes = b"") -> bytes:
    return tag + (len(body) + 4).to_bytes(4) + body


def query(sql: str) -> bytes:
    return framed(sql.encode() + b"\0", b"Q")


def extended(sql: str) -> bytes:
    return framed(b"\0" + sql.encode() + bytes(3), b"P") + framed(bytes(8), b"B") + framed(bytes(5), b"E") + framed(b"", b"S")


COMMITS = {
    "lone": query("INSERT INTO lone VALUES (1)"),
    "explicit": query("BEGIN; INSERT INTO explicit VALUES (1); COMMIT"),
    "synced": extended("INSERT INTO synced VALUES (1)"),
    "dropped": query("DROP STREAM dropped"),
}


@contextmanager
def session_of(cluster: Cluster, user: str) -> Iterator[socket.socket]:
    url = urlsplit(cluster.sql_urls[1])
    with socket.create_connection((url.hostname, url.port)) as session:
        session.sendall(framed(b"\0\3\0\0user\0" + user.encode() + b"\0\0"))
        greeting = b""
        while not greeting.endswith(IDLE):
            greeting += session.recv(4096)
        yield session


@pytest.mark.parametrize("name", COMMITS)
def test_a_look_is_final_although_a_pipeline_hides_the_hang_up(cluster: Cluster, name: str) -> None:
    cluster.sql(f"CREATE STREAM {name} (k INT)", gateway=1)
    try:
        with session_of(cluster, name) as session:
            cluster.kill("gateway-1", signal.SIGSTOP)
            session.sendall(COMMITS[name])
            with suppress(BlockingIOError):
                while True:
                    session.send(query("SELECT 1") * 1000, socket.MSG_DONTWAIT)
        told = cluster.sql(f"SELECT k FROM {name}")
    finally:
        cluster.kill("gateway-1", signal.SIGCONT)
    eventually(lambda: not cluster.sql(f"SELECT 1 FROM pg_stat_activity WHERE usename = '{name}'", gateway=1))
    assert cluster.sql(f"SELECT k FROM {name}") == told == []


def test_a_client_that_stays_has_all_its_pipeline_committed(cluster: Cluster) -> None:
    cluster.sql("CREATE STREAM patient (k INT)")
    pipeline = b"".join(extended(f"INSERT INTO patient VALUES ({k}) -- {'padding ' * 4000}") for k in range(10))
    with session_of(cluster, "patient") as session, ThreadPoolExecutor(1) as pool:
        session.settimeout(PATIENCE)
        sending, answers = pool.submit(session.sendall, pipeline), b""
        while answers.count(IDLE) < 10:
            more = session.recv(4096)
            assert more
            answers += more
        sending.result()
    assert answers.count(b"INSERT 0 1") == 10
    assert cluster.sql("SELECT k FROM patient ORDER BY k") == [(k,) for k in range(10)]
