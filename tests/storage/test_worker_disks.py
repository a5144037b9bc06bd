"""A worker's disk is only a cache of its segments, and the store gets each segment once."""

import shutil

import pyarrow as pa

from support.checkpoints import TRIMMED, checkpoints, content, objects
from support.harness import ARROW, Cluster, arrow, eventually

FLAGS = ["--memory-limit-mib", 8, "--checkpoint-interval-ms", 300]
KEYS, STEP = 600_000, 20_000


def scattered(key):
    return key * key * 2654435761 % 2**40


class Sums:
    """A view with far more groups than its workers' memory holds."""

    def __init__(self, cluster):
        self.cluster, self.sent, self.total = cluster, 0, 0
        cluster.sql(f"CREATE STREAM s (k BIGINT, x BIGINT) {TRIMMED}")
        cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT k, count(*) AS n, max(x) AS x FROM s GROUP BY k")

    def send(self, keys):
        for first in range(0, len(keys), STEP):
            some = list(keys[first : first + STEP])
            table = pa.table({"k": some, "x": list(map(scattered, some))})
            self.cluster.produce("s", "p", self.sent, arrow(table), ARROW)
            self.sent, self.total = self.sent + len(some), self.total + sum(map(scattered, some))

    def check(self):
        self.cluster.await_rows("SELECT sum(n), sum(n * x) FROM v", [(self.sent, self.total)])

    def await_checkpoints(self, count):
        for _ in range(count):
            before = checkpoints(self.cluster)["v"][0]
            self.send([self.sent * 7919 % KEYS])
            eventually(lambda before=before: checkpoints(self.cluster)["v"][0] > before)
        return checkpoints(self.cluster)["v"][0]


def cache_files(folder):
    return eventually(lambda: list(folder.glob("**/segments-*")))


def test_checkpoints_follow_changes_and_no_harm_to_the_disks_changes_an_answer(tmp_path):
    with Cluster(tmp_path, *FLAGS, workers=2) as cluster:
        sums = Sums(cluster)
        sums.send(range(KEYS))
        sums.check()

        def is_last_checkpoint_small():
            version = sums.await_checkpoints(2)
            sizes = {path.name: len(content(path) or "") for path in objects(tmp_path / "checkpoints")}
            return 0 < 10 * sum(size for name, size in sizes.items() if name.startswith(f"{version}-")) < sum(sizes.values())

        eventually(is_last_checkpoint_small)

        zeroed, cut_short = cache_files(tmp_path)
        with zeroed.open("r+b") as file:
            file.write(bytes(zeroed.stat().st_size))
        cut_short.write_bytes(b"")
        sums.send(range(0, KEYS, 1000))
        sums.check()

        for path in (zeroed, cut_short):
            shutil.rmtree(path.parent)
        sums.send(range(500, KEYS, 1000))
        sums.check()
        sums.await_checkpoints(2)
        cluster.crash()
        cluster.start()
        sums.check()


def test_a_worker_that_loses_its_only_copy_of_a_segment_is_recovered(tmp_path):
    with Cluster(tmp_path, "--memory-limit-mib", 8, "--checkpoint-interval-ms", 3_600_000, "--no-restart", workers=2) as cluster:
        sums = Sums(cluster)
        sums.send(range(KEYS))
        sums.check()
        cache_files(tmp_path)[0].write_bytes(b"")
        sums.send(range(0, KEYS, 1000))
        sums.check()
        assert "its disk lost rows" in (tmp_path / "output/coordinator-0.log").read_text()
        cluster.await_rows("SELECT count(DISTINCT worker) FROM skewproof.workers", [(2,)])
