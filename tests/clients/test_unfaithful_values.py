"""A value that a format's reader would change is stored exactly, or refused."""

import contextlib
import math
from datetime import datetime
from decimal import Decimal
from pathlib import Path

import duckdb
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import skewproof
from support.harness import PATIENCE, Cluster


def test_a_decimal_beyond_its_own_precision_is_read_as_a_time(cluster: Cluster) -> None:
    cluster.sql("CREATE TABLE timed (at TIMESTAMP) WITH (epoch = 's')")
    times = pa.Array.from_buffers(pa.decimal128(2, 3), 1, [None, pa.py_buffer((1234).to_bytes(16, "little"))])
    producer = skewproof.Client(cluster.http_urls, patience=PATIENCE).producer("timed")
    producer.send(pa.table({"at": times}), visible=True)
    producer.close()
    assert cluster.sql("SELECT at::text FROM timed") == [("1970-01-01 00:00:01.234",)]


@pytest.mark.parametrize(
    "name, values",
    [
        ("variants", pa.array([{"metadata": b"\1\0\0", "value": b"\4"}])),
        ("raw_bytes", pa.array([{"id": b"\1"}])),
        ("periods", pa.array(pd.period_range("2027", periods=1, freq="Y"))),
        ("endless", pa.array([[2**31 - 1]], pa.list_(pa.date32()))),
    ],
)
def test_a_parquet_value_that_has_no_faithful_json_is_refused(cluster: Cluster, name: str, values: pa.Array) -> None:
    cluster.sql(f"CREATE STREAM {name} (v JSONB)")
    sink = pa.BufferOutputStream()
    pq.write_table(pa.table({"v": values}), sink)
    status, answer = cluster.post(name, "p", 0, sink.getvalue().to_pybytes(), "application/vnd.apache.parquet")
    assert (status, answer.get("column")) == (400, "v")


def test_a_row_of_spaced_separators_is_not_taken_for_nulls(cluster: Cluster) -> None:
    cluster.sql("CREATE STREAM spaced (a INT, b INT)")
    status, answer = cluster.post("spaced", "p", 0, b"a, b\n1, 2\n, \n", "text/csv")
    assert status == 400 and "empty_rows" in answer["error"]


def test_a_missing_text_of_pandas_is_not_stored_as_the_word_nan(cluster: Cluster) -> None:
    cluster.sql("CREATE TABLE names (name TEXT, ratio DOUBLE PRECISION)")
    with contextlib.closing(skewproof.Client(cluster.http_urls, patience=PATIENCE).producer("names")) as producer:
        with pytest.raises(skewproof.Rejected, match="a missing value is None") as refusal:
            producer.send([{"name": "a"}, {"name": math.nan}])
        assert (refusal.value.row, refusal.value.column, producer.pending) == (2, "name", 0)
        producer.send([{"name": "NaN", "ratio": math.nan}], visible=True)
    assert cluster.sql("SELECT name, ratio::text FROM names") == [("NaN", "NaN")]


def test_json_that_is_nested_in_parquet_stays_a_document(cluster: Cluster, tmp_path: Path) -> None:
    def post() -> int:
        headers = {"Content-Type": "application/vnd.apache.parquet"}
        return int(cluster.request("POST", "/v1/streams/nested/records?wait=visible", path.read_bytes(), headers)[0])

    path = tmp_path / "nested.parquet"
    cluster.sql("CREATE TABLE nested (k INT, v JSONB)")
    for text, status in [("[1]", 200), ('1, "other": 2', 400)]:
        pq.write_table(pa.table({"k": [0], "v": pa.StructArray.from_arrays([pa.array([text], pa.json_())], ["inner"])}), path)
        assert post() == status
    duckdb.sql(f"COPY (SELECT 1 AS k, {{'l': ['[1]'::JSON, NULL], 'm': MAP {{'2': '3'::JSON}}, 't': '4'}} AS v) TO '{path}'")
    assert post() == 200
    assert cluster.sql("SELECT v FROM nested ORDER BY k") == [({"inner": [1]},), ({"l": [[1], None], "m": {"2": 3}, "t": "4"},)]


def test_an_interval_in_parquet_does_not_lose_its_months(cluster: Cluster, tmp_path: Path) -> None:
    cluster.sql("CREATE STREAM terms (v JSONB)")
    duckdb.sql(f"COPY (SELECT {{'term': INTERVAL '11 months 2 days'}} AS v) TO '{tmp_path}/it.parquet'")
    status, answer = cluster.post("terms", "p", 0, (tmp_path / "it.parquet").read_bytes(), "application/vnd.apache.parquet")
    assert status == 400 and "an interval" in answer["error"]


def test_a_dump_is_not_taken_for_other_texts(cluster: Cluster) -> None:
    cluster.sql("CREATE STREAM dumped (a INT, b TEXT)")
    status, answer = cluster.post("dumped", "p", 0, b"a\tb\n1\t\\N\n", "text/tab-separated-values")
    assert status == 400 and "COPY" in answer["error"]


