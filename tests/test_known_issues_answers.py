"""Answers that are still not what they should be. Each test is expected to fail."""

import pytest

# What PostgreSQL 15 prints for each.
CORNERS = {
    "format_type(17, NULL)": "bytea",
    "format_type(26, 1)": "oid(1)",
    "to_regtype('bigint')": "bigint",
    "to_regclass('corners')": "corners",
    "to_regclass('987654321')": None,
    "repeat('n', 70)::name": "n" * 63,
    "INTERVAL '2.9999999999999999999 days'": "2 days 24:00:00",
}


@pytest.mark.xfail(reason="some catalog functions, long names and nearly whole days print otherwise than in PostgreSQL", strict=False)
def test_catalog_functions_names_and_intervals_print_as_in_postgresql(cluster):
    cluster.sql("CREATE TABLE corners (id INT PRIMARY KEY)")
    assert {item: cluster.sql(f"SELECT ({item})::text")[0][0] for item in CORNERS} == CORNERS


@pytest.mark.xfail(reason="an untyped parameter takes its type from WHERE, and in PostgreSQL from the select list", strict=False)
def test_a_repeated_parameter_takes_its_type_from_the_select_list(cluster):
    query = "SELECT day >= %(t)s FROM (SELECT DATE '2027-01-04' AS day, TIMESTAMP '2027-01-04 22:00' AS at) v WHERE at >= %(t)s"
    assert cluster.sql(query, {"t": "2027-01-04 12:00"}) == [(True,)]
