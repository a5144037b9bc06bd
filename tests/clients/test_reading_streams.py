"""A SELECT from a stream gives exactly the records that are still kept, each once."""

import math
import signal
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pyarrow as pa
import pytest
from psycopg import errors

from support.harness import ARROW, Cluster, arrow, eventually, ndjson, patiently
from support.secured import Credentials, SecuredCluster

FLAGS = ["--checkpoint-interval-ms", 200, "--input-partitions", 3]
BATCH = 2000
START = datetime.now(UTC).replace(tzinfo=None, microsecond=0) - timedelta(days=1)


def record(n: int) -> dict:
    """Times rise, but for one in the far future near the start, and a few that are missing."""
    time = START + timedelta(seconds=n, days=400 * (n == 7))
    return {"n": n, "at": None if n % 997 == 3 else time.isoformat(), "host": f"h{n % 50}", "cpu": n * 37 % 1000 / 10}


def send(cluster: Cluster, stream: str, batch: int) -> None:
    records = ndjson(map(record, range(batch * BATCH, (batch + 1) * BATCH)))
    cluster.produce(stream, f"p{batch % 4}", batch // 4 * BATCH, records)


def test_a_stream_answers_as_a_view_of_all_its_records_does(tmp_path: Path) -> None:
    """Some of them are in an archive, some were sent twice, and the stream has been altered."""
    with Cluster(tmp_path, *FLAGS, "--routers", 2, workers=1) as cluster:
        columns = "(n INT, at TIMESTAMP, host TEXT, cpu DOUBLE PRECISION)"
        cluster.sql(f"CREATE STREAM s {columns}; CREATE STREAM brief {columns} WITH (retention = '1 second')")
        cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT * FROM s")
        for batch in range(6):
            send(cluster, "s", batch)
        send(cluster, "brief", 1)
        cluster.await_rows("SELECT count(*) FROM brief", [(0,)])
        for batch in range(4, 12):
            send(cluster, "s", batch)
        cluster.kill("router-0")
        cluster.await_rows("SELECT count(*) FROM v", [(12 * BATCH,)])
        for query in [
            "SELECT * FROM {} ORDER BY n",
            "SELECT count(*) FROM {}",
            "SELECT n FROM {} WHERE host = 'h7' AND cpu > 90 ORDER BY cpu DESC, n LIMIT 5 OFFSET 2",
            "SELECT n FROM {} ORDER BY at DESC, n LIMIT 40",
            "SELECT n FROM {} ORDER BY at DESC NULLS LAST LIMIT 3",
            "SELECT n FROM {} ORDER BY host, n DESC LIMIT 300",
            f"SELECT n FROM {{}} WHERE at > '{START + timedelta(seconds=12 * BATCH - 5)}' ORDER BY n",
            "SELECT n FROM {} WHERE at > now() - INTERVAL '1 minute'",
            "SELECT host, max(cpu) FROM {} WHERE n % 7 = 0 GROUP BY host ORDER BY host",
            "SELECT count(at), min(at), max(host), sum(n), avg(n), sum(cpu), avg(cpu), min(cpu), min(n) FROM {}",
            "SELECT count(*), sum(cpu) FROM {} WHERE n < 0",
            "SELECT at IS NULL, n % 3, count(DISTINCT host), sum(100 / (n % 5)) FILTER (WHERE n % 5 > 0) FROM {} GROUP BY 1, 2 ORDER BY 1, 2",
            "SELECT host, sum(n::numeric / 7) FROM {} GROUP BY host ORDER BY 2 DESC LIMIT 3",
            "SELECT (n % 2 - 0.5)::float8 * 0, count(*) FILTER (WHERE NULL), count(*) FROM {} GROUP BY 1",
            "SELECT count(*), sum(c) FROM (SELECT repeat(host, 2000) || n, count(*) c FROM {} GROUP BY 1) many",
            "SELECT DISTINCT host FROM {} ORDER BY 1",
            "SELECT count(*) FROM {} a JOIN v b USING (n) WHERE a.host LIKE '%3'",
            "SELECT count(DISTINCT n) FROM (SELECT n FROM {} WHERE cpu < 50 LIMIT 700) few",
            "SELECT * FROM {} LIMIT 0",
        ]:
            expected = patiently(lambda query=query: cluster.sql(query.format("v")))
            assert patiently(lambda query=query: cluster.sql(query.format("s"))) == expected, query
        with pytest.raises(errors.DivisionByZero):
            cluster.sql("SELECT n FROM s WHERE 1 / (n - 5) = 2")
        cluster.sql("EXPLAIN SELECT * FROM s LIMIT 1")
        cluster.sql("ALTER STREAM s ADD COLUMN note TEXT")
        patiently(lambda: cluster.sql("INSERT INTO s (n, note) VALUES (-1, 'new')"))
        assert cluster.sql("SELECT n, note FROM s WHERE n < %s ORDER BY n", [1]) == [(-1, "new"), (0, None)]


def test_a_transaction_reads_a_stream_at_its_version_and_no_worker_is_needed(tmp_path: Path) -> None:
    with Cluster(tmp_path, *FLAGS, workers=1) as cluster, cluster.connect() as connection:
        cluster.sql("CREATE STREAM s (n INT); INSERT INTO s VALUES (1)")
        with connection.transaction(force_rollback=True):
            connection.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
            assert connection.execute("SELECT n FROM s").fetchall() == [(1,)]
            patiently(lambda: cluster.sql("INSERT INTO s VALUES (2)"))
            assert connection.execute("SELECT n FROM s").fetchall() == [(1,)]
            connection.execute("INSERT INTO s VALUES (3)")
            with pytest.raises(errors.FeatureNotSupported, match="COMMIT first"):
                connection.execute("SELECT n FROM s")
        with pytest.raises(errors.WrongObjectType):
            cluster.sql("SUBSCRIBE (SELECT * FROM s)")
        cluster.kill("worker-0", signal.SIGSTOP)
        assert eventually(lambda: cluster.sql("SELECT n FROM s ORDER BY n")) == [(1,), (2,)]
        cluster.kill("worker-0", signal.SIGCONT)


def test_a_user_who_may_only_read_views_sees_no_records(tmp_path: Path) -> None:
    credentials = Credentials(tmp_path / "credentials")
    credentials.add_user("ann", "--create-views")
    credentials.add_user("bob", "--read")
    with SecuredCluster(tmp_path / "cluster", credentials, workers=1) as cluster:
        cluster.sql("CREATE STREAM s (n INT); INSERT INTO s VALUES (1)")
        with cluster.connect(user="ann") as ann, cluster.connect(user="bob") as bob:
            for _ in range(3):  # Ann's plan comes to be remembered.
                assert ann.execute("SELECT n FROM s").fetchall() == [(1,)]
                with pytest.raises(errors.InsufficientPrivilege):
                    bob.execute("SELECT n FROM s")


@pytest.mark.parametrize("options", ["", "WITH (retention = '1 hour')"], ids=["kept", "retained"])
def test_old_records_with_nan_are_above_every_bound(tmp_path: Path, options: str) -> None:
    with Cluster(tmp_path, *FLAGS, workers=1) as cluster:
        cluster.sql(f"CREATE STREAM s (cpu FLOAT8) {options}; CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM s")
        cluster.sql("CREATE STREAM later (n INT)")
        for sequence, cpu in enumerate([-math.nan, 1.0, 2.0]):
            cluster.produce("s", "p", 2 * sequence, arrow(pa.table({"cpu": [cpu, 0.0]})), ARROW)
            cluster.await_rows("SELECT * FROM v", [(2 * sequence + 2,)])
            [(version,)] = cluster.sql("SELECT current_version()")
            # An earlier checkpoint may have the records already, and no other is taken without new input.
            cluster.sql("INSERT INTO later VALUES (1)")
            cluster.await_rows(f"SELECT min(version) >= {version} FROM skewproof.checkpoints", [(True,)])
        for condition in "cpu = 'NaN'", "cpu > 100":
            assert cluster.sql(f"SELECT count(*) FROM s WHERE {condition}") == [(1,)], condition
