"""Reads that are slow or large cost only their readers."""

import time
from collections import Counter

import pyarrow as pa
import pytest
from psycopg import errors

from support.harness import ARROW, arrow, eventually

ROWS = 60_000
# This takes a worker tens of milliseconds for each row, and so an hour for the view.
SLOW = f"'{'a' * 4000}' || k::text LIKE '%{'a' * 2000}b'"


@pytest.fixture(scope="module")
def wide(cluster):
    cluster.sql("CREATE STREAM source (k BIGINT, g BIGINT, x BIGINT)")
    cluster.sql("CREATE MATERIALIZED VIEW wide AS SELECT k, g, max(x) AS most FROM source GROUP BY k, g")
    keys = range(ROWS)
    table = pa.table({"k": list(keys), "g": [k % 7 for k in keys], "x": [k % 1000 for k in keys]})
    cluster.produce("source", "loader", 0, arrow(table), ARROW)
    cluster.await_rows("SELECT count(*) FROM wide", [(ROWS,)])


def busy_seconds(cluster):
    return cluster.sql("SELECT sum(cpu_seconds) FROM skewproof.views WHERE view = 'wide'")[0][0]


def versions_of(copy):
    """The rows of each version that a subscription completes."""
    rows = Counter()
    for _, diff, *row in copy.rows():
        if diff == "0":
            yield set(+rows)
        else:
            rows[tuple(row)] += int(diff)


def test_an_aggregate_over_a_view_gives_what_its_rows_do(cluster, wide):
    rows = cluster.sql(f"SELECT g, most FROM wide WHERE k < {ROWS} AND most > 10")
    counts, sums = Counter(g for g, _ in rows), Counter()
    for g, most in rows:
        sums[g] += most
    expected = sorted(((g, counts[g], sums[g]) for g in counts), key=lambda row: (-row[2], row[0]))
    found = f"SELECT g, count(*), sum(most) FROM wide WHERE k < {ROWS} AND most > 10 GROUP BY g ORDER BY 3 DESC LIMIT 3"
    assert cluster.sql(found) == expected[:3]


def test_workers_stop_a_read_that_has_timed_out(cluster, wide):
    with cluster.connect() as db:
        db.execute("SET statement_timeout = '1s'")
        with pytest.raises(errors.QueryCanceled):
            db.execute(f"SELECT k FROM wide WHERE {SLOW}")

    def is_idle():
        before = busy_seconds(cluster)
        cluster.sql("SELECT 1 FROM wide WHERE k = 0 AND g = 0")
        time.sleep(1)
        return busy_seconds(cluster) - before < 0.2

    eventually(is_idle)


def test_a_subscription_goes_on_beside_one_that_never_gets_its_first_version(cluster, wide):
    cheap = "COPY (SUBSCRIBE (SELECT k FROM wide WHERE k IN (-1, -2, -3))) TO STDOUT"
    with cluster.connect() as slow, cluster.connect() as db:
        slow.pgconn.send_query(f"COPY (SUBSCRIBE (SELECT k FROM wide WHERE {SLOW})) TO STDOUT".encode())
        with pytest.raises(errors.QueryCanceled), db.cursor().copy(cheap) as copy:
            versions, expected = versions_of(copy), set()
            for k in (-1, -2, -3):
                cluster.sql(f"INSERT INTO source VALUES ({k}, 0, 0)")
                expected.add((str(k),))
                assert expected in versions
            db.cancel()
            list(versions)
        slow.close()
