"""A dot in a column's name is a path only where no field has the whole name."""

from support.harness import Cluster, ndjson


def test_a_flat_field_wins_over_a_nested_one(cluster: Cluster) -> None:
    cluster.sql('CREATE STREAM s (id INT, tags JSONB, "tags.port" TEXT, "service.version" TEXT)')
    cluster.sql('CREATE MATERIALIZED VIEW v AS SELECT id, "tags.port", "service.version" FROM s')
    records = [
        {"id": 1, "tags": {"port": 80}, "tags.port": "80"},
        {"id": 2, "service.version": "flat", "service": {"version": "nested"}},
        {"id": 3, "service": {"version": "nested"}},
    ]
    cluster.produce("s", "p", 0, ndjson(records))
    cluster.produce("s", "p", "3&unknown=ignore", ndjson([{"id": 4, "service": "web", "service.version": "1.2"}]))
    assert cluster.post("s", "p", "4&unknown=ignore", ndjson([{"id": 5, "service": '{"version": "hidden"}'}]))[0] == 400
    cluster.await_rows("SELECT * FROM v ORDER BY 1", [(1, "80", None), (2, None, "flat"), (3, None, "nested"), (4, None, "1.2")])
