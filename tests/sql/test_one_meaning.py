"""A query has PostgreSQL's answer as a read, as a kept read and as a view.

The rows are drawn to have ties, rows on which an expression fails, and keys that no row has. A query with ties is
written so that every way of breaking them gives one answer. SKEWPROOF_SEED draws other rows and constants.
"""

import os
import random

import psycopg
import pytest

from support.differential.compare import Answer, run, run_when_live
from support.harness import eventually, patiently
from support.postgres import Postgres

SEED = int(os.environ.get("SKEWPROOF_SEED", 1))
COLUMNS = "id INT, name TEXT, k INT, cost INT, path TEXT, r REAL, at TIMESTAMPTZ"
ITEMS = "unnest(string_to_array(path, '/'))"
NUMBERED = "SELECT name, id, cost, row_number() OVER (ORDER BY k) AS n FROM {t}"
VARCHAR_ARRAY = 1015

QUERIES = {
    "two bounded ranks": """SELECT * FROM (SELECT id, row_number() OVER (ORDER BY cost, id) AS a,
        row_number() OVER (ORDER BY name, id) AS b FROM {t}) x WHERE a <= {n} + 4 AND b <= 8""",
    "ranks of two partitions": """SELECT * FROM (SELECT id, rank() OVER (PARTITION BY k ORDER BY cost) AS a,
        dense_rank() OVER (ORDER BY name) AS b FROM {t}) x WHERE a <= {n} AND b <= 9""",
    "the first and the others": f"""WITH x AS ({NUMBERED}) SELECT sum(cost), count(*) FROM
        (SELECT name, cost FROM x WHERE n <= {{n}} UNION ALL SELECT 'others', sum(cost) FROM x WHERE n > {{n}}) y""",
    "copies within copies": f"""WITH x AS ({NUMBERED}), y AS (SELECT * FROM x)
        SELECT (SELECT sum(cost + 0 * length(name)) FROM y WHERE n <= {{n}}) + (SELECT sum(cost) FROM y WHERE n > {{n}}) AS total""",
    "one row read twice": """WITH x AS (SELECT name, cost FROM {t} WHERE k >= (SELECT min(k) FROM {t}) ORDER BY k LIMIT 1)
        SELECT count(*) FROM {t} WHERE name = (SELECT name FROM x) AND cost = (SELECT cost FROM x)""",
    "a rollup of the first": f"""SELECT sum(CASE WHEN name IS NULL THEN -cost ELSE cost END) FROM
        (SELECT name, sum(cost) AS cost FROM ({NUMBERED}) x WHERE n <= {{n}} GROUP BY ROLLUP (name)) y""",
    "nothing before the first": """SELECT n, before FROM (SELECT name, id, lag(id) OVER w AS before, row_number() OVER w AS n
        FROM {t} WINDOW w AS (PARTITION BY id % 2 ORDER BY k)) x WHERE n = 1""",
    "a filter as a guard": "SELECT id, max(cost / k) FILTER (WHERE k > 0) OVER (ORDER BY id ROWS {n} PRECEDING) FROM {t}",
    "an array of items": f"SELECT id, ARRAY(SELECT upper(h) FROM {ITEMS} h WHERE h <> 'c') AS a FROM {{t}}",
    "the first items": f"SELECT id, (SELECT h FROM {ITEMS} h LIMIT 1), ARRAY(SELECT {ITEMS} LIMIT 2) AS a FROM {{t}}",
    "a list of items": f"SELECT id, string_agg(h, '+') FROM {{t}}, {ITEMS} h GROUP BY id",
    "numbered items": f"""SELECT id, x.* FROM {{t}}, LATERAL
        (SELECT h, row_number() OVER (), rank() OVER (), last_value(h) OVER () FROM {ITEMS} h) x""",
    "the first of some values": "SELECT id, (SELECT v FROM (VALUES (7), (1), (4)) x (v) WHERE v > k LIMIT 1) FROM {t}",
    "a list of the first items": f"SELECT id, (SELECT string_agg(h, '+') FROM (SELECT h FROM {ITEMS} h LIMIT 2) x) FROM {{t}}",
    "first items in groups": f"SELECT id, array_agg(h) FROM {{t}}, LATERAL (SELECT h FROM {ITEMS} h LIMIT 2) x GROUP BY id",
    "items past a window": f"SELECT id, ARRAY(SELECT h FROM (SELECT h, lag(h) OVER () FROM {ITEMS} h) x WHERE lag <> 'a') AS a FROM {{t}}",
    "items and one more": f"SELECT id, ARRAY(SELECT h FROM {ITEMS} h UNION ALL SELECT 'a') AS a FROM {{t}}",
    "values of a row": "SELECT id, array_agg(v) FROM {t}, LATERAL (VALUES (cost), (k)) x (v) GROUP BY id",
    "words of other dialects": """SELECT top, quote_literal(k) sort FROM (SELECT cluster.id AS top, k FROM {t} cluster) sample
        WHERE top = ANY (VALUES (1), (2), ({n}))""",
    "a real among decimals": "SELECT id, r = ANY (ARRAY[0.1, 0.5]) AS a, r <> ALL (ARRAY[0.1, 0.5]) AS b, r IN (0.1, 0.5) AS c FROM {t}",
}


