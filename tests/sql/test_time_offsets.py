"""A time with an offset means that instant, however it is sent."""

import json
from datetime import date, datetime, timezone

import pyarrow as pa
import pytest

from support.harness import ARROW, CSV, NDJSON, arrow, ndjson
from support.topics import Topic

EIGHT = datetime(2027, 1, 4, 8, tzinfo=timezone.utc)
SPELLINGS = [
    "2027-01-04T10:00:00+02:00",
    "2027-01-04 10:00:00+02",
    "2027-01-04T13:45:00.000+0545",
    "2027-01-03T22:30:00-09:30",
    "2027-01-04T08:00:00Z",
    "2027-01-04 08:00:00",
]


@pytest.mark.parametrize("kind, instant", [("TIMESTAMP", EIGHT.replace(tzinfo=None)), ("TIMESTAMPTZ", EIGHT)])
def test_every_format_gives_the_same_instant(cluster, kafka, kind, instant):
    topic, stream = Topic(kafka, partitions=1), f"times_{kind.lower()}"
    cluster.sql(f"CREATE STREAM {stream} (t {kind}) WITH (kafka_topic = '{topic.name}', kafka_brokers = '{kafka.bootstrap}')")
    cluster.sql(f"CREATE MATERIALIZED VIEW {stream}_count AS SELECT t, COUNT(*) FROM {stream} GROUP BY t")
    topic.write(json.dumps({"t": text}) for text in SPELLINGS)
    cluster.produce(stream, "json", 0, ndjson({"t": text} for text in SPELLINGS))
    cluster.produce(stream, "csv", 0, "\n".join(["t", *SPELLINGS]).encode(), CSV)
    types = [pa.timestamp("s", "+02:00"), pa.timestamp("us", "UTC"), pa.timestamp("ns", "Asia/Tokyo"), pa.timestamp("us")]
    for number, zoned in enumerate(types):
        cluster.produce(stream, "arrow", number, arrow(pa.table({"t": pa.array([EIGHT], zoned)})), ARROW)
    cluster.await_rows(f"SELECT SUM(count) FROM {stream}_count", [(3 * len(SPELLINGS) + len(types),)])
    assert cluster.sql(f"SELECT t FROM {stream}_count") == [(instant,)]


def test_a_date_takes_only_the_instant_that_starts_it(cluster):
    cluster.sql("CREATE STREAM days (d DATE); CREATE MATERIALIZED VIEW day_list AS SELECT d FROM days")
    cluster.produce("days", "p", 0, ndjson([{"d": "2027-01-03T19:00:00-05:00"}]))
    cluster.await_rows("SELECT COUNT(*) FROM day_list", [(1,)])
    assert cluster.sql("SELECT * FROM day_list") == [(date(2027, 1, 4),)]
    assert cluster.post("days", "p", 1, ndjson([{"d": "2027-01-04T00:00:00+02:00"}]), NDJSON)[0] == 400


def test_an_inserted_literal_follows_postgresql(cluster):
    cluster.sql("CREATE STREAM typed (t TIMESTAMP, z TIMESTAMPTZ); CREATE MATERIALIZED VIEW typed_list AS SELECT t, z FROM typed")
    cluster.sql(f"INSERT INTO typed VALUES ('{SPELLINGS[0]}', '{SPELLINGS[0]}')")
    assert cluster.sql("SELECT * FROM typed_list") == [(datetime(2027, 1, 4, 10), EIGHT)]
