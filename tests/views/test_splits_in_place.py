"""A large view's hot key is spread without rebuilding its cell. See journal/splits-in-place.md."""

import random
from collections import Counter

import pyarrow as pa
import pytest

from support.checkpoints import QUICK, checkpoints
from support.harness import ARROW, Cluster, arrow, eventually

TOTALS = "SELECT job, n, peak FROM totals WHERE job < 20 ORDER BY job"


@pytest.mark.parametrize("where", ["", "WHERE at > now() - INTERVAL '1 hour'"], ids=["whole", "range"])
def test_the_view_its_reader_and_its_checkpoints_stay_exact(tmp_path, where):
    with Cluster(tmp_path, *QUICK, workers=3) as cluster:
        cluster.sql("CREATE STREAM usage (job BIGINT, machine BIGINT, cpu BIGINT, at TIMESTAMPTZ)")
        cluster.sql("CREATE STREAM jobs (job BIGINT)")
        cluster.sql(f"""CREATE MATERIALIZED VIEW peaks AS SELECT job, machine, count(*) AS n, max(cpu) AS peak
            FROM usage JOIN jobs USING (job) {where} GROUP BY 1, 2""")
        cluster.sql("CREATE MATERIALIZED VIEW totals AS SELECT job, sum(n) AS n, max(peak) AS peak FROM peaks GROUP BY 1")
        [(now,)] = cluster.sql("SELECT now()")
        sent, readings, events, peaks = Counter(), Counter(), Counter(), Counter()

        def send(stream, columns):
            table = pa.table(columns)
            cluster.produce(stream, "p", sent[stream], arrow(table), ARROW)
            sent[stream] += len(table)

        def feed(jobs):
            """Jobs' own events are as many as their readings, so the view is divided by job."""
            cpus, announced = random.choices(range(10**6), k=len(jobs)), [7, *random.choices(range(20_000), k=len(jobs))]
            machines = random.choices(range(3000), k=len(jobs))
            send("usage", {"job": jobs, "machine": machines, "cpu": cpus, "at": [now] * len(jobs)})
            send("jobs", {"job": announced})
            readings.update(jobs)
            events.update(announced)
            for job, cpu in zip(jobs, cpus, strict=True):
                peaks[job] = max(peaks[job], cpu)

        def splits_in_place():
            return cluster.sql("SELECT reason FROM skewproof.migrations WHERE view = 'peaks' AND reason LIKE '%%(in place)'")

        def check():
            expected = [(job, readings[job] * events[job], peaks[job]) for job in range(20) if readings[job] and events[job]]
            cluster.await_rows("SELECT job, sum(n), max(peak) FROM peaks WHERE job < 20 GROUP BY 1 ORDER BY 1", expected)
            cluster.await_rows(TOTALS, expected)

        def is_divided_by_job():
            return any("shares: job 3" in line for (line,) in cluster.sql("EXPLAIN SELECT * FROM peaks"))

        eventually(lambda: feed(random.choices(range(20_000), k=2000)) or is_divided_by_job())
        for _ in range(20):
            feed(random.choices(range(20_000), k=10_000))
        check()
        eventually(lambda: feed([7] * 3000 + random.choices(range(20_000), k=200)) or splits_in_place())
        for _ in range(4):
            before = checkpoints(cluster)["peaks"][0]
            feed([7] * 100)
            eventually(lambda before=before: checkpoints(cluster)["peaks"][0] > before)
        check()
        assert splits_in_place()
        cluster.crash()
        cluster.start()
        check()
