"""Bad input gets a clear error, saves nothing and stops no node."""

import random
import socket
from urllib.parse import quote, urlsplit

import psycopg
import pyarrow as pa
import pytest

from support.harness import ARROW, CSV, NDJSON, PATIENCE, arrow, is_running, ndjson

GOOD = b'{"id":1,"x":0.5}\n'
TABLE = arrow(pa.table({"id": [1, 2, 3], "x": [0.5, 1.5, None]}))


@pytest.fixture(scope="module", autouse=True)
def nothing_is_saved_and_no_node_stops(cluster):
    cluster.sql(
        """CREATE STREAM s (id BIGINT NOT NULL, x DOUBLE PRECISION);
           CREATE STREAM scraps (id BIGINT NOT NULL, x DOUBLE PRECISION);
           CREATE MATERIALIZED VIEW total AS SELECT COUNT(*), SUM(id) FROM s"""
    )
    yield
    # Had any bad request been saved, this producer's number 0 would be a duplicate.
    cluster.produce("s", "p", 0, ndjson([{"id": 42}]))
    cluster.await_rows("SELECT * FROM total", [(1, 42)])
    assert all(is_running(node["pid"]) for node in cluster.nodes())


BODIES = {
    "wrong type": (NDJSON, GOOD + b'{"id":"x"}', 400, 'row 2, column "id": expected BIGINT'),
    "null": (NDJSON, GOOD + b'{"id":null}', 400, 'row 2, column "id": expected BIGINT NOT NULL'),
    "unknown column": (NDJSON, GOOD + b'{"id":1,"y":1}', 400, 'row 2, column "y"'),
    "cut json": (NDJSON, GOOD + b'{"id":1', 400, "row 2"),
    "csv": (CSV, b"id,x\n1,2\n2,two\n", 400, 'row 2, column "x": expected DOUBLE PRECISION'),
    "arrow null": (ARROW, arrow(pa.table({"id": [1, None]})), 400, 'row 2, column "id"'),
    "arrow type": (ARROW, arrow(pa.table({"id": ["1"]})), 400, 'row 1, column "id": expected BIGINT'),
    "cut arrow": (ARROW, TABLE[:-20], 400, "cut short"),
    "not arrow": (ARROW, GOOD, 400, "Arrow"),
    "media type": ("application/xml", GOOD, 415, NDJSON),
    "oversized": (NDJSON, GOOD * 2_000_000, 413, "16 MiB"),
    "oversized in chunks": (NDJSON, (GOOD * 100_000,) * 20, 413, "16 MiB"),
}


@pytest.mark.parametrize("case", BODIES)
def test_bad_bodies(cluster, case):
    kind, body, status, words = BODIES[case]
    found, answer = cluster.post("s", "p", 0, body, kind)
    assert found == status and words in answer["error"], answer


@pytest.mark.parametrize(
    "stream, producer, sequence, status",
    [
        ("missing", "p", 0, 404),
        ("total", "p", 0, 404),
        ("s", "", 0, 400),
        ("s", "p" * 300, 0, 400),
        ("s", "p", -1, 400),
        ("s", "p", "", 400),
        ("s", "p", 2**63 - 1, 400),
        ("s", "p", 2**64 - 1, 400),
    ],
)
def test_bad_addresses(cluster, stream, producer, sequence, status):
    found, answer = cluster.post(stream, producer, sequence, GOOD)
    assert found == status and answer["error"]


def send_raw(url, data):
    address = urlsplit(url)
    with socket.create_connection((address.hostname, address.port), PATIENCE) as connection:
        try:
            connection.sendall(data)
            connection.shutdown(socket.SHUT_WR)
            while connection.recv(4096):
                pass
        except OSError as error:
            assert not isinstance(error, TimeoutError)


def test_a_body_that_ends_early_is_not_saved(cluster):
    head = f"POST /v1/streams/s/records?producer=p&sequence=0 HTTP/1.1\r\nContent-Type: {NDJSON}\r\n"
    send_raw(cluster.http_urls[0], head.encode() + b"Content-Length: 1000\r\n\r\n" + GOOD)


def test_noise_on_every_port(cluster):
    noise = random.Random(1)
    for url in [*cluster.http_urls, *cluster.sql_urls, *(f"//{node['address']}" for node in cluster.nodes())]:
        for size in (1, 8, 5000):
            send_raw(url, noise.randbytes(size))


def test_damaged_arrow(cluster):
    noise = random.Random(2)
    for attempt in range(300):
        body = bytearray(TABLE)
        body[noise.randrange(len(body))] = noise.choice([0, 1, 127, 255])
        assert cluster.post("scraps", "p", 10 * attempt, bytes(body), ARROW)[0] in (200, 400, 413)


@pytest.mark.parametrize(
    "statement, code",
    [
        ("SELEC 1", "42601"),
        ("SELECT * FROM missing", "42P01"),
        ("INSERT INTO s VALUES (1, 1), (NULL, 1)", "23502"),
        ("CREATE MATERIALIZED VIEW v AS SELECT id FROM s TABLESAMPLE SYSTEM (10)", "0A000"),
    ],
)
def test_bad_sql(cluster, statement, code):
    with pytest.raises(psycopg.Error) as raised:
        cluster.sql(statement)
    assert raised.value.sqlstate == code


@pytest.mark.parametrize("query, status", [("SELEC 1", 400), ("SELECT * FROM missing", 404), ("DROP STREAM s", 400)])
def test_bad_subscriptions(cluster, query, status):
    assert cluster.request("GET", f"/v1/subscribe?sql={quote(query)}")[0] == status
