"""A subscription should outlast a replacement of its view. See journal/bug-definitions-and-their-neighbours.md."""

import contextlib
from decimal import Decimal

from support.drawn.subscriber import Subscriber
from support.harness import Cluster
from support.stalls import known_issue


@known_issue("its expressions were compiled for the old scale")
def test_a_subscription_that_computes_with_a_sum_outlasts_another_scale(cluster: Cluster) -> None:
    view = "CREATE OR REPLACE MATERIALIZED VIEW takings AS SELECT shop, {} AS money FROM sales GROUP BY shop"
    cluster.sql("CREATE TABLE sales (shop INT, price NUMERIC(8, 2)); INSERT INTO sales VALUES (1, 1.55)")
    cluster.sql(view.format("sum(price)"))
    with contextlib.closing(Subscriber(cluster.connect(), "SELECT money * 2 FROM takings")) as subscriber:
        assert subscriber.rows_from(0) == [(Decimal("3.10"),)]
        cluster.sql(view.format("sum(price * 1.1)"))
        [(version,)] = cluster.sql("SELECT current_version()")
        assert subscriber.rows_from(version) == [(Decimal("3.410"),)]
