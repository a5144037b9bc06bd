"""A channel that offers more than the views can take is slowed, and not refused. See journal/overload.md."""

from contextlib import closing
from http.client import HTTPConnection
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from support.channels import Channel, labelled
from support.harness import PATIENCE, Cluster, ndjson

IN_FLIGHT, WEIGHTS = 8, 400
# Each record is tried against every weight, so that the workers are the bottleneck.
SCHEMA = f"""CREATE STREAM s (n BIGINT); CREATE STREAM weights (n BIGINT);
    INSERT INTO weights SELECT * FROM generate_series(1, {WEIGHTS});
    CREATE MATERIALIZED VIEW pairs WITH (priority = 'critical') AS
    SELECT COUNT(*) AS n FROM weights w, s WHERE (s.n + w.n) % 2 = 0"""
# Beside a view that keeps up, the flooded one is left behind, and the channel waits for that one alone.
ANOTHER_VIEW = "; CREATE STREAM quiet (n BIGINT); CREATE MATERIALIZED VIEW other AS SELECT COUNT(*) FROM quiet"
SLOWED_LINES = 40


@pytest.mark.parametrize("more", ["", ANOTHER_VIEW], ids=["alone", "beside_another_view"])
def test_a_flood_on_a_channel_is_slowed_and_all_of_it_counts(tmp_path: Path, more: str) -> None:
    with Cluster(tmp_path, workers=1) as cluster:
        cluster.sql(SCHEMA + more)
        connection = HTTPConnection(urlsplit(cluster.http_urls[0]).netloc, timeout=PATIENCE)
        sizes: list[int] = []
        rows, slowed = 10, 0
        with closing(Channel(connection, "producer=p&answer_every_ms=200")) as channel:
            answers = channel.answers()
            while slowed < SLOWED_LINES or channel.answered < len(sizes):
                while slowed < SLOWED_LINES and len(sizes) < channel.answered + IN_FLIGHT:
                    channel.send(labelled("s", sum(sizes), ndjson({"n": n} for n in range(rows))))
                    sizes.append(rows)
                answer = next(answers)
                assert "failed" not in answer, answer
                slowed += "slowed" in answer
                # The flood grows until it is too much for this host.
                rows += rows // 10 * ("slowed" not in answer)
        cluster.await_rows("SELECT n FROM pairs", [(sum(sizes) * WEIGHTS // 2,)])
