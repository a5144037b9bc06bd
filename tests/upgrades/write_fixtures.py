"""Has a release store the fixtures of its format. Run it once for each release that has a new format:

    cd tests && SKEWPROOF_BIN=RELEASED_BINARY python -m upgrades.write_fixtures FORMAT [KIND...]

| kind | log | store | what is special |
|---|---|---|---|
| short | embedded | a folder | Nothing is trimmed, and the control log has no snapshot. It was stopped. |
| long | embedded | S3 | The input and the control log are trimmed. It was killed just after it had taken input. |
| kafka | Kafka | a folder | As for `long`, and it reads topics. |
| frozen | embedded | a folder | It has only the view and the table of `stored_frozen.py`, whose rows are frozen. |
| doubles | embedded | a folder | It has only the views of `stored_doubles.py`, and their input is trimmed. |
| wide-doubles | embedded | a folder | It has only a view that lists 64 doubles. |
| plans | embedded | a folder | It has only the views of `stored_plans.py`, and their input is trimmed. |
| replacement | embedded | a folder | It has only the definitions of `stored_replacement.py`. |
| metrics | embedded | a folder | It has only a stream of metrics, and a rate over its whole window. |
| kept-metrics | embedded | a folder | Only by name, for format 27. It is `metrics`, with a longer retention. |
| rates | embedded | a folder | Only by name, for format 27. It has only the views of `stored_rates.py`. |
| taken-over | embedded | a folder | Only by name, for format 27. It goes on with `26-replacement`. |
| sinks | Kafka | a folder | It has only the table and the sinks of `stored_sinks.py`. |
"""

import os
import sys
import tempfile
from contextlib import ExitStack
from pathlib import Path
from unittest import mock

from support import (
    stored_doubles,
    stored_frozen,
    stored_plans,
    stored_rates,
    stored_replacement,
    stored_sinks,
    stored_topics,
    stored_work,
)
from support.checkpoints import S3
from support.fixtures import FIXTURES, FLAGS, Facts, pack, unpacked
from support.harness import Cluster, Kafka, eventually
from support.receivers import serving

KINDS = ["short", "long", "kafka", "frozen", "doubles", "wide-doubles", "plans", "replacement", "metrics", "sinks"]
# Enough for three snapshots, after which the embedded log deletes its first file.
ENTRIES_TO_TRIM = 6500


def lengthen_control_log(cluster: Cluster) -> None:
    """Each definition logs an entry."""
    with cluster.connect() as connection:
        for n in range(ENTRIES_TO_TRIM):
            connection.execute(f"CREATE OR REPLACE VIEW filler AS SELECT {n} AS n")


def fill(cluster: Cluster, kafka: Kafka | None, is_long: bool) -> Facts:
    def send(rounds: range) -> None:
        if kafka:
            stored_topics.send(kafka, rounds)
        stored_work.send(cluster, rounds)

    stored_work.define(cluster)
    if kafka:
        stored_topics.define(cluster, kafka)
    pings = stored_work.ping(cluster)
    send(range(2))
    stored_work.check(cluster, 2)
    stored_work.suspend(cluster)
    stored_work.await_sharing(cluster)
    send(range(2, 4))
    if is_long:
        lengthen_control_log(cluster)
        eventually(lambda: stored_work.is_trimmed(cluster))
    stored_work.check(cluster, 4)
    if kafka:
        stored_topics.check(cluster, 4)
    version = stored_work.version(cluster)
    send(range(4, 5))
    if is_long:
        cluster.crash()
    return Facts(rounds=5, version=version, is_trimmed=is_long, pings=pings)


def write(kind: str, directory: Path) -> Facts:
    if kind == "frozen":
        with Cluster(directory / "cluster", *FLAGS, "--memory-limit-mib", 8, workers=2) as cluster:
            rounds = stored_frozen.fill(cluster)
            return Facts(rounds=rounds, version=stored_work.version(cluster), is_trimmed=True, pings=[])
    if kind == "doubles":
        with Cluster(directory / "cluster", *FLAGS, workers=3) as cluster:
            stored_doubles.fill(cluster)
            return Facts(rounds=1, version=stored_work.version(cluster), is_trimmed=True, pings=[])
    if kind == "wide-doubles":
        with Cluster(directory / "cluster", *FLAGS, workers=3) as cluster:
            stored_doubles.fill_wide(cluster)
            return Facts(rounds=1, version=stored_work.version(cluster), is_trimmed=False, pings=[])
    if kind in ("metrics", "kept-metrics"):
        with Cluster(directory / "cluster", *FLAGS, workers=2) as cluster:
            cluster.sql("CREATE STREAM samples WITH (metrics = '5 minutes')")
            cluster.sql("CREATE MATERIALIZED VIEW rates AS SELECT value FROM rate(samples, 'n', INTERVAL '5 minutes')")
            if kind == "kept-metrics":
                cluster.sql("ALTER STREAM samples_sent SET (retention = '1 hour')")
            return Facts(rounds=1, version=stored_work.version(cluster), is_trimmed=False, pings=[])
    if kind == "taken-over":
        with unpacked("26-replacement", directory) as stored, stored.cluster as cluster:
            stored_replacement.go_on(cluster)
            return Facts(rounds=1, version=stored_work.version(cluster), is_trimmed=True, pings=[])
    if filler := {"plans": stored_plans, "rates": stored_rates, "replacement": stored_replacement}.get(kind):
        with Cluster(directory / "cluster", *FLAGS, workers=2) as cluster:
            filler.fill(cluster)
            return Facts(rounds=1, version=stored_work.version(cluster), is_trimmed=True, pings=[])
    with ExitStack() as running:
        flags, kafka = [*FLAGS, "--input-partitions", 2], None
        if kind == "short":
            flags = ["--checkpoint-interval-ms", 3_600_000]
        elif kind == "long":
            s3 = S3(directory)
            s3.start()
            running.callback(s3.stop)
            flags += s3.flags
        else:
            kafka = running.enter_context(Kafka(directory / "kafka"))
            running.callback(kafka.script, "stop")
            flags += ["--checkpoints", directory / "cluster/checkpoints", "--checkpoints-durable"]
        if kind == "sinks":
            webhook = running.enter_context(serving())
            running.enter_context(mock.patch.dict(os.environ, stored_sinks.environment(webhook)))
        cluster = running.enter_context(Cluster(directory / "cluster", *flags, workers=3, kafka=kafka))
        if kind == "sinks" and kafka:
            stored_sinks.fill(cluster, kafka, webhook)
            return Facts(rounds=1, version=stored_work.version(cluster), is_trimmed=False, pings=[])
        return fill(cluster, kafka, is_long=kind != "short")


if __name__ == "__main__":
    for kind in sys.argv[2:] or KINDS:
        with tempfile.TemporaryDirectory() as folder:
            pack(Path(folder), write(kind, Path(folder)), FIXTURES / f"{int(sys.argv[1])}-{kind}.tar.xz")
