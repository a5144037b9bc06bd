"""Counts how evenly a LEFT JOIN and a NOT EXISTS load the workers when one key has 30% of one side.

    PYTHONPATH=tests target/venv/bin/python benchmarks/hot_key_lookups.py [WORKERS] [SEED]

The imbalance is the records that the busiest worker receives over the mean, for a view and its inner
views together, once the plans have had time to adapt. Every answer is checked.
"""

import random
import sys
import tempfile
import time
from collections import Counter

from support.harness import CSV, Cluster

WORKERS, SEED = (int(argument) for argument in (sys.argv[1:] + ["64", "1"][len(sys.argv) - 1 :]))
KEYS, TEAMS, SIZES, HOT_SHARE = 200_000, 1000, 1000, 0.3
BATCH, SECONDS_A_BATCH, BATCHES_A_PHASE = 2000, 0.2, 100
VIEWS = {
    "joined": "SELECT team, count(*) AS n, sum(size) AS total FROM l_{0} l LEFT JOIN r_{0} r ON l.k = r.k GROUP BY team",
    "unmatched": "SELECT team, count(*) AS n FROM l_{0} l WHERE NOT EXISTS (SELECT FROM r_{0} r WHERE r.k = l.k) GROUP BY team",
}


def expected(left, right):
    matches, sizes = Counter(key for key, _ in right), Counter()
    for key, size in right:
        sizes[key] += size
    rows, totals, unmatched = Counter(), {}, Counter()
    for key, team in left:
        rows[team] += max(matches[key], 1)
        if matches[key]:
            totals[team] = totals.get(team, 0) + sizes[key]
        else:
            unmatched[team] += 1
    return {"joined": sorted((team, n, totals.get(team)) for team, n in rows.items()), "unmatched": sorted(unmatched.items())}


def measure(cluster, hot_side, rng):
    cluster.sql(f"CREATE STREAM l_{hot_side} (k INT, team INT)")
    cluster.sql(f"CREATE STREAM r_{hot_side} (k INT, size INT)")
    for name, query in VIEWS.items():
        cluster.sql(f"CREATE MATERIALIZED VIEW {name} AS {query.format(hot_side)}")
    sent = {"l": [], "r": []}

    def phase():
        for _ in range(BATCHES_A_PHASE):
            for side, column, values in [("l", "team", TEAMS), ("r", "size", SIZES)]:
                is_hot = lambda: side == hot_side and rng.random() < HOT_SHARE
                rows = [(7 if is_hot() else rng.randrange(KEYS), rng.randrange(values)) for _ in range(BATCH)]
                body = "".join([f"k,{column}\n", *(f"{key},{value}\n" for key, value in rows)])
                cluster.produce(f"{side}_{hot_side}", "p", len(sent[side]), body.encode(), CSV)
                sent[side] += rows
            time.sleep(SECONDS_A_BATCH)
        for name, rows in expected(sent["l"], sent["r"]).items():
            cluster.await_rows(f"SELECT * FROM {name} ORDER BY team", rows)
        time.sleep(2)  # Workers report their counts once a second.
        return Counter({(view, worker): n for view, worker, n in cluster.sql("SELECT view, worker, records_received FROM skewproof.workers")})

    before = phase()
    received = phase() - before
    for name in VIEWS:
        parts = sorted({view for view, _ in received if view.partition("#")[0] == name})
        for label, views in [("in all", parts), *((part, [part]) for part in parts)]:
            loads = Counter()
            for (view, worker), records in received.items():
                loads[worker] += records * (view in views)
            print(f"hot on {hot_side}, {name}, {label}: {loads.total()} records, imbalance {max(loads.values()) * WORKERS / loads.total():.2f}", flush=True)
    cluster.sql(f"DROP STREAM l_{hot_side}, r_{hot_side} CASCADE")


with tempfile.TemporaryDirectory() as directory, Cluster(directory, "--routers", 2, workers=WORKERS) as cluster:
    for side in "lr":
        measure(cluster, side, random.Random(SEED))
