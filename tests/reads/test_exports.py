"""A large read without an order flows to its client, and is never whole in the gateway."""

import contextlib

import pyarrow as pa
import pytest
from psycopg import errors

from support.harness import ARROW, Cluster, arrow

ROWS = 60_000
# That is 120 MB in all, which is more than any socket buffers.
WIDE = "SELECT k, n, note FROM v"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("exports")) as cluster:
        cluster.sql("CREATE STREAM s (k BIGINT)")
        cluster.sql(f"CREATE MATERIALIZED VIEW v AS SELECT k, count(*) AS n, '{'x' * 2000}' AS note FROM s GROUP BY k")
        cluster.produce("s", "first", 0, arrow(pa.table({"k": range(ROWS)})), ARROW)
        cluster.await_rows("SELECT count(*) FROM v", [(ROWS,)])
        yield cluster


def test_an_export_is_of_one_version_however_slowly_it_is_read(cluster):
    ((count,),) = cluster.sql("SELECT max(n) FROM v")
    with cluster.connect() as db, db.cursor().copy(f"COPY ({WIDE}) TO STDOUT") as copy:
        rows = ((int(k), int(n)) for k, n, _ in copy.rows())
        first = next(rows)
        cluster.produce("s", "second", 0, arrow(pa.table({"k": range(ROWS)})), ARROW)
        cluster.await_rows("SELECT min(n) FROM v", [(count + 1,)])
        assert sorted([first, *rows]) == [(k, count) for k in range(ROWS)]


@pytest.mark.parametrize("binary", [False, True])
def test_both_protocols_give_every_row_and_their_count(cluster, binary):
    with cluster.connect() as db:
        cursor = db.execute(f"{WIDE} WHERE k % 4 = 0", binary=binary)
        assert cursor.statusmessage == f"SELECT {ROWS // 4}"
        assert sorted(k for k, _, _ in cursor) == list(range(0, ROWS, 4))


def test_the_first_rows_come_before_the_last_are_read(cluster):
    with cluster.connect() as db:
        (last, _, _) = db.execute(WIDE).fetchall()[-1]
        rows = db.cursor().stream(WIDE.replace(" n,", f" 1 / (k - {last}),"))
        next(rows)
        with pytest.raises(errors.DivisionByZero):
            list(rows)
        assert db.execute("SELECT 1").fetchall() == [(1,)]


def test_an_export_can_be_cancelled(cluster):
    with cluster.connect() as db:
        rows = db.cursor().stream(WIDE)
        next(rows)
        db.cancel()
        with pytest.raises(errors.QueryCanceled):
            list(rows)
        assert db.execute("SELECT 1").fetchall() == [(1,)]


def test_an_export_that_loses_its_workers_is_whole_or_fails(cluster):
    with cluster.connect() as db, contextlib.closing(db.cursor().stream(WIDE)) as rows:
        keys = (k for k, _, _ in rows)
        first = next(keys)
        for worker in cluster.nodes("worker"):
            cluster.kill(worker["id"])
        try:
            assert sorted([first, *keys]) == list(range(ROWS))
        except errors.SerializationFailure:
            cluster.await_rows("SELECT count(*) FROM v", [(ROWS,)])
