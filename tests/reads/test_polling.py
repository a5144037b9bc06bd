"""Reads that are asked again and again are kept, and nobody can tell but by their cost."""

from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest
from psycopg import errors

from support.harness import ARROW, Cluster, arrow, eventually
from support.history import journal
from support.history.check import Check
from support.history.recorder import Recorder, wait_until

PEAKS = "SELECT machine, job, max(cpu) AS cpu, count(*) AS n FROM usage GROUP BY 1, 2"
MINUTES = "SELECT job, date_trunc('minute', at) AS minute, count(*) AS n FROM usage GROUP BY 1, 2"


@pytest.fixture
def peaks(cluster):
    """A small view, and connections that keep every read that repeats, one to each gateway."""
    cluster.sql("CREATE STREAM usage (machine BIGINT, job BIGINT, cpu DOUBLE PRECISION, at TIMESTAMP)")
    cluster.sql(f"CREATE MATERIALIZED VIEW peaks AS {PEAKS}")
    cluster.sql(f"CREATE MATERIALIZED VIEW minutes AS {MINUTES}")
    add(cluster, 0, 300)
    with cluster.connect(0) as first, cluster.connect(1) as second:
        for connection in (first, second):
            connection.execute("SET keep_reads = 0")
        yield first, second
    cluster.sql("DROP STREAM usage CASCADE")


def add(cluster, first, end):
    rows = (f"({n % 23}, {n % 7}, {n * 37 % 101 + n // 100}, '2026-01-01 00:{n % 59:02}:30')" for n in range(first, end))
    cluster.sql(f"INSERT INTO usage VALUES {', '.join(rows)}")


def kept_lines(connection, query):
    return [line for (line,) in connection.execute(f"EXPLAIN {query}") if line.startswith("kept ")]


def keep(connection, query):
    """Polls until what is kept for the query is live, and returns what EXPLAIN says of that."""

    def live():
        connection.execute(query).fetchall()
        lines = kept_lines(connection, query)
        return lines if all("(live)" in line for line in lines) else None

    return eventually(live)


def plainly(cluster, query):
    with cluster.connect() as connection:
        connection.execute("SET keep_reads = off")
        return connection.execute(query).fetchall()


def hidden_views(cluster):
    return cluster.sql("SELECT view, query FROM skewproof.kept_reads WHERE hidden_view IS NOT NULL ORDER BY 2")


def test_a_kept_read_gives_what_a_plain_one_does_after_every_write(cluster, peaks):
    queries = [
        "SELECT count(*) FROM peaks",
        "SELECT count(*), sum(n), min(cpu) FROM peaks WHERE job = 3",
        "SELECT count(*), sum(n), min(cpu) FROM peaks WHERE job = 99",
        *(f"SELECT job % 3, sum(n) FROM peaks WHERE machine % 10 = {zone} GROUP BY 1 ORDER BY 1" for zone in range(11)),
        "SELECT job, avg(cpu), count(*) FILTER (WHERE n > 2) FROM peaks WHERE cpu > 50.5 GROUP BY 1 ORDER BY 2 DESC LIMIT 3",
        "SELECT machine % 4, count(DISTINCT job) FROM peaks GROUP BY 1 HAVING count(DISTINCT job) > 1 ORDER BY 1",
        "SELECT date_trunc('hour', minute), sum(n) FROM minutes GROUP BY 1 ORDER BY 1",
        "SELECT job, max(cpu) FROM peaks GROUP BY 1 ORDER BY 2 DESC LIMIT 3",
        "SELECT machine, cpu + 1 FROM peaks ORDER BY cpu DESC LIMIT 5 OFFSET 2",
        "SELECT * FROM peaks WHERE job IN ('1', '4', '1') ORDER BY n DESC LIMIT 6",
        "SELECT job, n FROM peaks WHERE machine = 2 ORDER BY job DESC",
    ]
    for query in queries:
        keep(peaks[0], query)
    for first in range(300, 600, 100):
        add(cluster, first, first + 100)
        for query in queries:
            expected = plainly(cluster, query)
            assert [connection.execute(query).fetchall() for connection in peaks] == [expected] * 2, query


def test_a_transaction_keeps_its_version_of_a_kept_read(cluster, peaks):
    connection, queries = peaks[0], ["SELECT sum(n) FROM peaks", "SELECT * FROM peaks ORDER BY n DESC LIMIT 3"]
    for query in queries:
        keep(connection, query)
    before = [plainly(cluster, query) for query in queries]
    connection.execute("BEGIN READ ONLY; SELECT current_version()")
    add(cluster, 300, 700)
    assert [connection.execute(query).fetchall() for query in queries] == before
    connection.execute("COMMIT")
    assert connection.execute(queries[0]).fetchall() == [(700,)]