def test_a_decimal_keeps_its_digits_as_a_text_and_stays_a_number_in_a_document(cluster: Cluster) -> None:
    columns = "k INT, t TEXT, v VARCHAR(9), c CHAR(4), j JSONB, n NUMERIC, r DOUBLE PRECISION, mapped TEXT"
    cluster.sql(f"CREATE TABLE priced ({columns}) WITH (fields = 'mapped = m')")
    price = Decimal("1.50")
    with contextlib.closing(skewproof.Client(cluster.http_urls, patience=PATIENCE).producer("priced")) as producer:
        producer.send([{"k": 0, "t": "a"}, {"k": 1, "r": math.nan, "m": Decimal("1E+3"), **dict.fromkeys("tvcjn", price)}])
        for other in (7, math.nan):
            with pytest.raises(skewproof.Rejected, match="expected TEXT") as refusal:
                producer.send([{"t": price}, {"t": other, "j": price}])
            assert (refusal.value.row, producer.pending) == (2, 0)
        producer.send([{"k": 2, "t": Decimal("-0.000")}], visible=True)
    assert cluster.sql("SELECT t, v, c, j::text, n::text, mapped FROM priced ORDER BY k") == [
        ("a", None, None, None, None, None),
        (*["1.50"] * 5, "1E+3"),
        ("-0.000", None, None, None, None, None),
    ]


def test_seconds_in_a_float32_are_read_by_their_value_and_not_their_shortest_digits(cluster: Cluster) -> None:
    cluster.sql("CREATE TABLE rough (at TIMESTAMP) WITH (epoch = 's')")
    with contextlib.closing(skewproof.Client(cluster.http_urls, patience=PATIENCE).producer("rough")) as producer:
        producer.send(pa.table({"at": pa.array([1_799_999_872.0], pa.float32())}), visible=True)
    assert cluster.sql("SELECT at::text FROM rough") == [("2027-01-15 07:57:52",)]


def test_an_integer_beside_a_double_in_a_frame_stays_one_and_a_path_still_leads_to_it(cluster: Cluster) -> None:
    cluster.sql("CREATE TABLE mixed (k INT, doc JSONB, n DOUBLE PRECISION) WITH (fields = 'n = doc.n')")
    documents = [{"l": [1, 0.5], "n": 1}, {"l": [], "n": 2.5}, {"l": None, "n": None}, None]
    with contextlib.closing(skewproof.Client(cluster.http_urls, patience=PATIENCE).producer("mixed")) as producer:
        producer.send(pd.DataFrame({"k": range(4), "doc": documents}), visible=True)
    assert cluster.sql("SELECT doc::text, n FROM mixed ORDER BY k") == [
        ('{"l": [1, 0.5], "n": 1}', 1),
        ('{"l": [], "n": 2.5}', 2.5),
        ('{"l": null, "n": null}', None),
        (None, None),
    ]


def test_decimals_in_a_frame_keep_their_own_scales(cluster: Cluster) -> None:
    cluster.sql("""CREATE TABLE rescaled (k INT, doc JSONB, n NUMERIC(30, 2), free NUMERIC, whole BIGINT)
        WITH (fields = 'n = doc.n, free = doc.n, whole = doc.w')""")
    long = Decimal("12345678901234567890.25")
    documents = [
        {"l": [Decimal("0.5"), Decimal(3)], "n": Decimal("1.5"), "w": Decimal("7.0")},
        {"l": [], "n": long, "w": Decimal("1E+2")},
    ]
    with contextlib.closing(skewproof.Client(cluster.http_urls, patience=PATIENCE).producer("rescaled")) as producer:
        producer.send(pd.DataFrame({"k": range(2), "doc": documents}), visible=True)
    assert cluster.sql("SELECT doc::text, n::text, free::text, whole FROM rescaled ORDER BY k") == [
        ('{"l": [0.5, 3], "n": 1.5, "w": 7.0}', "1.50", "1.5", 7),
        (f'{{"l": [], "n": {long}, "w": 100}}', str(long), str(long), 100),
    ]


def test_a_frames_column_of_decimals_keeps_each_scale(cluster: Cluster) -> None:
    cluster.sql("CREATE TABLE flat (k INT, free NUMERIC, fixed NUMERIC(9, 3), r DOUBLE PRECISION, whole INT)")
    prices, wholes = [Decimal("1.5"), Decimal("1.250"), None], [Decimal("7.0"), Decimal("1E+2"), Decimal("NaN")]
    frame = pd.DataFrame({"k": range(3), "whole": wholes, **dict.fromkeys(["free", "fixed", "r"], prices)})
    with contextlib.closing(skewproof.Client(cluster.http_urls, patience=PATIENCE).producer("flat")) as producer:
        producer.send(frame, visible=True)
    assert cluster.sql("SELECT free::text, fixed::text, r, whole FROM flat ORDER BY k") == [
        ("1.5", "1.500", 1.5, 7),
        ("1.250", "1.250", 1.25, 100),
        (None,) * 4,
    ]


def test_times_in_a_frames_documents_keep_their_own_offsets(cluster: Cluster) -> None:
    cluster.sql("CREATE TABLE zoned (k INT, doc JSONB, at TIMESTAMPTZ) WITH (fields = 'at = doc.at')")
    texts = ["2020-01-01T00:00:00+02:00", "2020-01-01T00:00:00+00:00"]
    times = list(map(datetime.fromisoformat, texts))
    with contextlib.closing(skewproof.Client(cluster.http_urls, patience=PATIENCE).producer("zoned")) as producer:
        producer.send(pd.DataFrame({"k": range(2), "doc": [{"at": it} for it in times]}), visible=True)
    assert cluster.sql("SELECT doc ->> 'at', at FROM zoned ORDER BY k") == list(zip(texts, times, strict=True))


def test_a_boolean_among_a_frames_numbers_is_not_taken_for_one(cluster: Cluster) -> None:
    cluster.sql("CREATE TABLE truths (x DOUBLE PRECISION)")
    with contextlib.closing(skewproof.Client(cluster.http_urls, patience=PATIENCE).producer("truths")) as producer:
        with pytest.raises(TypeError, match="mixes booleans"):
            producer.send(pd.DataFrame({"x": [2.5, True]}))
