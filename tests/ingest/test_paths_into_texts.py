"""A field that a path cannot reach is not taken for NULL, although another column takes all that is around it."""

import json
import uuid

import pytest

from support.harness import CSV, NDJSON, Cluster

INNER = json.dumps({"host": "a"})
IN_CSV = INNER.replace('"', '""')


def create(cluster: Cluster, outer: str) -> str:
    name = f"s_{uuid.uuid4().hex}"
    cluster.sql(f"CREATE STREAM {name} (host TEXT, resource {outer}) WITH (fields = 'host = resource.host')")
    return name


@pytest.mark.parametrize(
    ("outer", "kind", "body"),
    [
        ("JSONB", NDJSON, json.dumps({"resource": INNER})),
        ("TEXT", NDJSON, json.dumps({"resource": INNER})),
        ("JSONB", NDJSON, json.dumps({"resource": [{"host": "a"}]})),
        ("TEXT", CSV, f'resource\n"{IN_CSV}"\n'),
        ("JSONB", CSV, f'resource\n"[{IN_CSV}]"\n'),
    ],
)
def test_a_record_whose_field_is_out_of_reach_is_refused(cluster: Cluster, outer: str, kind: str, body: str) -> None:
    status, answer = cluster.post(create(cluster, outer), "p", 0, body, kind)
    assert status == 400 and "add a field named resource.host" in str(answer)


def test_one_that_lacks_the_field_or_also_has_it_flat_is_saved(cluster: Cluster) -> None:
    name = create(cluster, "JSONB")
    records = [{"resource": "{not JSON"}, {"resource": [{"rack": 1}]}, {"resource": INNER, "resource.host": "a"}]
    cluster.produce(name, "p", 0, "\n".join(map(json.dumps, records)))
    cluster.await_rows(f"SELECT count(*), count(host) FROM {name}", [(3, 1)])
