"""Views and tables that are many times their workers' memory take input, and answer exactly."""

import random
from collections import Counter, defaultdict

import pyarrow as pa

from support.harness import ARROW, Cluster, arrow, eventually, patiently

LIMIT_MIB = 8
FLAGS = ["--memory-limit-mib", LIMIT_MIB, "--checkpoint-interval-ms", 500]
STEP = 10_000
PEAKS = """
CREATE STREAM machines (machine BIGINT);
CREATE STREAM tasks (job BIGINT, task BIGINT, machine BIGINT);
CREATE STREAM usage (job BIGINT, task BIGINT, cpu DOUBLE PRECISION);
CREATE MATERIALIZED VIEW peaks AS SELECT m.machine, t.job, max(u.cpu) AS cpu, count(*) AS matches
FROM machines m JOIN tasks t USING (machine) JOIN usage u USING (job, task) GROUP BY 1, 2
"""


class Feed:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.sent: dict[str, list[tuple]] = defaultdict(list)

    def send(self, stream: str, columns: str, rows: list[tuple]) -> None:
        table = pa.table(dict(zip(columns.split(), zip(*rows, strict=True), strict=True)))
        self.cluster.produce(stream, "feed", len(self.sent[stream]), arrow(table), ARROW)
        self.sent[stream] += rows

    def peaks(self) -> list[tuple]:
        events, readings, groups = Counter(row[0] for row in self.sent["machines"]), defaultdict(list), defaultdict(list)
        for job, task, cpu in self.sent["usage"]:
            readings[job, task].append(cpu)
        for job, task, machine in self.sent["tasks"]:
            groups[machine, job] += readings[job, task]
        return sorted((machine, job, max(cpus), len(cpus) * events[machine]) for (machine, job), cpus in groups.items())


def await_mostly_frozen(cluster: Cluster) -> None:
    def is_so() -> bool:
        sizes = cluster.sql("SELECT sum(state_bytes), sum(frozen_bytes) FROM skewproof.workers GROUP BY worker")
        return (
            bool(sizes) and all(held < 2 * LIMIT_MIB << 20 for held, _ in sizes) and sum(frozen for _, frozen in sizes) > 1 << 20
        )

    eventually(is_so)


def test_a_join_larger_than_memory_takes_late_records_and_survives_a_crash(tmp_path):
    dice = random.Random(1)
    with Cluster(tmp_path, *FLAGS, workers=2) as cluster:
        cluster.sql(PEAKS)
        feed, tasks = Feed(cluster), 300_000
        feed.send("machines", "machine", [(machine,) for machine in range(1000)])
        for first in range(0, tasks, STEP):
            names = [divmod(number, 50) for number in range(first, first + STEP)]
            feed.send("tasks", "job task machine", [(*name, dice.randrange(1000)) for name in names])
            feed.send("usage", "job task cpu", [(*name, dice.random()) for name in names])

        def check() -> None:
            rows = feed.peaks()
            cluster.await_rows("SELECT count(*), sum(matches) FROM peaks", [(len(rows), sum(row[3] for row in rows))])
            cluster.await_rows("SELECT * FROM peaks WHERE machine = 7 ORDER BY 1, 2", [row for row in rows if row[0] == 7])
            cluster.await_rows("SELECT * FROM peaks WHERE job = 3 ORDER BY 1, 2", [row for row in rows if row[1] == 3])
            cluster.await_rows("SELECT * FROM peaks ORDER BY cpu DESC LIMIT 20", sorted(rows, key=lambda row: -row[2])[:20])
            cluster.await_rows(
                "SELECT * FROM peaks ORDER BY matches DESC, 1, 2 LIMIT 20", sorted(rows, key=lambda row: -row[3])[:20]
            )

        check()
        await_mostly_frozen(cluster)
        feed.send(
            "usage", "job task cpu", [(*divmod(number, 50), 2 * dice.random()) for number in dice.sample(range(tasks), 3000)]
        )
        feed.send("machines", "machine", [(7,)] * 3)
        check()
        cluster.crash()
        cluster.start()
        check()
        cluster.await_rows("SELECT * FROM peaks ORDER BY 1, 2", feed.peaks())


def test_a_table_larger_than_memory_takes_puts_and_deletions_and_feeds_a_view(tmp_path):
    dice, held = random.Random(2), {}
    with Cluster(tmp_path, *FLAGS, workers=1) as cluster:
        cluster.sql("CREATE TABLE t (k TEXT PRIMARY KEY, g BIGINT, note TEXT)")
        cluster.sql("CREATE MATERIALIZED VIEW sizes AS SELECT g, count(*) FROM t GROUP BY g")
        feed = Feed(cluster)
        for first in range(0, 200_000, STEP // 2):
            keys = [*range(first, first + STEP // 2), *(dice.randrange(first + 1) for _ in range(500))]
            rows = [(f"key {key}", dice.randrange(10), f"note {dice.random()}", dice.random() < 0.1) for key in keys]
            feed.send("t", "k g note _deleted", rows)
            held.update((row[0], row) for row in rows)
        rows = sorted(row[:3] for row in held.values() if not row[3])
        cluster.await_rows("SELECT * FROM sizes ORDER BY g", sorted(Counter(row[1] for row in rows).items()))
        await_mostly_frozen(cluster)
        for row in dice.sample(sorted(held.values()), 30):
            cluster.await_rows(f"SELECT * FROM t WHERE k = '{row[0]}'", [] if row[3] else [row[:3]])
        assert sorted(patiently(lambda: cluster.sql("SELECT * FROM t"))) == rows


def test_a_view_is_suspended_once_its_frozen_rows_reach_their_limit_too(tmp_path):
    dice = random.Random(3)
    with Cluster(tmp_path, "--memory-limit-mib", 4, "--frozen-limit-mib", 2, workers=1) as cluster:
        cluster.sql("CREATE STREAM s (k BIGINT); CREATE MATERIALIZED VIEW v AS SELECT k, count(*) FROM s GROUP BY k")
        cluster.sql("CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM s")
        feed = Feed(cluster)
        for step in range(1, 81):
            feed.send("s", "k", [(dice.getrandbits(63),) for _ in range(STEP)])
            if step == 15:
                cluster.await_rows("SELECT count(*) FROM v", [(step * STEP,)])
        cluster.await_rows("SELECT state FROM skewproof.views WHERE view = 'v'", [("suspended",)])
        cluster.await_rows("SELECT * FROM total", [(80 * STEP,)])


def test_one_request_that_takes_several_views_past_the_limit_suspends_none(tmp_path):
    rows = 100_000
    with Cluster(tmp_path, *FLAGS, workers=1) as cluster:
        cluster.sql("CREATE STREAM s (k BIGINT)")
        for number in range(4):
            cluster.sql(f"CREATE MATERIALIZED VIEW v{number} AS SELECT k + {number} AS k, count(*) FROM s GROUP BY 1")
        Feed(cluster).send("s", "k", [(k,) for k in range(rows)])
        for number in range(4):
            cluster.await_rows(f"SELECT count(*) FROM v{number}", [(rows,)])
        cluster.await_rows("SELECT count(*) FROM skewproof.workers WHERE frozen_bytes > 0", [(4,)])
        assert "suspended" not in (tmp_path / "output/coordinator-0.log").read_text()
