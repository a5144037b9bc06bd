"""Bodies as people write them give the rows that were meant, or a refusal that names the remedy."""

import gzip
import io
import json
import random
import re
import uuid
from datetime import UTC, datetime
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support.harness import ARROW, CSV, NDJSON, arrow, is_running

JSON, TSV, PARQUET = "application/json", "text/tab-separated-values", "application/vnd.apache.parquet"
COLUMNS = "(ts TIMESTAMPTZ, host TEXT, cpu DOUBLE PRECISION)"
EPOCH = f"{COLUMNS} WITH (epoch = 'ms')"
FIELDS = f"""{COLUMNS} WITH (fields = 'host = resource."host.name", cpu = cpuPct')"""
DOCUMENT = "(host TEXT, resource JSONB) WITH (fields = 'host = resource.host')"
AT = datetime(2027, 1, 8, 6, 0, 0, 123000, UTC)
ROW = {"ts": "2027-01-08T06:00:00.123Z", "host": "a", "cpu": 0.75}
NESTED = {"ts": ROW["ts"], "resource": {"host.name": "a", "rack": 1}, "cpuPct": 0.75}
LINES = "ts,host,cpu\n2027-01-08 06:00:00.123,a,0.75\n"


def parquet(table, **options):
    pq.write_table(table, sink := io.BytesIO(), **options)
    return sink.getvalue()


def line(**changes):
    return json.dumps(ROW | changes)


def table(row=ROW, **changes):
    return pa.Table.from_pylist([row | changes])


def post(cluster, definition, kind, body, options="", encoding="identity"):
    """The status, the answer, and the rows of a new stream that was sent this."""
    name = f"s_{uuid.uuid4().hex}"
    cluster.sql(f"CREATE STREAM {name} {definition}; CREATE MATERIALIZED VIEW {name}_rows AS SELECT * FROM {name}")
    headers = {"Content-Type": kind, "Content-Encoding": encoding}
    body = body.encode() if isinstance(body, str) else body
    status, answer = cluster.request("POST", f"/v1/streams/{name}/records?wait=visible{options}", body, headers)
    rows = cluster.sql(f"SELECT * FROM {name}_rows")
    cluster.sql(f"DROP STREAM {name} CASCADE")
    return status, json.loads(answer), rows


