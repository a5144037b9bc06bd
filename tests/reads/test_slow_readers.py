"""Subscribers that stop reading, as on closed laptops."""

import contextlib
import socket
from collections import Counter
from urllib.parse import quote, urlsplit

import psycopg

from support.harness import CSV, PATIENCE, Cluster, eventually
from support.stalls import csv, memory_mib

GROUPS = 50_000
BUDGET_MIB = 256


def create_view(cluster):
    cluster.sql("CREATE STREAM usage (machine BIGINT, cpu BIGINT)")
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT machine, max(cpu) AS cpu, count(*) FROM usage GROUP BY 1")
    raise_every_row(cluster, 0)


def raise_every_row(cluster, cpu):
    rows = (f"{machine},{cpu}" for machine in range(GROUPS))
    cluster.produce("usage", "p", cpu * GROUPS, csv("machine,cpu", rows), CSV)
    cluster.await_rows("SELECT cpu FROM v WHERE machine = 0", [(cpu,)])


def assert_memory_stays_low(cluster):
    before = memory_mib(cluster, "gateway-0")
    for cpu in range(1, 30):
        raise_every_row(cluster, cpu)
        assert memory_mib(cluster, "gateway-0") - before < BUDGET_MIB


def subscribe(cluster, stack, query="SELECT * FROM v"):
    connection = stack.enter_context(contextlib.closing(cluster.connect()))
    connection.pgconn.send_query(f"COPY (SUBSCRIBE ({query})) TO STDOUT".encode())
    return connection.pgconn


def wake(reader, last_cpu):
    """Reads on, and checks every whole version. Returns the code of the error that ends it too soon, if one does."""
    reader.nonblocking = 0
    reader.get_result()
    rows = Counter()
    while (line := reader.get_copy_data(0))[0] > 0:
        _, diff, *row = bytes(line[1]).split()
        if diff != b"0":
            rows[tuple(row)] += int(diff)
            continue
        assert not -rows
        rows = +rows
        [(cpu, count)] = {(int(cpu), int(count)) for _, cpu, count in rows}
        assert (count, len(rows), rows.total()) == (cpu + 1, GROUPS, GROUPS)
        if cpu == last_cpu:
            return None
    return reader.get_result().error_field(psycopg.pq.DiagnosticField.SQLSTATE).decode()


def test_subscribers_that_stop_reading_take_little_of_a_gateways_memory(tmp_path):
    with Cluster(tmp_path, workers=1) as cluster, contextlib.ExitStack() as stack:
        create_view(cluster)
        readers = [subscribe(cluster, stack) for _ in range(80)]
        assert_memory_stays_low(cluster)
        assert any(wake(reader, 29) == "53200" for reader in readers)


def test_so_do_subscribers_to_events(tmp_path):
    with Cluster(tmp_path, workers=1) as cluster, contextlib.ExitStack() as stack:
        create_view(cluster)
        url = urlsplit(cluster.http_urls[0])
        request = f"GET /v1/subscribe?sql={quote('SELECT * FROM v')} HTTP/1.1\r\nHost: {url.netloc}\r\n\r\n"
        for _ in range(80):
            reader = stack.enter_context(socket.socket())
            reader.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            reader.settimeout(PATIENCE)
            reader.connect((url.hostname, url.port))
            reader.sendall(request.encode())
            assert reader.recv(12, socket.MSG_WAITALL).endswith(b"200")
        assert_memory_stays_low(cluster)


def test_a_few_that_stop_reading_get_merged_versions_when_they_go_on(tmp_path):
    with Cluster(tmp_path, workers=1) as cluster, contextlib.ExitStack() as stack:
        create_view(cluster)
        readers = [subscribe(cluster, stack) for _ in range(2)]
        for cpu in range(1, 12):
            raise_every_row(cluster, cpu)
        assert [wake(reader, 11) for reader in readers] == [None, None]


def test_readers_that_pause_in_a_large_first_version_are_not_taken_to_have_stopped(tmp_path):
    rows = 1000
    with Cluster(tmp_path, workers=1) as cluster, contextlib.ExitStack() as stack:
        cluster.sql("CREATE STREAM s (k INT, t TEXT)")
        cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT k, t, count(*) FROM s GROUP BY k, t")
        for first in range(0, rows, 100):
            cluster.produce("s", "p", first, csv("k,t", (f"{k},{'x' * 16_000}" for k in range(first, first + 100))), CSV)
        cluster.await_rows("SELECT count(*) FROM v", [(rows,)])
        # Each has a result of its own. Together they take more than readers that have stopped may.
        readers = [subscribe(cluster, stack, f"SELECT * FROM v WHERE k < {rows + n}") for n in range(7)]
        for reader in readers:
            reader.nonblocking = 0
            reader.get_result()
            assert reader.get_copy_data(0)[0] > 0
        [(paused_at,)] = cluster.sql("SELECT current_version()")
        eventually(lambda: cluster.sql("SELECT current_version()")[0][0] > paused_at + 10)
        for reader in readers:
            assert all(reader.get_copy_data(0)[0] > 0 for _ in range(rows))
