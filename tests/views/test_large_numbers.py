"""Counts and sums that outgrow 64 bits are exact, or fail by name in just the reads that need them."""

from collections.abc import Iterator
from decimal import Context, Decimal

import psycopg
import pytest

from support.harness import Cluster, eventually

# So many copies of a row make, in a join of six, more than half of what a BIGINT can count.
COPIES = 1400


def self_join(table: str, times: int) -> str:
    """A FROM clause whose first alias is `a`."""
    return f"{table} a" + "".join(f" JOIN {table} a{n} USING (k)" for n in range(1, times))


def put(cluster: Cluster, table: str, k: int, copies: int, v: int = 7) -> None:
    cluster.sql(f"INSERT INTO {table} SELECT {k}, {v}, i FROM generate_series(1, {copies}) i")


def assert_overflows(cluster: Cluster, query: str) -> None:
    with pytest.raises(psycopg.errors.NumericValueOutOfRange):
        cluster.sql(query)


@pytest.fixture
def hot(cluster: Cluster) -> Iterator[Cluster]:
    cluster.sql("CREATE TABLE t (k INT, v INT, i INT)")
    yield cluster
    cluster.sql("DROP TABLE t CASCADE")


def define(cluster: Cluster, **views: str) -> None:
    for name, query in views.items():
        cluster.sql(f"CREATE MATERIALIZED VIEW {name} AS {query}")


def test_views_over_a_hot_join_keep_their_rows_however_many_copies_there_are(hot: Cluster) -> None:
    define(
        hot,
        joined=f"SELECT k, a.v FROM {self_join('t', 6)}",
        peak="SELECT max(v) FROM joined",
        seen="SELECT DISTINCT v FROM joined",
        united="SELECT max(v) FROM (SELECT v FROM joined UNION ALL SELECT 0 FROM t) u",
        first_row="SELECT v FROM joined ORDER BY v LIMIT 1 OFFSET 3",
        narrow="SELECT count(*) FROM joined",
        wide="SELECT count(*)::numeric AS n, sum(v::bigint) FROM joined",
    )

    def check(copies: int) -> None:
        for view in ["peak", "seen", "united", "first_row"]:
            assert hot.sql(f"SELECT * FROM {view}") == [(7,)], view
        for view, limit, row in [("narrow", 2**63, (copies,)), ("wide", 10**38, (copies, 7 * copies))]:
            if copies < limit:
                assert hot.sql(f"SELECT * FROM {view}") == [row]
            else:
                assert_overflows(hot, f"SELECT * FROM {view}")

    for k in [1, 2, 3]:
        put(hot, "t", k, COPIES)
        check(k * COPIES**6)
    put(hot, "t", 4, 10_000)
    check(3 * COPIES**6 + 10**24)
    hot.sql("DELETE FROM t WHERE i > 2")
    check(4 * 2**6)


def test_a_count_beyond_38_digits_fails_by_name_until_it_fits_again(hot: Cluster) -> None:
    define(
        hot,
        joined=f"SELECT k, a.v FROM {self_join('t', 14)}",
        total="SELECT max(v) AS peak, count(*)::numeric AS n FROM joined",
        spoiled="SELECT max(1 / (v - 7)) FROM joined",
    )
    for k in [1, 2, 3]:
        put(hot, "t", k, 1024)
        assert hot.sql("SELECT peak FROM total") == [(7,)]
        assert_overflows(hot, "SELECT n FROM total")
        with pytest.raises(psycopg.errors.DivisionByZero):
            hot.sql("SELECT * FROM spoiled")
    hot.sql("DELETE FROM t WHERE i > 470")
    assert hot.sql("SELECT n FROM total") == [(3 * 470**14,)]


def test_an_overflow_fails_only_what_needs_it_and_is_listed_and_skipped(hot: Cluster) -> None:
    define(
        hot,
        peaks=f"SELECT k, max(a.v) AS peak, count(*) AS n, 2 * count(*) AS twice FROM {self_join('t', 6)} GROUP BY k",
        highest="SELECT max(peak) FROM peaks",
        busiest="SELECT max(n) FROM peaks",
    )
    put(hot, "t", 1, 1, v=1)
    put(hot, "t", 2, 2, v=2)
    put(hot, "t", 0, 2 * COPIES, v=9)
    answers = {
        "SELECT k FROM peaks ORDER BY peak DESC LIMIT 2": [(0,), (2,)],
        "SELECT k, n FROM peaks ORDER BY peak LIMIT 2": [(1, 1), (2, 64)],
        "SELECT peak FROM peaks WHERE k = 0": [(9,)],
        "SELECT count(*), max(peak) FROM peaks": [(3, 9)],
        "SELECT a.peak FROM (SELECT * FROM peaks) a JOIN peaks b ON b.k = a.k + 2": [(9,)],
        "SELECT * FROM highest": [(9,)],
    }
    with hot.connect() as polling:
        polling.execute("SET keep_reads = 1")
        for _ in range(20):
            assert {query: polling.execute(query).fetchall() for query in answers} == answers
    for query in ["SELECT * FROM peaks", "SELECT twice FROM peaks WHERE k = 0", "SELECT * FROM busiest"]:
        assert_overflows(hot, query)
    errors = "SELECT view, count, example FROM skewproof.errors ORDER BY view"
    listed = [("busiest", 1, "group (k = 0) in view peaks"), ("peaks", 1, "group (k = 0)")]
    hot.await_rows(errors, listed)

    hot.sql("ALTER MATERIALIZED VIEW peaks SET (on_error = 'skip')")
    assert hot.sql("SELECT * FROM peaks ORDER BY n DESC LIMIT 5") == [(2, 2, 64, 128), (1, 1, 1, 2)]
    hot.await_rows("SELECT * FROM busiest", [(64,)])
    hot.await_rows(errors, listed[1:])

    hot.sql("ALTER MATERIALIZED VIEW peaks SET (on_error = 'fail')")
    hot.await_rows("SELECT * FROM highest", [(9,)])
    hot.sql("DELETE FROM t WHERE i > 3")
    hot.await_rows("SELECT * FROM busiest", [(3**6,)])
    hot.await_rows(errors, [])