READ = {
    "gzip": (COLUMNS, CSV, gzip.compress(LINES[:20].encode()) + gzip.compress(LINES[20:].encode()), "", "gzip"),
    "zstd": (COLUMNS, ARROW, pa.compress(arrow(table(ts=AT)), "zstd", asbytes=True), "", "zstd"),
    "an array": (COLUMNS, JSON, json.dumps([ROW], indent=2)),
    "an array that is called NDJSON": (COLUMNS, NDJSON, f"[{line()}]"),
    "one object on many lines": (COLUMNS, JSON, "\ufeff" + json.dumps(ROW, indent=2)),
    "tabs": (COLUMNS, TSV, LINES.replace(",", "\t")),
    "semicolons": (COLUMNS, CSV, LINES.replace(",", ";"), "&delimiter=;"),
    "blank lines": (COLUMNS, CSV, "\n" + LINES.replace("\n", "\r\n  \r\n") + " "),
    "spaces after separators": (COLUMNS, CSV, LINES.replace(",", ", ")),
    "a spreadsheet's blank row": (COLUMNS, CSV, LINES + ",,\r\n,,", "&empty_rows=skip"),
    "trailing separators": (COLUMNS, CSV, LINES.replace("\n", ",\n")),
    "another field": (COLUMNS, NDJSON, line(agent={"version": 2}), "&unknown=ignore"),
    "another heading": (COLUMNS, CSV, LINES.replace("\n", ",x\n"), "&unknown=ignore"),
    "another array": (COLUMNS, ARROW, arrow(table(agent=b"x")), "&unknown=ignore"),
    "another column of Parquet": (COLUMNS, PARQUET, parquet(table(agent=[b"x"])), "&unknown=ignore"),
    "a quoted number": (COLUMNS, NDJSON, line(cpu="0.75")),
    "Go's time": (COLUMNS, NDJSON, line(ts="2027-01-08 07:00:00.123 +0100 CET m=+0.000012")),
    "Go's log": (COLUMNS, NDJSON, line(ts="2027/01/08 06:00:00.123000")),
    "Python's log": (COLUMNS, NDJSON, line(ts="2027-01-08 06:00:00,123")),
    "an epoch in JSON": (EPOCH, NDJSON, line(ts=1799388000123)),
    "an epoch in CSV": (EPOCH.replace("'ms'", "'s'"), CSV, "ts,host,cpu\n1799388000.123,a,0.75"),
    "an epoch in Arrow": (EPOCH, ARROW, arrow(table(ts=1799388000123))),
    "a text beside an epoch": (EPOCH, NDJSON, line()),
    "nested JSON": (FIELDS, JSON, json.dumps(NESTED)),
    "a struct": (FIELDS, ARROW, arrow(table(NESTED))),
    "nested Parquet": (FIELDS, PARQUET, parquet(table(NESTED))),
    "flattened CSV": (FIELDS, CSV, LINES.replace("host,cpu", "resource.host.name,cpuPct")),
    **{f"Parquet in {it}": (COLUMNS, PARQUET, parquet(table(ts=AT), compression=it)) for it in ["snappy", "gzip", "zstd", "lz4"]},
}
REFUSED = {
    "no unit": ('row 2, column "ts".*epoch = ', COLUMNS, NDJSON, line() + "\n" + line(ts=1799388000123)),
    "no unit in Arrow": ('row 1, column "ts".*epoch = ', COLUMNS, ARROW, arrow(table(ts=1799388000))),
    "a wrong unit": ('row 1, column "ts".*epoch = ', EPOCH, NDJSON, line(ts=1799388000123000000)),
    "day and month": ('row 1, column "ts".*2027-01-31', COLUMNS, NDJSON, line(ts="01/02/2027 06:00")),
    "a comma": ('row 2, column "cpu".*decimal point', COLUMNS, JSON, f"[{line()}, {line(cpu='1,234')}]"),
    "semicolons": ("delimiter=;", COLUMNS, CSV, LINES.replace(",", ";"), "&unknown=ignore"),
    "a row of separators": ("row 2.*empty_rows=", COLUMNS, CSV, LINES + ",,\n"),
    "a bare NaN": ("row 1.*NaN", COLUMNS, NDJSON, line(cpu=float("nan"))),
    "a value with no heading": ("row 1.*unknown=ignore", COLUMNS, CSV, "host,\na,b"),
    "a separator that the header lacks": ("row 1.*quote", COLUMNS, CSV, "host,cpu\na,1,"),
    "another field": ('row 1, column "agent".*unknown=ignore', COLUMNS, NDJSON, line(agent=1)),
    "another column of Parquet": ('column "agent".*unknown=ignore', COLUMNS, PARQUET, parquet(table(agent=1))),
    "only other fields": ("row 1.*found none", COLUMNS, NDJSON, '{"agent": 1}', "&unknown=ignore"),
    "a column that has a path": ('column "host".*resource.host.name', FIELDS, NDJSON, line()),
    "a list for a text": ('column "host".*JSONB', COLUMNS, ARROW, arrow(table(host=["a"]))),
    "an array that is cut": ("row 2.*ends", COLUMNS, JSON, f"[{line()},"),
    "undeclared gzip": ("Content-Encoding: gzip", COLUMNS, CSV, gzip.compress(LINES.encode())),
    "gzip that is cut": ("compressed", COLUMNS, CSV, gzip.compress(LINES.encode())[:-4], "", "gzip"),
    "UTF-16": ("UTF-16", COLUMNS, CSV, LINES.encode("utf-16")),
    "two nested streams": ("bytes follow", FIELDS, ARROW, 2 * arrow(table(NESTED))),
    "a path into a text of CSV": ('row 2, column "host".*resource.host', DOCUMENT, CSV, 'resource\n{}\n"{""host"": ""a""}"'),
    "a path into a text of Parquet": ('row 1, column "host"', DOCUMENT, PARQUET, parquet(table({"resource": '{"host": "a"}'}))),
    "bytes for a document": ("as a string", "(d JSONB)", PARQUET, parquet(table({"d": b"{}"}))),
    "not Parquet": ("Parquet", COLUMNS, PARQUET, LINES),
}


@pytest.mark.parametrize("case", READ)
def test_a_body_is_read_as_its_writer_meant(cluster, case):
    status, answer, rows = post(cluster, *READ[case])
    assert (status, rows) == (200, [(AT, "a", 0.75)]), answer


@pytest.mark.parametrize("case", REFUSED)
def test_an_unclear_body_is_refused_with_its_remedy_and_saves_nothing(cluster, case):
    words, *request = REFUSED[case]
    status, answer, rows = post(cluster, *request)
    assert (status, rows) == (400, []) and re.search(words, answer["error"]), answer


