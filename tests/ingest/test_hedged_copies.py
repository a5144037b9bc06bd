"""Numbered records that waited in a gateway do not enter a relation that has taken their name meanwhile."""

import signal
import time
from contextlib import closing
from http.client import HTTPConnection
from urllib.parse import urlsplit

import pytest

from support.channels import Channel, labelled
from support.harness import NDJSON, PATIENCE, Cluster, eventually, ndjson

BODY = ndjson([{"n": 1}])
ROTATE = "ALTER STREAM {0} RENAME TO {0}_old; CREATE STREAM {0} (n INT)"


def connect(cluster: Cluster) -> HTTPConnection:
    return HTTPConnection(urlsplit(cluster.http_urls[1]).netloc, timeout=PATIENCE)


def test_a_numbered_channel_ends_once_a_name_has_passed_on(cluster: Cluster) -> None:
    cluster.sql("CREATE STREAM carried (n INT)", gateway=1)
    with closing(Channel(connect(cluster), "producer=p")) as channel:
        channel.send(labelled("carried", 0, BODY))
        assert channel.statuses(1) == [200]
        cluster.sql(ROTATE.format("carried"))
        channel.send(labelled("carried", 0, BODY))
        assert channel.statuses(3) == [200, 503]
        # A sender that has yet to notice is not reset, which could cost it those answers.
        for _ in range(100):
            channel.send(labelled("carried", 1, BODY * 10_000))
    assert cluster.sql("SELECT count(*) FROM carried") == [(0,)]

    def is_saved_by_a_new_channel() -> bool:
        with closing(Channel(connect(cluster), "producer=p")) as channel:
            channel.send(labelled("carried", 1, BODY))
            return channel.statuses(1) == [200]

    eventually(is_saved_by_a_new_channel)
    cluster.await_rows("SELECT count(*) FROM carried", [(1,)])


@pytest.mark.parametrize("way", ["channel", "request"])
def test_what_came_while_a_gateway_was_paused_stays_out_of_a_new_stream(cluster: Cluster, way: str) -> None:
    cluster.sql(f"CREATE STREAM {way} (n INT)", gateway=1)
    cluster.produce(way, "earlier", 0, BODY, gateway=1)
    cluster.kill("gateway-1", signal.SIGSTOP)
    with closing(connect(cluster)) as connection:
        try:
            if way == "channel":
                channel = Channel(connection, "producer=p")
                channel.send(labelled(way, 0, BODY))
            else:
                connection.request("POST", f"/v1/streams/{way}/records?producer=p&sequence=0", BODY, {"Content-Type": NDJSON})
            cluster.produce(way, "p", 0, BODY)
            # A gateway takes no notice of a pause of under a second.
            time.sleep(1.5)
            cluster.sql(ROTATE.format(way))
        finally:
            cluster.kill("gateway-1", signal.SIGCONT)
        assert (channel.statuses(1)[0] if way == "channel" else connection.getresponse().status) == 503
    assert cluster.sql(f"SELECT (SELECT count(*) FROM {way}_old), (SELECT count(*) FROM {way})") == [(2, 0)]


def test_the_same_holds_for_a_stream_that_the_paused_gateway_has_not_met(cluster: Cluster) -> None:
    cluster.kill("gateway-1", signal.SIGSTOP)
    with closing(connect(cluster)) as connection:
        try:
            cluster.sql("CREATE STREAM unmet (n INT)")
            connection.request("POST", "/v1/streams/unmet/records?producer=p&sequence=0", BODY, {"Content-Type": NDJSON})
            cluster.produce("unmet", "p", 0, BODY)
            time.sleep(1.5)
            cluster.sql(ROTATE.format("unmet"))
        finally:
            cluster.kill("gateway-1", signal.SIGCONT)
        assert connection.getresponse().status == 503
    assert cluster.sql("SELECT (SELECT count(*) FROM unmet_old), (SELECT count(*) FROM unmet)") == [(1, 0)]
