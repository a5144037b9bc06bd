"""Stock clients: curl produces; psql and psycopg create, read and subscribe."""

import json
import subprocess
from collections import Counter
from datetime import date, datetime
from decimal import Decimal
from urllib.parse import quote
from urllib.request import urlopen

import pyarrow as pa

from support.harness import ARROW, CSV, NDJSON, PATIENCE, arrow, ndjson

SHOP = """
CREATE STREAM {0}_items (item INT NOT NULL, name TEXT);
CREATE STREAM {0}_sales (item INT NOT NULL, units BIGINT);
CREATE MATERIALIZED VIEW {0} AS
SELECT i.name, COUNT(*) AS sales, SUM(s.units) AS units
FROM {0}_items i JOIN {0}_sales s ON s.item = i.item GROUP BY i.name;
INSERT INTO {0}_items VALUES (1, 'tea'), (2, 'jam');
INSERT INTO {0}_sales VALUES (1, 5);
"""


def psql(cluster, *arguments):
    return ["psql", "-XAtq", "-v", "ON_ERROR_STOP=1", cluster.sql_urls[0], *arguments]


def run(command, text=None):
    return subprocess.run(command, input=text, stdout=subprocess.PIPE, check=True, timeout=PATIENCE).stdout


def versions(changes):
    """The whole result at each complete version, from (version, diff, row)."""
    held, last = Counter(), -1
    for version, diff, row in changes:
        assert version > last
        if diff == 0:
            last = version
            yield sorted(held.elements())
        else:
            held[row] += diff
            assert abs(diff) == 1


def follow_one_sale(cluster, view, changes):
    """Checks that a subscriber to `name, sales` gets the snapshot, and then one change."""
    results = versions(changes)
    assert next(results) == [("tea", "1")]
    cluster.produce(f"{view}_sales", "till", 0, ndjson([{"item": 1}, {"item": 2}]), gateway=1)
    assert next(rows for rows in results if rows != [("tea", "1")]) == [("jam", "1"), ("tea", "2")]


def copied(rows):
    return ((int(version), int(diff), tuple(row)) for version, diff, *row in rows)


def test_psql_creates_reads_and_subscribes(cluster):
    run(psql(cluster), SHOP.format("a").encode())
    assert run(psql(cluster, "-c", "SELECT * FROM a WHERE name = 'tea'")) == b"tea|1|5\n"
    subscribe = psql(cluster, "-c", "COPY (SUBSCRIBE (SELECT name, sales FROM a)) TO STDOUT")
    with subprocess.Popen(["stdbuf", "-oL", *subscribe], stdout=subprocess.PIPE, text=True) as reader:
        try:
            follow_one_sale(cluster, "a", copied(line.rstrip("\n").split("\t") for line in reader.stdout))
        finally:
            reader.kill()


def test_psycopg_creates_reads_and_subscribes(cluster):
    cluster.sql(SHOP.format("b"))
    assert cluster.sql("SELECT name, units FROM b WHERE sales >= %s", [1], gateway=1) == [("tea", 5)]
    connection = cluster.connect()
    subscription = connection.cursor().copy("COPY (SUBSCRIBE (SELECT name, sales FROM b)) TO STDOUT")
    follow_one_sale(cluster, "b", copied(subscription.__enter__().rows()))
    connection.close()


def test_server_sent_events_say_the_same(cluster):
    cluster.sql(SHOP.format("c"))
    url = f"{cluster.http_urls[0]}/v1/subscribe?sql={quote('SELECT name, sales FROM c')}"
    with urlopen(url, timeout=PATIENCE) as answer:
        assert answer.headers["Content-Type"] == "text/event-stream"
        events = (json.loads(line[5:]) for line in answer if line.startswith(b"data:"))
        changes = ((e["version"], e["diff"], tuple(map(str, e.get("row", {}).values()))) for e in events)
        follow_one_sale(cluster, "c", changes)


def test_curl_produces_every_type_in_every_format(cluster):
    cluster.sql(
        """CREATE STREAM kinds (a BIGINT NOT NULL, b INT, c DOUBLE PRECISION, d DECIMAL(9,2),
                                e TEXT, f BOOLEAN, g DATE, h TIMESTAMP);
           CREATE MATERIALIZED VIEW all_kinds AS SELECT * FROM kinds"""
    )
    row = (2**62 + 1, -7, 0.1, Decimal("12.30"), "é,", True, date(2024, 2, 29), datetime(2024, 1, 2, 3, 4, 5, 6))
    nulls = (0, *[None] * 7)
    records = [dict(zip("abcdefgh", values)) for values in (row, nulls)]
    bodies = {
        ARROW: arrow(pa.Table.from_pylist(records)),
        NDJSON: "\n".join(json.dumps(record, default=str) for record in records).encode(),
        CSV: f'a,b,c,d,e,f,g,h\n{row[0]},-7,0.1,12.3,"é,",true,{row[6]},{row[7]}\n0,,,,,,,\n'.encode(),
    }
    for index, (kind, body) in enumerate(bodies.items()):
        for gateway in cluster.http_urls:
            url = f"{gateway}/v1/streams/kinds/records?producer=curl&sequence={2 * index}"
            answer = run(["curl", "-fsS", "-H", f"Content-Type: {kind}", "--data-binary", "@-", url], body)
            assert json.loads(answer) == {"records": 2, "next_sequence": 2 * index + 2}
    cluster.await_rows("SELECT next_sequence FROM skewproof.producers WHERE producer = 'curl'", [(6,)])
    assert cluster.sql("SELECT * FROM all_kinds ORDER BY a") == [nulls] * 3 + [row] * 3


def test_a_gap_holds_nothing_back_and_overlaps_count_once(cluster):
    cluster.sql("CREATE STREAM ns (n INT); CREATE MATERIALIZED VIEW every_n AS SELECT n FROM ns")

    def send(start, end, gateway):
        cluster.produce("ns", "gappy", start, ndjson({"n": n} for n in range(start, end)), gateway=gateway)

    progress = "SELECT next_sequence, beyond FROM skewproof.producers WHERE producer = 'gappy'"
    send(0, 2, 0)
    send(5, 8, 1)
    cluster.await_rows(progress, [(2, "5-8")])
    assert cluster.sql("SELECT n FROM every_n ORDER BY n") == [(0,), (1,), (5,), (6,), (7,)]
    send(1, 10, 0)
    cluster.await_rows(progress, [(10, "")])
    assert cluster.sql("SELECT n FROM every_n ORDER BY n") == [(n,) for n in range(10)]
