"""Messages that a table could read without an error, but not as their source meant them."""

from support.followed_topics import Changes


def test_a_decimal_in_base_64_is_not_presumed_to_have_its_columns_scale(cluster, kafka):
    topic = Changes(kafka)
    # The source's NUMERIC(10, 2) holds 12.50.
    topic.send([({"id": 1}, {"op": "c", "after": {"id": 1, "price": "BOI="}})])
    table = topic.table(cluster, "id INT PRIMARY KEY, price DECIMAL(20, 4)")
    topic.await_copied(cluster, table)
    assert cluster.sql(f"SELECT * FROM {table}") == []
    cluster.await_rows(f"SELECT count(*) FROM {table}_rejected WHERE error LIKE '%scale, say decimals = %'", [(1,)])


def test_the_times_that_debezium_adds_have_the_unit_in_their_names(cluster, kafka):
    topic, millis = Changes(kafka), 1714557600123
    topic.send([({"id": 1}, {"op": "c", "after": {"id": 1, "at": millis * 1000}, "source": {"ts_ms": millis}})])
    topic.send([({"id": 2}, {"id": 2, "at": millis * 1000, "__source_ts_ms": millis, "__op": "c"})])
    table = topic.table(cluster, "id INT PRIMARY KEY, at TIMESTAMP, __source_ts_ms TIMESTAMP", "epoch = 'us'")
    topic.await_copied(cluster, table)
    assert cluster.sql(f"SELECT at::text, __source_ts_ms::text FROM {table}") == [("2024-05-01 10:00:00.123",) * 2] * 2


def test_an_audit_logs_row_is_no_event_although_the_table_leaves_a_field_out(cluster, kafka):
    topic = Changes(kafka)
    topic.send([(None, {"id": 1, "op": "c", "before": None, "after": {"id": 77}, "author": "ann"})])
    topic.send([(2, {"id": 2, "op": "d", "before": {"price": 1}, "after": None, "author": "ann"})])
    table = topic.table(cluster, "id INT PRIMARY KEY, op TEXT, before JSONB, after JSONB")
    topic.await_copied(cluster, table)
    assert cluster.sql(f"SELECT id FROM {table}") == []
    cluster.await_rows(f"SELECT count(*) FROM {table}_rejected WHERE error LIKE '%say format = %'", [(2,)])
    cluster.sql(f"ALTER TABLE {table} SET (format = 'plain')")
    cluster.await_rows(f"SELECT id, op FROM {table} ORDER BY id", [(1, "c"), (2, "d")])
