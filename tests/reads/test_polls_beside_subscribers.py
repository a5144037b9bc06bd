"""What is kept for dashboards that poll has rounds of its own, so that no subscriber waits for it."""

import pytest

from support.drawn.subscriber import Subscriber
from support.harness import CSV, Cluster, eventually
from support.stalls import cpu_seconds, csv

JOBS, DASHBOARDS = 150_000, 60


@pytest.mark.alone
def test_a_subscriber_does_not_wait_for_the_reads_that_are_kept(tmp_path):
    with Cluster(tmp_path, workers=1) as cluster:
        cluster.sql("CREATE STREAM usage (job BIGINT, cpu BIGINT)")
        cluster.sql("CREATE MATERIALIZED VIEW peaks AS SELECT job, max(cpu) AS cpu FROM usage GROUP BY 1")
        subscriber = Subscriber(cluster.connect(), "SELECT cpu FROM peaks WHERE job = 0")

        def raise_every_peak(cpu):
            """The processor time until the subscriber has heard, which varies less than the wait does."""
            body, before = csv("job,cpu", (f"{job},{cpu}" for job in range(JOBS))), cpu_seconds(cluster)
            cluster.produce("usage", "p", cpu * JOBS, body, CSV)
            eventually(lambda: subscriber.rows_from(0) == [(cpu,)])
            return cpu_seconds(cluster) - before

        alone = raise_every_peak(0)
        with cluster.connect() as connection:

            def poll(dashboard):
                return connection.execute(f"SELECT job FROM peaks WHERE job + cpu = {dashboard + 1}").fetchall()

            def are_all_kept():
                assert [poll(it) for it in range(DASHBOARDS)] == [[(it + 1,)] for it in range(DASHBOARDS)]
                kept = connection.execute("SELECT count(*) FROM skewproof.kept_reads WHERE state = 'live'")
                return kept.fetchall() == [(DASHBOARDS,)]

            eventually(are_all_kept)
            beside_polls = raise_every_peak(1)
            # The kept reads take about five seconds over these records.
            assert beside_polls < 3 * alone + 1.5
            assert poll(7) == [(7,)]
