"""A large COUNT(DISTINCT) costs its subscribers, and the views that read it, only what changes."""

from support.drawn.subscriber import Subscriber
from support.harness import CSV, Cluster, eventually, patiently
from support.stalls import cpu_seconds, csv, memory_mib


def load(cluster, values, step=500_000):
    for first in range(0, values, step):
        cluster.produce("hits", "p", first, csv("request", range(first, first + step)), CSV)


def cpu_for_four_records(cluster, subscriber, values):
    eventually(lambda: subscriber.rows_from(0) == [(values,)])
    before = cpu_seconds(cluster)
    for n in range(values, values + 4):
        cluster.produce("hits", "p", n, csv("request", [n]), CSV)
        eventually(lambda: subscriber.rows_from(0) == [(n + 1,)])
    return cpu_seconds(cluster) - before


def test_a_new_record_costs_a_subscribed_distinct_count_little(tmp_path):
    values = 1_000_000
    with Cluster(tmp_path, workers=2) as cluster:
        cluster.sql("CREATE STREAM hits (request BIGINT)")
        cluster.sql("CREATE MATERIALIZED VIEW seen AS SELECT count(DISTINCT request) AS n FROM hits")
        load(cluster, values)
        gateway = cluster.nodes("gateway")[0]["id"]
        memory = memory_mib(cluster, gateway)
        subscriber = Subscriber(cluster.connect(), "SELECT n FROM seen")
        assert cpu_for_four_records(cluster, subscriber, values) < 1
        # The values alone would take 48 MB.
        assert memory_mib(cluster, gateway) - memory < 40


def test_a_new_record_costs_a_view_on_a_distinct_count_little(tmp_path):
    values = 1_000_000
    with Cluster(tmp_path, workers=2) as cluster:
        cluster.sql("CREATE STREAM hits (request BIGINT)")
        cluster.sql("CREATE MATERIALIZED VIEW seen AS SELECT count(DISTINCT request) AS n FROM hits")
        cluster.sql("CREATE MATERIALIZED VIEW most AS SELECT max(n) AS n FROM seen")
        load(cluster, values)
        subscriber = Subscriber(cluster.connect(), "SELECT n FROM most")
        assert cpu_for_four_records(cluster, subscriber, values) < 1


def test_distinct_counts_follow_deletions_and_the_loss_of_a_worker(tmp_path):
    visits = {n: (n % 2, n % 1900, n % 701) for n in range(6000)}

    def expected():
        sites = {site for site, _, _ in visits.values()}
        groups = [[visit for visit in visits.values() if visit[0] == site] for site in sorted(sites)]
        return [(it[0][0], len({v[1] for v in it}), len({v[2] for v in it}), max(v[1] for v in it)) for it in groups]

    with Cluster(tmp_path, workers=3) as cluster:
        cluster.sql("CREATE TABLE visits (id INT PRIMARY KEY, site INT, person INT, page INT)")
        cluster.sql("""CREATE MATERIALIZED VIEW seen AS SELECT site, count(DISTINCT person) AS people,
            count(DISTINCT page) AS pages, max(person) AS last FROM visits GROUP BY site""")
        cluster.sql("CREATE MATERIALIZED VIEW copied AS SELECT * FROM seen")
        cluster.sql("INSERT INTO visits VALUES " + ", ".join(str((n, *visit)) for n, visit in visits.items()))
        subscribers = [Subscriber(cluster.connect(), f"SELECT * FROM {view}") for view in ("seen", "copied")]
        for step, limit in enumerate([1900, 1899, 1500, 1400, 600, 3, 1]):
            if step == 3:
                cluster.kill(cluster.nodes("worker")[0]["id"])
            patiently(lambda: cluster.sql(f"DELETE FROM visits WHERE person >= {limit}"))
            visits = {n: visit for n, visit in visits.items() if visit[1] < limit}
            for subscriber in subscribers:
                eventually(lambda: sorted(subscriber.rows_from(0)) == expected())
