"""What a subscribed COUNT(DISTINCT) still costs a gateway."""

from support.drawn.subscriber import Subscriber
from support.harness import CSV, Cluster, eventually
from support.stalls import csv, known_issue, memory_mib


@known_issue("a gateway holds the distinct values that may lie in several cells, for each different subscription")
def test_subscriptions_to_two_distinct_counts_take_little_of_a_gateways_memory(tmp_path):
    values = 300_000
    with Cluster(tmp_path, workers=2) as cluster:
        cluster.sql("CREATE STREAM hits (person BIGINT, page BIGINT)")
        cluster.sql("""CREATE MATERIALIZED VIEW seen AS
            SELECT count(DISTINCT person) AS people, count(DISTINCT page) AS pages FROM hits""")
        cluster.produce("hits", "p", 0, csv("person,page", (f"{n},{n}" for n in range(values))), CSV)
        cluster.await_rows("SELECT * FROM seen", [(values, values)])
        before = memory_mib(cluster, "gateway-0")
        for n in range(6):
            subscriber = Subscriber(cluster.connect(), f"SELECT people + {n}, pages FROM seen")
            eventually(lambda: subscriber.rows_from(0) == [(values + n, values)])
        assert memory_mib(cluster, "gateway-0") - before < 40
