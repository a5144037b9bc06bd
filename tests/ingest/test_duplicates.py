"""A request that waits is told exactly how many of its records were discarded as repeats."""

import json
import random
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.harness import NDJSON, Cluster, eventually, ndjson


def send(cluster, stream, query, records, gateway=0):
    """The body of the 200. A 429 has saved nothing, so sending again changes no count."""

    def attempt():
        path, headers = f"/v1/streams/{stream}/records?{query}", {"Content-Type": NDJSON}
        status, answer = cluster.request("POST", path, ndjson(records), headers, gateway)
        assert status in (200, 429), answer
        return status == 200 and json.loads(answer)

    return eventually(attempt)


def test_a_producer_that_starts_again_is_told_what_was_discarded_even_after_a_restart(tmp_path):
    with Cluster(tmp_path, workers=1) as cluster:
        cluster.sql("CREATE STREAM s (n INT)")
        query = "producer=p&sequence=0&wait=visible"
        assert send(cluster, "s", query, [{"n": 1}] * 3) == {"records": 3, "next_sequence": 3, "duplicates": 0}
        cluster.crash()
        cluster.start()
        assert send(cluster, "s", query, [{"n": 2}] * 5) == {"records": 5, "next_sequence": 5, "duplicates": 3}
        assert send(cluster, "s", "wait=visible", [{"n": 3}]) == {"records": 1, "duplicates": 0}


@pytest.mark.parametrize("wait", ["visible", "counted"])
def test_overlapping_requests_that_share_entries_each_get_their_own_count(cluster, wait):
    streams, draw = [f"{wait}_{n}" for n in range(3)], random.Random(wait)
    for stream in streams:
        cluster.sql(f"CREATE TABLE {stream} (request INT)")
    requests = [(n, draw.choice(streams), draw.choice("pq"), n + draw.randrange(40), draw.randint(1, 12)) for n in range(600)]

    def entered(request):
        number, stream, producer, sequence, count = request
        query = f"producer={producer}&sequence={sequence}&wait={wait}"
        return count - send(cluster, stream, query, [{"request": number}] * count, number % 2)["duplicates"]

    with ThreadPoolExecutor(48) as pool:
        told = list(pool.map(entered, requests))
    assert any(0 < count < request[-1] for count, request in zip(told, requests, strict=True))
    union = " UNION ALL ".join(f"SELECT request FROM {stream}" for stream in streams)
    expected = [(number, count) for number, count in enumerate(told) if count]
    cluster.await_rows(f"SELECT request, count(*) FROM ({union}) u GROUP BY 1 ORDER BY 1", expected)