@pytest.mark.parametrize("kind, encode", [(ARROW, arrow), (PARQUET, parquet)], ids=["Arrow", "Parquet"])
def test_maps_lists_and_structs_reach_columns_and_jsonb(cluster, kind, encode):
    identity = uuid.uuid4()
    columns = {
        "n": [1.0, 2.0],
        "id": pa.array([identity.bytes, None], pa.uuid()),
        "labels": pa.array([[("zone", "a"), ("app", None)], None], pa.map_(pa.string(), pa.string())),
        "ratios": [[0.5, None, float("nan")], []],
        "cost": pa.StructArray.from_arrays([pa.array([Decimal("1.50")] * 2)], ["sum"], mask=pa.array([False, True])),
    }
    definition = (
        """(n INT, id UUID, labels JSONB, zone TEXT, ratios JSONB, "cost.sum" NUMERIC) WITH (fields = 'zone = labels.zone')"""
    )
    status, answer, rows = post(cluster, definition, kind, encode(pa.table(columns)))
    first = (1, identity, {"zone": "a", "app": None}, "a", [0.5, None, "NaN"], Decimal("1.5"))
    assert (status, sorted(rows)) == (200, [first, (2, None, None, None, [], None)]), answer


def test_a_row_of_separators_can_be_a_record_of_nulls(cluster):
    assert post(cluster, COLUMNS, CSV, "ts,host\n,\n", "&empty_rows=keep")[2] == [(None, None, None)]


def test_units_and_paths_follow_columns_that_are_renamed_or_dropped(cluster):
    cluster.sql(f"CREATE STREAM altered {FIELDS[:-1]}, epoch = 's, ts = ms')")
    for change in ["RENAME COLUMN ts TO at", "RENAME COLUMN host TO machine", "DROP COLUMN cpu"]:
        cluster.sql(f"ALTER STREAM altered {change}")
    cluster.sql("CREATE MATERIALIZED VIEW altered_rows AS SELECT at, machine FROM altered")
    cluster.produce("altered", "p", 0, parquet(table({"at": 1799388000123, "resource": NESTED["resource"]})), PARQUET)
    cluster.await_rows("SELECT * FROM altered_rows", [(AT, "a")])


def test_a_dry_run_counts_records_and_saves_none(cluster):
    status, answer, rows = post(cluster, COLUMNS, CSV, LINES, "&dry_run=true")
    assert (status, answer["records"], rows) == (200, 1, [])


def test_a_small_body_that_expands_beyond_the_limit_is_refused_and_harms_no_other(cluster):
    blank = LINES.encode() + b"\n" * (17 << 20)
    repeated = pa.DictionaryArray.from_arrays([0] * 1900, ["x" * (1 << 20)])
    for request in [
        (CSV, gzip.compress(blank), "", "gzip"),
        (CSV, pa.compress(blank, "zstd", asbytes=True) * 1000, "", "zstd"),
        (PARQUET, parquet(pa.table({"host": repeated}), store_schema=False, dictionary_pagesize_limit=1 << 22)),
        (PARQUET, parquet(pa.table({"cpu": pa.nulls(20_000_000, pa.float32())}))),
    ]:
        status, answer, rows = post(cluster, COLUMNS, *request)
        assert (status, rows) == (413, []), answer
    assert post(cluster, COLUMNS, PARQUET, parquet(table()))[0] == 200


def test_the_largest_parquet_that_fits_is_taken(cluster):
    body = parquet(pa.table({"host": ["x" * 200] * 100_000}))
    for _ in range(3):
        assert post(cluster, COLUMNS, PARQUET, body, "&dry_run=true")[1].get("records") == 100_000


def test_damaged_parquet_and_nested_arrow_stop_no_node(cluster):
    cluster.sql(f"CREATE STREAM scraps {FIELDS}")
    noise = random.Random(3)
    for attempt in range(400):
        kind, encode = [(PARQUET, parquet), (ARROW, arrow)][attempt % 2]
        body = bytearray(encode(table(NESTED)))
        body[noise.randrange(len(body))] = noise.choice([0, 1, 127, 255])
        assert cluster.post("scraps", "p", 1000 * attempt, bytes(body), kind)[0] in (200, 400, 413)
    assert all(is_running(node["pid"]) for node in cluster.nodes())


@pytest.mark.parametrize("store_schema", [False, True])
def test_sparks_times_far_from_1970_do_not_wrap(cluster, store_schema):
    last = datetime(9999, 12, 31, tzinfo=UTC)
    row = {"tags": [1], "span": {"n": 1, "start": last.replace(year=1)}, "ts": last}
    body = parquet(table(row), use_deprecated_int96_timestamps=True, store_schema=store_schema)
    status, answer, rows = post(cluster, '(ts TIMESTAMPTZ, "span.start" TIMESTAMPTZ, tags JSONB)', PARQUET, body)
    assert (status, rows) == (200, [(last, last.replace(year=1), [1])]), answer


def test_a_null_in_a_nested_dictionary_stays_null(cluster):
    tags = pa.ListArray.from_arrays([0, 2], pa.DictionaryArray.from_arrays([0, 1], ["a", None]))
    assert post(cluster, "(tags JSONB)", ARROW, arrow(pa.table({"tags": tags})))[2] == [(["a", None],)]
