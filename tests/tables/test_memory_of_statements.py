"""A statement that reads very many rows turns them into records as they come."""

import re
from pathlib import Path

import pytest
from psycopg import errors

from support.harness import CSV, Cluster, eventually, patiently

ROWS, STEP = 2_000_000, 100_000


def test_changing_every_row_takes_the_gateway_little_memory(tmp_path):
    with Cluster(tmp_path, workers=2) as cluster:
        cluster.sql("CREATE TABLE t (k BIGINT PRIMARY KEY, v BIGINT); CREATE TABLE copy (k BIGINT, v INT)")
        for first in range(0, ROWS, STEP):
            body = "k,v\n" + "".join(f"{k},{k}\n" for k in range(first, first + STEP))
            cluster.produce("t", "p", first, body, CSV)
        cluster.await_rows("SELECT count(*) FROM t", [(ROWS,)])
        # A new gateway has no memory left over from loading, which depends on how busy the host was.
        old = cluster.node("gateway-0")["pid"]
        cluster.kill("gateway-0")
        eventually(lambda: cluster.node("gateway-0")["pid"] != old)
        cluster.await_rows("SELECT v FROM t WHERE k = 1", [(1,)])

        def changed(statement):
            with cluster.connect() as connection:
                return patiently(lambda: connection.execute(statement)).rowcount

        quarter = range(0, ROWS, 4)
        assert changed("UPDATE t SET v = -v WHERE k % 4 = 0") == len(quarter)
        assert changed("INSERT INTO copy SELECT * FROM t WHERE v <= 0") == len(quarter)
        with pytest.raises(errors.NumericValueOutOfRange):
            cluster.sql("INSERT INTO copy SELECT k, CASE k WHEN 1999999 THEN 3e9::bigint END FROM t WHERE k % 4 = 3")
        assert cluster.sql("SELECT count(*), sum(k), sum(v) FROM copy") == [(len(quarter), sum(quarter), -sum(quarter))]
        assert changed("DELETE FROM copy WHERE k > 0") == len(quarter) - 1
        assert cluster.sql("SELECT * FROM copy") == [(0, 0)]
        changed("TRUNCATE t")
        assert cluster.sql("SELECT count(*) FROM t") == [(0,)]
        status = Path(f"/proc/{cluster.node('gateway-0')['pid']}/status").read_text()
        assert int(re.search(r"VmHWM:\s*(\d+)", status)[1]) >> 10 < 600
