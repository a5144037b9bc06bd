"""Each stream has its own retention, although all share the log's partitions."""

import random

import psycopg

from support.harness import Cluster, eventually, ndjson

FLAGS = ["--checkpoint-interval-ms", 100, "--input-partitions", 2, "--routers", 2]


def totals(cluster, stream):
    """What a new view finds in a stream, or None if it is refused because records are gone."""
    try:
        cluster.sql(f"CREATE MATERIALIZED VIEW probe AS SELECT count(*) AS n, sum(k) AS total, max(t) AS t FROM {stream}")
    except psycopg.errors.ObjectNotInPrerequisiteState as refusal:
        assert f'"{stream}" that have been trimmed' in str(refusal)
        return None
    [found] = cluster.sql("SELECT * FROM probe")
    cluster.sql("DROP MATERIALIZED VIEW probe FORCE")
    return found


def test_a_short_retention_is_kept_to_beside_longer_ones_which_lose_nothing(tmp_path):
    draw, sent = random.Random(1), []
    with Cluster(tmp_path, *FLAGS) as cluster:
        cluster.sql("CREATE STREAM for_ever (k BIGINT, t TEXT)")
        cluster.sql("CREATE STREAM long (k BIGINT, t TEXT) WITH (retention = '1 day')")

        def send(*streams):
            keys = [draw.randrange(10**9) for _ in range(300)]
            for stream in streams * 2:  # The second copy is a duplicate, which no archive may hold.
                cluster.produce(stream, f"p{len(sent) // 300 % 3}", len(sent) // 900 * 300, ndjson({"k": k, "t": str(k)} for k in keys))
            sent.extend(keys)

        def check():
            cluster.await_rows("SELECT sum(next_sequence) FROM skewproof.producers WHERE stream IN ('long', 'for_ever')", [(2 * len(sent),)])
            for stream in ["for_ever", "long"]:
                assert totals(cluster, stream) == (len(sent), sum(sent), max(map(str, sent)))

        for turn in range(3):
            # Once this stream's record is gone, so is all the input before it.
            short = f"short_{turn}"
            cluster.sql(f"CREATE STREAM {short} (k BIGINT, t TEXT) WITH (retention = '200 ms')")
            send("for_ever", "long")
            cluster.sql(f"INSERT INTO {short} VALUES (1, 'x')")
            eventually(lambda: send("for_ever", "long") or totals(cluster, short) is None)
            check()
            if turn == 1:
                cluster.crash()
                cluster.start()
                check()
