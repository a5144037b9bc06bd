"""Input that is still stored as something else. Each test states what should hold."""

import contextlib
import math

import pyarrow as pa
import pyarrow.parquet as pq

import skewproof
from support.harness import PATIENCE, Cluster
from support.stalls import known_issue


@known_issue("the Python client quotes NaN whatever its column is")
def test_a_missing_text_of_pandas_is_not_stored_as_the_word_nan(cluster: Cluster) -> None:
    cluster.sql("CREATE TABLE names (name TEXT)")
    producer = skewproof.Client(cluster.http_urls, patience=PATIENCE).producer("names")
    with contextlib.closing(producer), contextlib.suppress(skewproof.Rejected):
        producer.send([{"name": math.nan}], visible=True)
    assert cluster.sql("SELECT * FROM names WHERE name IS NOT NULL") == []


@known_issue("JSON inside a Parquet struct is stored as a string")
def test_json_that_is_nested_in_parquet_stays_a_document(cluster: Cluster) -> None:
    cluster.sql("CREATE TABLE nested (v JSONB)")
    sink = pa.BufferOutputStream()
    pq.write_table(pa.table({"v": pa.StructArray.from_arrays([pa.array(["[1]"], pa.json_())], ["inner"])}), sink)
    headers = {"Content-Type": "application/vnd.apache.parquet"}
    cluster.request("POST", "/v1/streams/nested/records?wait=visible", sink.getvalue().to_pybytes(), headers)
    assert cluster.sql("SELECT v FROM nested") in ([], [({"inner": [1]},)])
