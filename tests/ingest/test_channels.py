"""Batches that share one open request."""

import json
import signal
import subprocess
from contextlib import closing
from http.client import HTTPConnection
from pathlib import Path
from urllib.parse import urlsplit

import pyarrow as pa
import pytest

from support.channels import Channel, labelled
from support.harness import ARROW, NDJSON, PATIENCE, Cluster, arrow, ndjson

SCHEMA = """DROP STREAM IF EXISTS s CASCADE; DROP TABLE IF EXISTS t;
    CREATE STREAM s (n BIGINT); CREATE TABLE t (n BIGINT PRIMARY KEY);
    CREATE MATERIALIZED VIEW seen AS SELECT n, count(*) AS times FROM s GROUP BY n"""
SEEN = "SELECT * FROM seen ORDER BY n"


@pytest.fixture
def fresh(cluster: Cluster) -> Cluster:
    cluster.sql(SCHEMA)
    return cluster


def opened(cluster: Cluster, query: str = "producer=p", gateway: int = 0, **headers: str) -> "closing[Channel]":
    connection = HTTPConnection(urlsplit(cluster.http_urls[gateway]).netloc, timeout=PATIENCE)
    return closing(Channel(connection, query, **headers))


def batch(stream: str, sequence: int | None, *values: object) -> bytes:
    return labelled(stream, sequence, ndjson({"n": n} for n in values))


def save(channel: Channel, data: bytes) -> None:
    """Sends one batch until a busy cluster has taken it."""
    status = None
    while status != 200:
        channel.send(data)
        status = channel.statuses(channel.answered + 1)[-1]
        assert status in (200, 429, 503), channel.failed


@pytest.mark.parametrize("pace", ["", "&answer_every_ms=200"])
def test_batches_share_their_numbers_with_requests(fresh: Cluster, pace: str) -> None:
    fresh.produce("s", "p", 0, ndjson([{"n": 0}]))
    with opened(fresh, f"producer=p{pace}", gateway=1) as channel:
        for data in (batch("s", 0, 0, 1), batch("T", 0, 7), batch("s", 2), batch("s", 1, 1, 2)):
            save(channel, data)
        fresh.await_rows(SEEN, [(0, 1), (1, 1), (2, 1)])
        fresh.await_rows("SELECT * FROM t", [(7,)])


def test_a_batch_fails_by_itself(fresh: Cluster) -> None:
    with opened(fresh) as channel:
        channel.send(batch("s", 0, 5, "x") + batch("absent", 0, 5) + batch("s", None, 5))
        assert channel.statuses(3) == [400, 404, 400]
        assert (channel.failed[0]["row"], channel.failed[0]["column"]) == (2, "n")
        save(channel, batch("s", 0, 1))
    fresh.await_rows(SEEN, [(1, 1)])


def test_batches_may_be_cut_anywhere(fresh: Cluster) -> None:
    batches = [labelled("s", n, arrow(pa.table({"n": [n]}))) for n in range(20)]
    data = b"".join(batches)
    with opened(fresh, Content_Type=ARROW) as channel:
        for start in range(0, len(data), 7):
            channel.send(data[start : start + 7])
        assert set(channel.statuses(20)) <= {200, 429, 503}
        for refused in list(channel.failed):
            save(channel, batches[refused])
    fresh.await_rows(SEEN, [(n, 1) for n in range(20)])


@pytest.mark.parametrize(
    ("damage", "status"),
    [
        (b'{"n": 5}\n' + batch("s", 1, 5), 400),
        (b" " * 5000 + batch("s", 1, 5), 400),
        (b'{"stream": "s", "sequence": 1, "bytes": 20000000}\n' + batch("s", 1, 5), 413),
        (batch("s", 1, 5, 6)[:-9], 400),
    ],
    ids=["no label", "an endless label", "too large", "cut short between records"],
)
def test_a_channel_ends_where_it_loses_its_place(fresh: Cluster, damage: bytes, status: int) -> None:
    with opened(fresh) as channel:
        save(channel, batch("s", 0, 1))
        before = channel.answered
        channel.socket.sendall(b"%x\r\n%s\r\n0\r\n\r\n" % (len(damage), damage))
        assert channel.statuses(before + 2)[before:] == [status]
    fresh.produce("s", "p", 1, ndjson([{"n": 2}]))
    fresh.await_rows(SEEN, [(1, 1), (2, 1)])


def test_a_name_means_the_stream_that_has_it_when_the_batch_comes(fresh: Cluster) -> None:
    with opened(fresh, "", gateway=1) as channel:
        save(channel, batch("t", None, 1))
        fresh.sql("DROP TABLE t; CREATE TABLE t (other TEXT, n INT PRIMARY KEY)")
        save(channel, batch("t", None, 2))
    fresh.await_rows("SELECT * FROM t", [(None, 2)])


@pytest.mark.parametrize("query", ["producer=p&sequence=0", "wait=visible", "answer_every_ms=1001", "prodcer=p"])
def test_wrong_parameters_refuse_the_whole_channel(fresh: Cluster, query: str) -> None:
    assert fresh.request("POST", f"/v1/channel?{query}", batch("s", 0, 1), {"Content-Type": NDJSON})[0] == 400


def test_curl_can_use_a_channel(fresh: Cluster) -> None:
    url = f"{fresh.http_urls[0]}/v1/channel?producer=p"
    command = ["curl", "-sS", "--noproxy", "*", "-X", "POST", "-T", "-", "-H", f"Content-Type: {NDJSON}", url]
    said = subprocess.run(command, input=batch("s", 0), stdout=subprocess.PIPE, check=True, timeout=PATIENCE).stdout
    answer = json.loads(said)
    assert (list(answer.pop("affinity")), answer) == (["s"], {"answered": 1})


def test_nothing_is_acknowledged_that_the_log_does_not_have(tmp_path: Path) -> None:
    with Cluster(tmp_path, workers=1) as cluster, opened(cluster, "producer=p&answer_every_ms=50") as channel:
        cluster.sql(SCHEMA)
        save(channel, batch("s", 0, 0))
        before, log = channel.answered, cluster.nodes("log")[0]["id"]
        cluster.kill(log, signal.SIGSTOP)
        channel.send(batch("s", 1, 1) + batch("t", 0, 1))
        statuses = channel.statuses(before + 2)[before:]
        cluster.kill(log)
        assert len(statuses) == 2
        assert set(statuses) <= {429, 503}
        save(channel, batch("s", 1, 1, 2))
        cluster.await_rows(SEEN, [(0, 1), (1, 1), (2, 1)])
