"""Input that is still refused. Each test states what should hold."""

import contextlib

import pandas as pd

import skewproof
from support.harness import PATIENCE, Cluster
from support.stalls import known_issue


@known_issue("dictionaries of several shapes are sent as texts, into which no path leads")
def test_a_path_leads_into_a_frames_dictionaries_of_several_shapes(cluster: Cluster) -> None:
    cluster.sql("CREATE TABLE hosts (host TEXT) WITH (fields = 'host = resource.host')")
    with contextlib.closing(skewproof.Client(cluster.http_urls, patience=PATIENCE).producer("hosts")) as producer:
        with contextlib.suppress(skewproof.Rejected):
            producer.send(pd.DataFrame({"resource": [{"host": "a"}, {"host": "b", "rack": 1}]}), visible=True)
        assert cluster.sql("SELECT host FROM hosts ORDER BY 1") == [("a",), ("b",)]
