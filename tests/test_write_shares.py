"""One user's unfinished COPYs leave room for others' writes. See journal/bug-unbounded-writes.md."""

import contextlib

import pytest

from harness import Cluster, patiently
from secured import Credentials, SecuredCluster
from stalls import LONGEST_SECONDS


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
