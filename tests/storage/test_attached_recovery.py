"""A recovery leaves frozen rows in the store, and so does a full disk. See journal/attaching.md."""

import random
import shutil
import signal
from collections import Counter
from pathlib import Path

import pyarrow as pa

from support.checkpoints import TRIMMED, checkpoints, content, coordinator_output, objects, s3  # noqa: F401
from support.harness import ARROW, Cluster, arrow, eventually, patiently

STEP, MACHINES = 10_000, 500


class Peaks:
    """A join whose results sum several tasks each, and the rows that it must have."""

    def __init__(self, cluster: Cluster, tasks: int, options: str = TRIMMED) -> None:
        self.cluster, self.dice, self.sent = cluster, random.Random(1), Counter[str]()
        self.machine_of = [self.dice.randrange(MACHINES) for _ in range(tasks)]
        self.groups: dict[tuple[int, int], tuple[float, int]] = {}
        cluster.sql(f"""CREATE STREAM machines (machine BIGINT) {options};
            CREATE STREAM tasks (job BIGINT, task BIGINT, machine BIGINT) {options};
            CREATE STREAM usage (job BIGINT, task BIGINT, cpu DOUBLE PRECISION) {options};
            CREATE MATERIALIZED VIEW peaks AS SELECT m.machine, t.job, max(u.cpu) AS cpu, count(*) AS matches
            FROM machines m JOIN tasks t USING (machine) JOIN usage u USING (job, task) GROUP BY 1, 2""")
        self.send("machines", machine=list(range(MACHINES)))
        for first in range(0, tasks, STEP):
            some = list(range(first, first + STEP))
            self.send("tasks", job=[it // 200 for it in some], task=some, machine=self.machine_of[first : first + STEP])
            self.use(some)

    def send(self, stream: str, **columns: list) -> None:
        table = pa.table(columns)
        self.cluster.produce(stream, "p", self.sent[stream], arrow(table), ARROW)
        self.sent[stream] += len(table)

    def use(self, tasks: list[int]) -> None:
        cpus = [self.dice.random() for _ in tasks]
        self.send("usage", job=[it // 200 for it in tasks], task=tasks, cpu=cpus)
        for task, cpu in zip(tasks, cpus, strict=True):
            peak, count = self.groups.get(key := (self.machine_of[task], task // 200), (0.0, 0))
            self.groups[key] = (max(peak, cpu), count + 1)

    def check_after_late_records(self) -> None:
        self.use(self.dice.sample(range(len(self.machine_of)), 300))
        rows = sorted((*key, *totals) for key, totals in self.groups.items())
        self.cluster.await_rows("SELECT count(*), sum(matches) FROM peaks", [(len(rows), self.sent["usage"])])
        self.cluster.await_rows("SELECT * FROM peaks WHERE machine = 7 ORDER BY 2", [row for row in rows if row[0] == 7])
        for column in (2, 3):
            best = sorted(rows, key=lambda row, column=column: -row[column])[:20]
            self.cluster.await_rows(f"SELECT * FROM peaks ORDER BY {column + 1} DESC, 1, 2 LIMIT 20", best)

    def await_checkpoints(self, count: int) -> None:
        for _ in range(count):
            before = eventually(lambda: checkpoints(self.cluster).get("peaks"))[0]
            self.use([0])
            eventually(lambda before=before: checkpoints(self.cluster).get("peaks", [0])[0] > before)

    def attachments(self) -> int:
        query = "SELECT count(*) FROM skewproof.migrations WHERE reason LIKE '%%frozen rows attached'"
        return self.cluster.sql(query)[0][0]


def worker_output(cluster: Cluster) -> str:
    return "".join(path.read_text() for path in cluster.directory.glob("output/worker*"))


def folder_of(node: dict) -> Path:
    return Path(node["command"][node["command"].index("--dir") + 1])


def damage_segments_of(cluster: Cluster, worker: str) -> None:
    """Damages every stripe in the store that has some of them, beyond repair."""
    own = b"".join(content(path) or b"" for path in folder_of(cluster.node(worker)).glob("**/segments-*"))
    saved = {path: content(path) or b"" for path in objects(cluster.directory / "checkpoints")}
    middles = {path: data[len(data) // 2 :][:1000] for path, data in saved.items()}
    stripes = {path.stem: middle for path, middle in middles.items() if len(middle) == 1000 and any(middle) and middle in own}
    assert stripes
    for path, data in saved.items():
        if path.stem in stripes:
            path.write_bytes(data.replace(stripes[path.stem][:100], bytes(100))[:-1])


def test_lost_cells_are_attached_from_a_bucket_through_damage_and_empty_disks(tmp_path, s3):
    flags = ["--memory-limit-mib", 6, "--checkpoint-interval-ms", 300, *s3.flags, "--checkpoints-durable"]
    with Cluster(tmp_path / "cluster", *flags, workers=2) as cluster:
        peaks = Peaks(cluster, 200_000)
        peaks.check_after_late_records()
        peaks.await_checkpoints(2)
        cluster.crash()
        for node in cluster.nodes("worker"):
            shutil.rmtree(folder_of(node), ignore_errors=True)
        for path in s3.folder.glob("*/*.0.0"):
            path.write_bytes(bytes(path.stat().st_size))
        cluster.start()
        peaks.check_after_late_records()
        assert (attached := peaks.attachments())

        peaks.await_checkpoints(3)
        cluster.kill("worker-0")
        peaks.check_after_late_records()
        assert peaks.attachments() > attached
        assert "joining a saved cell again" not in worker_output(cluster)
        assert "beyond repair" not in coordinator_output(cluster)


def test_a_worker_that_returns_is_given_a_cell_by_attaching_it(tmp_path):
    with Cluster(tmp_path, "--memory-limit-mib", 6, "--checkpoint-interval-ms", 300, "--no-restart", workers=2) as cluster:
        peaks = Peaks(cluster, 200_000)
        holders = "SELECT count(*) FROM skewproof.workers WHERE frozen_bytes > 0"
        cluster.await_rows(holders, [(2,)])

        def builds(kind: str) -> int:
            query = "SELECT count(*) FROM skewproof.migrations WHERE reason LIKE %s AND finished_at IS NOT NULL"
            return patiently(lambda: cluster.sql(query, [kind]))[0][0]

        def has_moved_back() -> bool:
            """If the worker is slow to return, the view gets a plan for one worker and then one for two instead."""
            peaks.await_checkpoints(2)
            recoveries, moves = builds("recovering%"), builds("moving%workers")
            cluster.kill("worker-0")
            eventually(lambda: builds("recovering%") > recoveries)
            shutil.rmtree(folder_of(cluster.node("worker-0")), ignore_errors=True)
            output = Path(cluster.node("worker-0")["output"])
            attached = output.read_text().count("attached a cell")
            cluster.revive("worker-0")
            running = "SELECT 1 FROM skewproof.migrations WHERE finished_at IS NULL"
            eventually(lambda: peaks.use([0]) or (cluster.sql(holders) == [(2,)] and not cluster.sql(running)))
            has_moved = builds("moving%workers") > moves
            assert not has_moved or output.read_text().count("attached a cell") > attached
            peaks.check_after_late_records()
            return has_moved

        eventually(has_moved_back)
        assert list(folder_of(cluster.node("worker-0")).glob("**/segments-*"))
        peaks.check_after_late_records()


def test_a_planned_stop_that_meets_damaged_segments_evicts_nobody(tmp_path):
    with Cluster(tmp_path, "--memory-limit-mib", 6, "--checkpoint-interval-ms", 3000, "--no-restart", workers=2) as cluster:
        peaks = Peaks(cluster, 200_000)
        cluster.await_rows("SELECT count(*) FROM skewproof.workers WHERE frozen_bytes > 0", [(2,)])
        peaks.await_checkpoints(2)
        damage_segments_of(cluster, "worker-0")
        cluster.kill("worker-0", signal.SIGTERM)
        peaks.check_after_late_records()
        assert "lost a segment" not in worker_output(cluster)


def test_a_recovery_that_attaches_damaged_segments_replays_the_log_and_evicts_nobody_else(tmp_path):
    with Cluster(tmp_path, "--memory-limit-mib", 6, "--checkpoint-interval-ms", 3000, workers=2) as cluster:
        peaks = Peaks(cluster, 200_000, options="")
        cluster.await_rows("SELECT count(*) FROM skewproof.workers WHERE frozen_bytes > 0", [(2,)])
        peaks.await_checkpoints(2)
        damage_segments_of(cluster, "worker-0")
        cluster.kill("worker-0")
        peaks.check_after_late_records()
        eventually(lambda: "beyond repair" in coordinator_output(cluster) or "damaged" in coordinator_output(cluster))
        peaks.check_after_late_records()
        assert "disk has lost a segment" not in worker_output(cluster)


def test_an_attached_cell_does_not_write_its_segments_again(tmp_path):
    with Cluster(tmp_path, "--memory-limit-mib", 6, "--checkpoint-interval-ms", 300, workers=1) as cluster:
        peaks = Peaks(cluster, 200_000)
        peaks.check_after_late_records()
        peaks.await_checkpoints(4)
        cluster.crash()
        before = set(objects(tmp_path / "checkpoints"))
        cluster.start()
        peaks.check_after_late_records()
        peaks.await_checkpoints(4)

        def is_mostly_old() -> bool:
            sizes = {path: len(content(path) or "") for path in objects(tmp_path / "checkpoints")}
            return 2 * sum(size for path, size in sizes.items() if path in before) > sum(sizes.values())

        eventually(is_mostly_old)
        cluster.crash()
        cluster.start()
        peaks.check_after_late_records()


def test_segments_that_the_disk_refuses_leave_memory_and_are_read_from_the_store(tmp_path):
    with Cluster(tmp_path, "--memory-limit-mib", 4, "--checkpoint-interval-ms", 300, workers=1) as cluster:
        shutil.rmtree(folder := folder_of(cluster.node("worker-0")), ignore_errors=True)
        folder.write_text("No file can be made in this.")
        peaks = Peaks(cluster, 500_000)
        peaks.await_checkpoints(2)
        # A segment that is in memory counts in both.
        cluster.await_rows("SELECT sum(state_bytes) < sum(frozen_bytes) FROM skewproof.workers", [(True,)])
        peaks.check_after_late_records()
        assert "the disk takes no more segments" in worker_output(cluster)
        assert "its disk lost rows" not in coordinator_output(cluster)
