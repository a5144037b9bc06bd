"""Ways in which one view or reader makes another stale in a healthy cluster. Each has a page in the journal."""

import itertools
import time

from drawn.subscriber import Subscriber
from harness import CSV, Cluster, eventually
from stalls import cpu_seconds, csv, known_issue

FRESH_SECONDS = 2


def seconds_to_show(cluster, stream, sequence, body, query, expected):
    started = time.monotonic()
    cluster.produce(stream, "probe", sequence, body, CSV)
    cluster.await_rows(query, expected)
    return time.monotonic() - started


@known_issue("views that are read from one shared view lag together until it is given up")
def test_a_view_stays_fresh_when_its_shared_view_is_stuck_on_rows_that_it_does_not_select(tmp_path):
    query = """SELECT a.service, count(*) FROM alerts a
        JOIN alerts b ON b.service = a.service AND b.at > a.at
        JOIN alerts c ON c.service = a.service AND c.at > b.at WHERE a.service = {} GROUP BY 1"""
    with Cluster(tmp_path, workers=1) as cluster:
        cluster.sql("CREATE STREAM alerts (service INT, at BIGINT)")
        for service in range(2, 10):
            cluster.sql(f"CREATE MATERIALIZED VIEW v{service} AS {query.format(service)}")
        eventually(lambda: cluster.sql("SELECT shared_view FROM skewproof.views WHERE view = 'v2'")[0][0])
        cluster.produce("alerts", "p", 0, csv("service,at", (f"1,{at}" for at in range(20_000))), CSV)
        own = csv("service,at", ["2,0", "2,1", "2,2"])
        assert seconds_to_show(cluster, "alerts", 0, own, "SELECT * FROM v2", [(2, 1)]) < FRESH_SECONDS


@known_issue("a subscribed COUNT(DISTINCT) is gathered whole again at every version")
def test_a_new_record_costs_a_subscribed_distinct_count_little(tmp_path):
    values, step = 2_000_000, 500_000
    with Cluster(tmp_path, workers=2) as cluster:
        cluster.sql("CREATE STREAM hits (request BIGINT)")
        cluster.sql("CREATE MATERIALIZED VIEW seen AS SELECT count(DISTINCT request) AS n FROM hits")
        for first in range(0, values, step):
            cluster.produce("hits", "p", first, csv("request", range(first, first + step)), CSV)
        subscriber = Subscriber(cluster.connect(), "SELECT n FROM seen")
        eventually(lambda: subscriber.rows_from(0) == [(values,)])
        before = cpu_seconds(cluster)
        for n in range(values, values + 10):
            cluster.produce("hits", "p", n, csv("request", [n]), CSV)
            eventually(lambda: subscriber.rows_from(0) == [(n + 1,)])
        # Other views wait while that time is spent, and it grows with the values that are stored.
        assert cpu_seconds(cluster) - before < 1
