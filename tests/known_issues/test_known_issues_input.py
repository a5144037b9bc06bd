"""Input that is still refused. Each test states what should hold."""

import contextlib

import pandas as pd

import skewproof
from support.harness import PATIENCE, Cluster
from support.stalls import known_issue, known_wrong, should_be


@known_issue("dictionaries of several shapes are sent as texts, into which no path leads")
def test_a_path_leads_into_a_frames_dictionaries_of_several_shapes(cluster: Cluster) -> None:
    cluster.sql("CREATE TABLE hosts (host TEXT) WITH (fields = 'host = resource.host')")
    with contextlib.closing(skewproof.Client(cluster.http_urls, patience=PATIENCE).producer("hosts")) as producer:
        with contextlib.suppress(skewproof.Rejected):
            producer.send(pd.DataFrame({"resource": [{"host": "a"}, {"host": "b", "rack": 1}]}), visible=True)
        assert cluster.sql("SELECT host FROM hosts ORDER BY 1") == [("a",), ("b",)]


@known_wrong("numbers of several kinds are sent as JSON, which a column of text takes as it is")
def test_an_infinity_beside_an_integer_in_a_frames_dictionaries_gains_no_quotes(cluster: Cluster) -> None:
    cluster.sql("CREATE TABLE quoted (y TEXT) WITH (fields = 'y = x.a')")
    with contextlib.closing(skewproof.Client(cluster.http_urls, patience=PATIENCE).producer("quoted")) as producer:
        with contextlib.suppress(skewproof.Rejected):
            producer.send(pd.DataFrame({"x": [{"a": 1}, {"a": float("inf")}]}), visible=True)
    should_be(cluster.sql("""SELECT y FROM quoted WHERE y LIKE '"%'"""), [])
