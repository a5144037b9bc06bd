"""Views that stored format 26 compiled otherwise than later releases do, over a stream that is trimmed."""

from support.harness import Cluster
from support.suspension import trim_the_log

COLUMNS = "(id INT, job INT, v INT, at TIMESTAMP)"
RECORDS = "SELECT n, n % 3, 1 + n % 7, TIMESTAMP '2027-01-01' + n * INTERVAL '1 hour' FROM generate_series({}, {}) AS numbers (n)"
RANKS = "row_number() OVER (PARTITION BY job ORDER BY id) AS a, rank() OVER (ORDER BY v) AS b"
UNCHANGED = {
    "totals": "SELECT job, sum(v) AS {label} FROM {s} GROUP BY job",
    "items": "SELECT i, count(*) AS {label} FROM {s}, generate_series(1, v) i GROUP BY i",
}
# Their rows are right.
REFINED = {
    "nearest": """SELECT s.id, o.job AS {label} FROM {s} s ASOF JOIN owners o ON s.job >= o.job
        WHERE s.at > now() - INTERVAL '1000000 hours'""",
    "filtered": "SELECT id, sum(100 / v) FILTER (WHERE v <> 0) OVER (ORDER BY id) AS {label} FROM {s}",
    "shares": "SELECT id, sum(100 / v) OVER (PARTITION BY job) AS {label} FROM {s}",
    "sets": "SELECT count(*) AS {label} FROM {s} GROUP BY GROUPING SETS (9 / v, 9 / id)",
    "unmatched": "SELECT id AS {label} FROM {s} s WHERE NOT EXISTS (SELECT FROM owners o WHERE o.job = 2 / s.v)",
}
WRONG = {"ranks": f"SELECT id, b AS {{label}} FROM (SELECT id, {RANKS} FROM {{s}}) x WHERE a <= 5 AND b <= 9"}
VIEWS = UNCHANGED | REFINED | WRONG


def insert(cluster: Cluster, first: int, last: int) -> None:
    for stream in "s", "whole":
        cluster.sql(f"INSERT INTO {stream} (id, job, v, at) {RECORDS.format(first, last)}")


def fill(cluster: Cluster) -> None:
    cluster.sql(f"CREATE STREAM s {COLUMNS} WITH (retention = '1 second'); CREATE STREAM whole {COLUMNS}")
    cluster.sql("CREATE STREAM chatter (k INT) WITH (retention = '1 second')")
    cluster.sql("CREATE STREAM owners (job INT); INSERT INTO owners VALUES (0), (2)")
    for name, query in VIEWS.items():
        cluster.sql(f"CREATE MATERIALIZED VIEW {name} AS {query.format(s='s', label='old')}")
    insert(cluster, 1, 40)
    trim_the_log(cluster)