JOIN = self_join("t", 6)


@pytest.mark.parametrize(
    "query",
    [
        f"SELECT count(*)::numeric FROM {JOIN}",
        f"SELECT CAST(count(a.v) FILTER (WHERE a.v > 0) AS DECIMAL(30, 2)) FROM {JOIN}",
        f"SELECT count(a.v / 3.0)::numeric FROM {JOIN}",
        f"SELECT count(*)::numeric * 2 / 2 FROM {JOIN} GROUP BY k HAVING count(*)::numeric > 5",
        f"SELECT count(*)::numeric FROM {JOIN} GROUP BY k ORDER BY 1 DESC LIMIT 3",
        f"SELECT count(*)::numeric FROM {JOIN} GROUP BY k HAVING count(*)::numeric > (SELECT max(v) FROM t)",
        f"SELECT DISTINCT count(*)::numeric FROM {JOIN} GROUP BY ROLLUP (k)",
        "SELECT DISTINCT (SELECT count(*)::numeric FROM joined j WHERE j.k = t.k) FROM t",
        f"SELECT sum(n) FROM (SELECT count(*)::numeric AS n FROM {JOIN} GROUP BY k) g",
    ],
)
def test_a_count_that_is_cast_to_numeric_is_exact_in_a_view(hot: Cluster, query: str) -> None:
    define(hot, joined=f"SELECT k FROM {JOIN}", counted=query)
    put(hot, "t", 1, 3001)
    assert hot.sql("SELECT * FROM counted") == [(3001**6,)]


def test_a_count_that_is_cast_to_numeric_is_exact_in_a_read_and_once_that_is_kept(hot: Cluster) -> None:
    define(hot, joined=f"SELECT k FROM {JOIN}")
    put(hot, "t", 1, 3001)
    query = "SELECT count(*)::numeric FROM joined"
    with hot.connect() as polling:
        polling.execute("SET keep_reads = 1")

        def is_kept() -> bool:
            plan = polling.execute(f"EXPLAIN {query}").fetchall()
            assert polling.execute(query).fetchall() == [(3001**6,)]
            return any(line.startswith("kept") and "(live)" in line for (line,) in plan)

        eventually(is_kept)


def test_a_subscription_fails_if_equal_rows_have_more_copies_than_it_can_count(hot: Cluster) -> None:
    define(hot, joined=f"SELECT k, a.v FROM {JOIN}")
    for k in [1, 2]:
        put(hot, "t", k, COPIES)
    with (
        pytest.raises(psycopg.errors.NumericValueOutOfRange),
        hot.connect() as connection,
        connection.cursor().copy("COPY (SUBSCRIBE (SELECT v FROM joined)) TO STDOUT") as copy,
    ):
        pytest.fail(f"it began with {copy.read_row()}")


@pytest.mark.parametrize(
    "terms",
    [
        ["9" * 37, "8" * 37],
        ["1" * 30 + ".5", "-0.25", "0." + "0" * 37 + "1"],
        ["0." + "9" * 38] * 300,
    ],
    ids=["whole", "mixed", "places"],
)
def test_a_view_sums_numerics_of_38_digits(cluster: Cluster, terms: list[str]) -> None:
    cluster.sql("DROP STREAM IF EXISTS amounts CASCADE")
    cluster.sql("CREATE STREAM amounts (n NUMERIC)")
    define(cluster, amount="SELECT sum(n)::text FROM amounts")
    cluster.sql("INSERT INTO amounts VALUES " + ", ".join(f"({term})" for term in terms))
    total, exact = Decimal(0), Context(prec=100)
    for term in terms:
        total = exact.add(total, Decimal(term))
    assert cluster.sql("SELECT * FROM amount") == [(str(total),)]
