"""What checkpoints ask of the store, and how they bear its refusals. See journal/packs.md."""

import contextlib
import random
import re
from collections import Counter

from support.checkpoints import QUICK, Counts, checkpoints, content, s3  # noqa: F401
from support.harness import Cluster, eventually, ndjson
from support.s3_proxy import s3_proxy


@contextlib.contextmanager
def cluster_behind_proxy(tmp_path, server, refusal):
    settings = tmp_path / "s3.settings"
    with s3_proxy(server.port, refusal) as port:
        settings.write_text(settings.read_text().replace(f":{server.port}", f":{port}"))
        with Cluster(tmp_path / "cluster", *QUICK, *server.flags, workers=2) as cluster:
            yield cluster


def test_idle_views_write_nothing_and_the_others_share_a_pack(tmp_path, s3):
    written = Counter()

    def count(method, path):
        if method == "PUT" and (shard := re.search(r"/(\d+)-[0-9a-f]{16}\.", path)):
            written[int(shard[1])] += 1

    with cluster_behind_proxy(tmp_path, s3, count) as cluster:
        counts = Counts(cluster, options="")
        for stream in ("still", "moving"):
            for n in range(1, 9):
                cluster.sql(
                    f"CREATE MATERIALIZED VIEW {stream}_{n} AS SELECT k % {n + 1} AS k, count(*) FROM {stream} GROUP BY 1"
                )
        # The idle views' pages leave the packs that they shared with the others once.
        counts.await_checkpoints(8)
        settled = checkpoints(cluster)[None][0]
        counts.await_checkpoints(5)
        # Two partitions and two workers each write a small blob. That is two objects, or three if views share it.
        assert min(objects for version, objects in written.items() if version > settled and objects > 4) <= 10

        cluster.sql("CREATE STREAM unread (k INT)")
        quiet = []
        for sequence in range(8):
            before = checkpoints(cluster)[None][0]
            cluster.produce("unread", "p", sequence, ndjson([{"k": 1}]))
            quiet.append(eventually(lambda before=before: (now := checkpoints(cluster)[None][0]) > before and now))
        assert [written[version] for version in quiet[-3:]] == [4, 4, 4]
        assert min(version for version, _ in checkpoints(cluster).values()) >= quiet[-1]

        cluster.crash()
        cluster.start()
        counts.check()
        cluster.await_rows("SELECT sum(count) FROM still_8", [(10_000,)])


def test_a_store_that_refuses_a_third_of_all_requests_still_gets_checkpoints(tmp_path, s3):
    with cluster_behind_proxy(tmp_path, s3, lambda *_: 503 if random.random() < 1 / 3 else None) as cluster:
        counts = Counts(cluster)
        for n in range(1, 13):
            cluster.sql(f"CREATE MATERIALIZED VIEW more_{n} AS SELECT k % {n + 1} AS k, count(*) FROM moving GROUP BY 1")
        counts.await_trimming()
        cluster.crash()
        cluster.start()
        counts.check()


def test_a_crash_at_any_request_would_leave_a_marker_that_no_restore_keeps_true(tmp_path, s3):
    markers = set()

    def look(*_):
        markers.update(filter(None, map(content, s3.folder.glob("*/cluster"))))

    with cluster_behind_proxy(tmp_path, s3, look) as cluster:
        counts = Counts(cluster)
        eventually(lambda: counts.await_checkpoints(1) or len(markers) > 4)
    assert [marker for marker in list(markers) if b", stamped " not in marker] == []
