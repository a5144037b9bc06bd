"""Views leave a shared view that is stuck on rows which none of them selects."""

from drawn.subscriber import Subscriber
from harness import CSV, Cluster, eventually
from stalls import csv

QUERY = """SELECT a.service, count(*) FROM alerts a
    JOIN alerts b ON b.service = a.service AND b.at > a.at
    JOIN alerts c ON c.service = a.service AND c.at > b.at WHERE a.service = {} GROUP BY 1"""


def define_alike(cluster):
    cluster.sql("CREATE STREAM alerts (service INT, at BIGINT)")
    for service in range(2, 10):
        cluster.sql(f"CREATE MATERIALIZED VIEW v{service} AS {QUERY.format(service)}")
    eventually(lambda: cluster.sql("SELECT shared_view FROM skewproof.views WHERE view = 'v2'")[0][0])


def test_views_of_a_short_log_leave_a_stuck_shared_view_without_waiting_for_the_usual_suspension(tmp_path):
    with Cluster(tmp_path, "--suspend-after-ms", 600_000, workers=1) as cluster:
        define_alike(cluster)
        subscriber = Subscriber(cluster.connect(), "SELECT * FROM v2")
        cluster.produce("alerts", "p", 0, csv("service,at", ["2,0", "2,1", "2,2"]), CSV)
        eventually(lambda: subscriber.rows_from(0) == [(2, 1)])
        cluster.produce("alerts", "p", 3, csv("service,at", (f"1,{at}" for at in range(20_000))), CSV)
        cluster.produce("alerts", "p", 20_003, csv("service,at", ["2,3"]), CSV)
        cluster.await_rows("SELECT * FROM v2", [(2, 4)])
        eventually(lambda: subscriber.rows_from(0) == [(2, 4)])
        assert cluster.sql("SELECT * FROM v9") == []