@pytest.fixture(scope="module")
def postgres():
    with Postgres() as server, server.connect() as connection:
        yield connection


class Both:
    """A table `t` and a stream `s`, with the same rows here and in PostgreSQL."""

    def __init__(self, ours, theirs):
        self.ours, self.theirs, self.rng, self.rows = ours, theirs, random.Random(SEED), 0
        self.execute("DROP TABLE IF EXISTS t CASCADE")
        self.execute("DROP STREAM IF EXISTS s CASCADE")
        self.execute(f"CREATE TABLE t ({COLUMNS}, PRIMARY KEY (id)); CREATE STREAM s ({COLUMNS})")
        self.change()

    def execute(self, statement):
        patiently(lambda: self.ours.execute(statement))
        self.theirs.execute(statement.replace("STREAM", "TABLE"))

    def row(self):
        self.rows += 1
        rng = self.rng
        path, at = "/".join(rng.sample("abcdef", 3)), f"2024-07-01 {rng.randrange(20, 24)}:{rng.randrange(60)}+00"
        return f"({self.rows}, 'm{rng.getrandbits(40)}', {rng.randrange(2)}, {rng.randrange(10**6)}, '{path}', 0.{rng.choice('157')}, '{at}')"

    def change(self):
        rows = ", ".join(self.row() for _ in range(16))
        self.execute(f"INSERT INTO s VALUES {rows}")
        self.execute(f"INSERT INTO t VALUES {rows}")
        self.execute(f"DELETE FROM t WHERE id % 7 = {self.rng.randrange(7)}")

    def compare(self, ours, theirs):
        expected = run(self.theirs, theirs)
        assert isinstance(expected, Answer), expected
        assert run_when_live(self.ours, ours) == expected, ours


@pytest.fixture
def both(cluster, postgres):
    with cluster.connect() as ours:
        yield Both(ours, postgres)


@pytest.mark.parametrize("name", QUERIES)
def test_reads_and_views_agree_with_postgresql(both, name):
    queries = {relation: QUERIES[name].format(t=relation, n=both.rng.randrange(2, 5)) for relation in "st"}
    for relation, query in queries.items():
        both.ours.execute(f"CREATE MATERIALIZED VIEW of_{relation} AS {query}")
    for _ in range(2):
        both.compare(queries["t"], queries["t"])
        for relation, query in queries.items():
            both.compare(f"SELECT * FROM of_{relation}", query)
        both.change()


def test_a_kept_aggregate_agrees_with_postgresql_where_no_row_matches(both):
    outputs = (
        "count(*)::numeric = 0 AS a, 9 / nullif(count(*)::numeric, 0) AS b, round(count(*)::numeric, 2), count(name), sum(cost)"
    )
    both.ours.execute("SET keep_reads = 0")

    def is_kept():
        both.ours.execute(f"SELECT {outputs} FROM t WHERE k = 1")
        return both.ours.execute("SELECT 1 FROM skewproof.kept_reads WHERE hidden_view IS NOT NULL AND state = 'live'").fetchall()

    eventually(is_kept)
    for deleted in range(3):
        both.execute(f"DELETE FROM t WHERE k < {deleted}")
        for query in (f"SELECT {outputs} FROM t WHERE k = {k}" for k in range(3)):
            both.compare(query, query)


def test_grouping_sets_take_the_same_of_tied_rows_in_an_asof_join(both):
    query = """SELECT sum(CASE WHEN name IS NULL THEN -cost ELSE cost END) = 0 AS adds_up FROM (SELECT b.name, sum(b.cost) AS cost
        FROM t a ASOF JOIN t b ON a.k >= b.k GROUP BY ROLLUP (b.name)) x"""
    both.ours.execute(f"CREATE MATERIALIZED VIEW v AS {query}")
    for read in (query, "SELECT * FROM v"):
        both.compare(read, "SELECT true AS adds_up")


@pytest.mark.parametrize("zone, size", [("Asia/Kolkata", "1 hour"), ("Europe/Berlin", "1 day")])
def test_windows_of_time_are_the_same_in_every_zone(both, zone, size):
    query = "SELECT extract(epoch FROM {})::bigint AS start, count(*) FROM {} GROUP BY 1"
    ours = query.format("window_start", f"TUMBLE(t, at, INTERVAL '{size}')")
    both.ours.execute(f"SET TIME ZONE '{zone}'")
    both.ours.execute(f"CREATE MATERIALIZED VIEW v AS {ours}")
    for read in (ours, "SELECT * FROM v"):
        both.compare(read, query.format(f"date_bin('{size}', at, 'epoch')", "t"))


