"""A view and a table with frozen rows, for a release to store and a later build to go on with."""

from support import stored_work
from support.harness import Cluster, eventually, patiently

ROWS = 5000
FROZEN = "SELECT count(DISTINCT view) FROM skewproof.workers WHERE frozen_bytes > 0"


def send(cluster: Cluster, number: int) -> None:
    rows = f"SELECT n, 'machine ' || n % 30, n % 7 FROM generate_series({number * ROWS}, {(number + 1) * ROWS - 1}) n"
    patiently(lambda: cluster.sql(f"INSERT INTO readings {rows}"))
    patiently(lambda: cluster.sql(f"INSERT INTO latest {rows}"))


def fill(cluster: Cluster) -> int:
    """Returns the number of rounds that it took to freeze rows of both."""
    cluster.sql("CREATE STREAM readings (id INT, machine TEXT, load INT) WITH (retention = '1 second')")
    cluster.sql("CREATE TABLE latest (id INT PRIMARY KEY, machine TEXT, load INT)")
    query = "SELECT id, machine, max(load) AS load, count(*) AS n FROM readings GROUP BY 1, 2"
    cluster.sql(f"CREATE MATERIALIZED VIEW peaks WITH (priority = 'critical') AS {query}")
    rounds = 0
    while cluster.sql(FROZEN) != [(2,)]:
        send(cluster, rounds)
        rounds += 1
    stored_work.await_checkpoint(cluster, after=stored_work.version(cluster))
    eventually(lambda: stored_work.is_trimmed(cluster))
    return rounds


def check(cluster: Cluster, rounds: int) -> None:
    rows = [(n, f"machine {n % 30}", n % 7, 1) for n in range(rounds * ROWS)]
    cluster.await_rows("SELECT * FROM peaks ORDER BY id", rows)
    cluster.await_rows("SELECT *, 1 FROM latest ORDER BY id", rows)
