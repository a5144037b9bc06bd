"""Views that show doubles, for a release to define and a later build to go on with."""

import psycopg

from support import stored_work
from support.harness import Cluster, eventually, patiently

COLUMNS = "n INT, k INT, f FLOAT8, r REAL, at TIMESTAMPTZ"
KEYED = "CREATE TABLE keyed (n INT, f FLOAT8, k INT, r REAL, at TIMESTAMPTZ, PRIMARY KEY (n, f))"
OLD_ROWS = [(11, 7, "2.5"), (12, 7, "2.5"), (13, 8, "-4"), (14, 8, "0"), (15, 9, "NaN")]
NEW_ROWS = [(1, 1, "-0"), (2, 1, "-0"), (3, 2, "0"), (4, 2, "-0"), (5, 3, "0"), (6, 3, "-1.5"), (7, 7, "2.5")]
OLD_WIDE_ROW = [float(at) for at in range(64)]
RECENT = "at > now() - INTERVAL '36500 days'"
QUERIES = [
    "SELECT k, f, r, f AS again FROM z",
    f"SELECT k, f FROM kept WHERE {RECENT}",
    "SELECT k, -f AS f, 1 * f AS g FROM z WHERE n <> 14",
    "SELECT DISTINCT k, f FROM z WHERE k <> 2",
    "SELECT f, k, count(*), max(n), sum(n) FROM z WHERE k <> 2 GROUP BY f, k",
    "SELECT k FROM z WHERE k <> 2 GROUP BY k, f HAVING atan2(f, -1) < 0",
    "SELECT k, max(DISTINCT f) FROM z WHERE k <> 2 GROUP BY k",
    "SELECT k, arg_max(f, n) FROM z GROUP BY k",
    "SELECT DISTINCT ON (k) k, f, r FROM z ORDER BY k, n",
    "SELECT DISTINCT ON (f) f, n FROM z ORDER BY f, n",
    "SELECT n, f FROM z ORDER BY f, n DESC LIMIT 6",
    "SELECT a.n, b.f FROM z a JOIN z b USING (f) WHERE a.n IN (5, 11)",
    "SELECT a.f, b.f AS g FROM z a JOIN z b USING (f) WHERE a.k = 2",
    "SELECT a.f * b.f AS f FROM z a, z b WHERE b.n = 13",
    "SELECT a.n, sum(a.f * b.f) FROM z a, z b WHERE b.n = 13 GROUP BY a.n",
    "SELECT count(*) FROM z a, z b WHERE b.n = 13 AND atan2(a.f, b.f) < 0",
    "SELECT a.n, b.f FROM z a LEFT JOIN z b ON b.n = a.k",
    "SELECT n, f FROM keyed",
]
VIEWS = {f"v{number}": query for number, query in enumerate(QUERIES)}


def insertions(rows: list[tuple[int, int, str]]) -> list[str]:
    values = ", ".join(f"({n}, {k}, '{f}', '{f}', '2026-01-01')" for n, k, f in rows)
    return [f"INSERT INTO {name} (n, k, f, r, at) VALUES {values}" for name in ("z", "kept", "keyed")]


def is_trimmed(cluster: Cluster) -> bool:
    try:
        cluster.sql("CREATE MATERIALIZED VIEW probe AS SELECT sum(n % 7) FROM z")
    except psycopg.errors.ObjectNotInPrerequisiteState:
        return True
    cluster.sql("DROP MATERIALIZED VIEW probe FORCE")
    return False


def fill(cluster: Cluster) -> None:
    relations = [f"CREATE STREAM z ({COLUMNS}) WITH (retention = '1 second')", f"CREATE STREAM kept ({COLUMNS})", KEYED]
    views = [f"CREATE MATERIALIZED VIEW {name} AS {query}" for name, query in VIEWS.items()]
    for statement in relations + views + insertions(OLD_ROWS):
        cluster.sql(statement)
    eventually(lambda: is_trimmed(cluster))


def insert_wide(cluster: Cluster, row: list[float]) -> None:
    values = ", ".join(f"'{it}'" for it in row)
    patiently(lambda: cluster.sql(f"INSERT INTO wide VALUES ({values})"))


def fill_wide(cluster: Cluster) -> None:
    """Its view has as many variables as the compiler allows."""
    columns = ", ".join(f"f{at} FLOAT8" for at in range(len(OLD_WIDE_ROW)))
    cluster.sql(f"CREATE STREAM wide ({columns}); CREATE MATERIALIZED VIEW listed AS SELECT * FROM wide")
    insert_wide(cluster, OLD_WIDE_ROW)
    stored_work.await_checkpoint(cluster, after=0)