@pytest.mark.parametrize("zone", ["Europe/Berlin", "America/Los_Angeles"])
def test_so_are_the_windows_of_dates(both, zone):
    query = """WITH days AS (SELECT DATE '2024-07-01' + k AS day FROM t)
        SELECT extract(epoch FROM window_start)::bigint AS start FROM TUMBLE(days, day, INTERVAL '1 day')"""
    both.ours.execute(f"CREATE MATERIALIZED VIEW v AS {query}")
    both.ours.execute(f"SET TIME ZONE '{zone}'")
    for read in (query, "SELECT * FROM v"):
        both.compare(read, "SELECT (19905 + k) * 86400::bigint AS start FROM t")


@pytest.mark.parametrize("peak, fails", [(5, False), (10**6, True)])
def test_a_failing_group_fails_a_top_only_from_within_its_limit(both, peak, fails):
    query = "SELECT id, rate FROM v ORDER BY peak DESC, id LIMIT 5"
    both.ours.execute("CREATE MATERIALIZED VIEW v AS SELECT id, 1000 / sum(k) AS rate, max(cost) AS peak FROM s GROUP BY id")
    both.ours.execute("INSERT INTO s (id, k, cost) SELECT i, 1, i * 7919 % 100003 FROM generate_series(1, 50000) i")
    both.ours.execute("SET keep_reads = 0")
    is_kept = "SELECT 1 FROM skewproof.kept_reads WHERE view = 'v' AND state = 'live'"
    eventually(lambda: run(both.ours, query) and both.ours.execute(is_kept).fetchall())
    both.ours.execute(f"INSERT INTO s (id, k, cost) VALUES (0, 0, {peak})")
    kept = run(both.ours, query)
    both.ours.execute("SET keep_reads = off")
    assert kept == run(both.ours, query) and isinstance(kept, Answer) != fails


@pytest.mark.parametrize("clock", ["localtimestamp", "current_date"])
def test_a_view_of_the_local_clock_is_refused_outside_utc(both, clock):
    view = "CREATE MATERIALIZED VIEW v AS SELECT id FROM t WHERE at AT TIME ZONE 'UTC' > {}"
    both.ours.execute("SET TIME ZONE 'America/Los_Angeles'")
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="session's time zone"):
        both.ours.execute(view.format(clock))
    both.ours.execute(view.format("current_version_time()"))


@pytest.mark.parametrize(
    "statement", ["SELECT regr_count(DISTINCT k, id) FROM t", "CREATE MATERIALIZED VIEW v AS SELECT corr(DISTINCT k, r) FROM t"]
)
def test_distinct_pairs_are_never_ignored(both, statement):
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="DISTINCT"):
        both.ours.execute(statement)


@pytest.mark.parametrize(
    "rows",
    [
        "s, generate_series(1, 2 / k)",
        "(SELECT at, 2 / k AS id FROM s UNION ALL SELECT at, 1 FROM s) s",
        "(SELECT at, 2 / k AS id FROM t UNION ALL SELECT at, 1 FROM t) s",
    ],
)
def test_a_record_outside_the_range_cannot_fail_the_view(both, rows):
    query = f"SELECT sum(id) FROM {rows} WHERE at > now() - INTERVAL '24 hours'"
    both.ours.execute(f"CREATE MATERIALIZED VIEW v AS {query}")
    for relation in "st":
        both.execute(
            f"INSERT INTO {relation} (id, k, at) VALUES (97, 1, now()), (98, 0, NULL), (99, 0, now() - INTERVAL '23:59:59')"
        )
    eventually(lambda: isinstance(run(both.ours, "SELECT * FROM v"), Answer) and isinstance(run(both.theirs, query), Answer))
    both.compare("SELECT * FROM v", query)


def test_an_asof_join_stores_no_left_row_outside_its_range(both):
    both.ours.execute(
        "CREATE MATERIALIZED VIEW v AS SELECT s.id, t.k FROM s ASOF JOIN t ON s.k >= t.k WHERE s.at > now() - INTERVAL '24 hours'"
    )
    both.execute("INSERT INTO s (id, k, at) VALUES (99, 5, now())")
    both.compare("SELECT * FROM v", "SELECT 99 AS id, max(k) AS k FROM t")
    both.compare('SELECT count(*) FROM "v#1"', "SELECT 1::bigint AS count")


def test_an_array_parameter_of_varchars_is_compared_as_chars(both):
    query = b"SELECT c = ANY ($1), c <> ALL ($1), c < ANY ($1) FROM (SELECT 'us'::char(4) AS c) x"
    results = [it.pgconn.exec_params(query, [b'{"us  ","eu  "}'], [VARCHAR_ARRAY]) for it in (both.ours, both.theirs)]
    assert [[it.get_value(0, column) for column in range(3)] for it in results] == [[b"t", b"f", b"f"]] * 2


def test_a_chain_of_with_queries_counts_each_relation_once(both):
    chain = "".join(f", w{at + 1} AS (SELECT id + 1 AS id FROM w{at})" for at in range(26))
    query = f"WITH w0 AS (SELECT id FROM s){chain} SELECT * FROM w26"
    both.ours.execute(f"CREATE MATERIALIZED VIEW v AS {query}")
    both.compare("SELECT * FROM v", query)