def test_aggregates_that_differ_in_constants_share_one_view_on_all_gateways(cluster, peaks):
    series = "SELECT minute, sum(n) FROM minutes WHERE job = {} AND minute BETWEEN '2026-01-01 00:{}' AND '2026-01-01 00:{}' GROUP BY 1 ORDER BY 1"
    lines = keep(peaks[0], series.format(1, 10, 20))
    other = series.format(2, 11, 45)
    assert peaks[1].execute(other).fetchall() == plainly(cluster, other)
    assert kept_lines(peaks[1], other) == lines
    assert hidden_views(cluster) == [("minutes", "SELECT minute AS c1, job AS c2, sum(n) AS c3 FROM minutes GROUP BY 1, 2")]
    for table in ("views", "workers", "checkpoints", "migrations", "heavy_hitters"):
        assert cluster.sql(f"SELECT view FROM skewproof.{table} WHERE view LIKE 'kept%'") == []


def test_a_view_is_replaced_altered_and_dropped_as_if_nothing_were_kept(cluster, peaks):
    connection, queries = peaks[0], ["SELECT max(cpu) FROM peaks", "SELECT cpu FROM peaks ORDER BY cpu DESC LIMIT 1"]
    for query in queries:
        keep(connection, query)
    cluster.sql(f"CREATE OR REPLACE MATERIALIZED VIEW peaks AS {PEAKS.replace('max(cpu)', 'max(1 / (cpu + 1))')}")
    assert hidden_views(cluster) == []
    for query in queries:
        assert connection.execute(query).fetchall() == [(1.0,)]
        keep(connection, query)
    cluster.sql("ALTER MATERIALIZED VIEW peaks SET (on_error = 'skip')")
    cluster.sql("INSERT INTO usage VALUES (1, 1, -1)")
    assert [connection.execute(query).fetchall() for query in queries] == [[(1.0,)]] * 2
    cluster.sql("ALTER MATERIALIZED VIEW peaks SET (on_error = 'fail')")
    for query in queries:
        with pytest.raises(errors.DivisionByZero):
            connection.execute(query)
    cluster.sql("DROP MATERIALIZED VIEW peaks")
    assert hidden_views(cluster) == []
    with pytest.raises(errors.UndefinedTable):
        connection.execute(queries[0])


def test_one_user_cannot_take_the_whole_budget(cluster, peaks):
    loud, quiet = peaks
    loud.execute("SET session_authorization = 'loud'")
    queries = [f"SELECT count(*) FROM peaks WHERE cpu > {least}" for least in range(12)]

    def has_its_share():
        for query in queries:
            loud.execute(query)
        return len(hidden_views(cluster)) >= 6

    eventually(has_its_share)
    keep(quiet, "SELECT sum(n) FROM peaks")
    assert len(hidden_views(cluster)) == 7
    assert [loud.execute(query).fetchall() for query in queries] == [plainly(cluster, query) for query in queries]


def test_by_default_only_a_costly_read_that_repeats_is_kept(cluster, peaks):
    rows = 60_000
    numbers = range(rows)
    table = pa.table({"machine": [100 + n for n in numbers], "job": [n % 9 for n in numbers], "cpu": [1.0] * rows})
    cluster.produce("usage", "loader", 0, arrow(table), ARROW)
    eventually(lambda: plainly(cluster, "SELECT sum(n) FROM peaks") == [(rows + 300,)])
    with cluster.connect() as connection:
        cheap = ["SELECT count(*) FROM minutes", "SELECT * FROM peaks WHERE machine = 5 AND job = 5"]
        different = [f"SELECT count(*) FROM peaks WHERE cpu > {least}" for least in range(5)]
        for query in cheap * 5 + different:
            connection.execute(query)
        keep(connection, "SELECT count(*) FROM peaks")
        assert hidden_views(cluster) == [("peaks", "SELECT count(*) AS c1 FROM peaks")]
        assert not any(kept_lines(connection, query) for query in cheap)


def test_equal_reads_that_wait_together_each_see_their_own_write(cluster, peaks):
    def write_and_read(machine):
        with cluster.connect() as connection:
            connection.execute("SET keep_reads = 0")
            for job in range(100, 105):
                connection.execute(f"INSERT INTO usage VALUES ({machine}, {job}, 1)")
                found = connection.execute("SELECT machine, max(job) FROM peaks GROUP BY 1").fetchall()
                assert (machine, job) in found

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(write_and_read, range(8)))


def test_pollers_on_two_gateways_find_no_broken_promise_while_their_reads_come_and_go(tmp_path):
    path = tmp_path / "history.jsonl"
    with Cluster(tmp_path / "cluster", "--gateways", 2, "--routers", 2) as cluster:
        clients = Recorder(path, cluster.sql_urls, cluster.http_urls, 2000).start()
        try:
            clients.keep_polling()
            seen = set()

            def has_kept_anew():
                live = "SELECT hidden_view FROM skewproof.kept_reads WHERE view = 'by_job' AND state = 'live'"
                names = {name for (name,) in clients.sql(live) if name}
                return names - seen and not seen.update(names)

            assert wait_until(has_kept_anew) and clients.progresses()
            for node in (cluster.nodes("worker")[0], cluster.nodes("router")[0], cluster.nodes("gateway")[1]):
                clients.fault(f"{node['id']} killed")
                cluster.kill(node["id"])
                assert clients.progresses()
            clients.replace_view("by_job")
            assert wait_until(has_kept_anew) and clients.progresses()
            clients.settle()
        finally:
            clients.stop()
    check = Check(journal.load(path))
    assert not check.violations, check.report()
    assert any(sight.question == "job_classes" for sight in check.sights)
