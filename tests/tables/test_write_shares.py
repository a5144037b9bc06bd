"""Users' unfinished COPYs leave room for others' writes. See journal/bug-unbounded-writes.md."""

import contextlib
import socket

import psycopg
import pytest

from support.harness import PATIENCE, Cluster, patiently
from support.secured import Credentials, SecuredCluster
from support.stalls import LONGEST_SECONDS


@pytest.mark.timeout(LONGEST_SECONDS)
def test_idle_copies_leave_room_for_another_write(tmp_path):
    megabyte = b"x" * (1 << 20) + b"\n"
    with Cluster(tmp_path, "--no-restart", workers=1) as cluster, contextlib.ExitStack() as stack:
        cluster.sql("CREATE STREAM s (t TEXT)")
        for _ in range(5):
            connection = stack.enter_context(contextlib.closing(cluster.connect())).pgconn
            connection.nonblocking = 0
            connection.exec_(b"COPY s FROM STDIN")
            for _ in range(206):
                connection.put_copy_data(megabyte)
        cluster.sql("INSERT INTO s SELECT repeat('x', 1000000) FROM generate_series(1, 60)")


@pytest.mark.timeout(LONGEST_SECONDS)
def test_a_producer_that_takes_all_it_can_leaves_room_for_another_user(tmp_path):
    megabyte = b"x" * (1 << 20) + b"\n"
    credentials = Credentials(tmp_path / "credentials")
    credentials.add_user("hoarder", "--produce", "s")
    with SecuredCluster(tmp_path / "cluster", credentials, "--no-restart", workers=1) as cluster, contextlib.ExitStack() as stack:
        cluster.sql("CREATE STREAM s (t TEXT)")
        # The smaller ones fill what a larger one leaves when it is refused.
        for megabytes in 250, 250, 250, 250, 32, 16:
            connection = stack.enter_context(contextlib.closing(cluster.connect(user="hoarder"))).pgconn
            connection.nonblocking = 0
            connection.exec_(b"COPY s FROM STDIN")
            for _ in range(megabytes):
                connection.put_copy_data(megabyte)
        patiently(lambda: cluster.sql("INSERT INTO s SELECT repeat('x', 1000000) FROM generate_series(1, 60)"))


@pytest.mark.timeout(LONGEST_SECONDS)
def test_two_producers_unfinished_copies_leave_room_for_a_third_user(tmp_path):
    megabyte = b"x" * (1 << 20) + b"\n"
    credentials = Credentials(tmp_path / "credentials")
    for user in "ann", "bob":
        credentials.add_user(user, "--produce", "s")
    with SecuredCluster(tmp_path / "cluster", credentials, "--no-restart", workers=1) as cluster, contextlib.ExitStack() as stack:
        cluster.sql("CREATE STREAM s (t TEXT)")
        for user in "ann", "ann", "bob", "bob":
            connection = stack.enter_context(contextlib.closing(cluster.connect(user=user))).pgconn
            connection.nonblocking = 0
            connection.exec_(b"COPY s FROM STDIN")
            for _ in range(250):
                connection.put_copy_data(megabyte)
        cluster.sql("INSERT INTO s SELECT repeat('x', 1000000) FROM generate_series(1, 60)")


@pytest.mark.timeout(LONGEST_SECONDS)
def test_a_copy_that_gives_way_within_a_message_saves_nothing_and_its_session_goes_on(tmp_path):
    megabyte = b"x" * (1 << 20) + b"\n"
    with Cluster(tmp_path, "--no-restart", workers=1) as cluster, contextlib.ExitStack() as stack:
        cluster.sql("CREATE STREAM s (t TEXT); CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM s")
        copies = []
        for user, megabytes in ("ann", 254), ("ann", 220), ("ann", 220), ("bob", 220), ("bob", 100):
            connection = stack.enter_context(contextlib.closing(psycopg.connect(cluster.sql_urls[0], user=user))).pgconn
            connection.nonblocking = 0
            connection.exec_(b"COPY s FROM STDIN")
            for _ in range(megabytes):
                connection.put_copy_data(megabyte)
            connection.flush()
            copies.append(connection)
        largest = copies[0]
        with socket.fromfd(largest.socket, socket.AF_INET, socket.SOCK_STREAM) as client:
            client.settimeout(PATIENCE)
            client.sendall(b"d\0\0\0\x08ab")
            cluster.sql("INSERT INTO s SELECT repeat('x', 1000000) FROM generate_series(1, 60)")
            client.sendall(b"c\n")
        largest.put_copy_end()
        assert largest.get_result().error_field(psycopg.pq.DiagnosticField.SQLSTATE) == b"53200"
        assert largest.exec_(b"SELECT * FROM v").get_value(0, 0) == b"60"
