"""Answers that differ from PostgreSQL's for want of the types `name`, `regclass` and a CHAR of any length."""

import pytest

from stalls import known_issue

# What PostgreSQL 15 gives for each. See bug-char-in-list.md, bug-printed-corners.md and bug-time-parameters.md in journal/.
ANSWERS = {
    "SELECT 'ab'::char(4) IN (coalesce('ab '::name), 'y')": False,
    "SELECT (SELECT 'ab'::char(4) IN (s, 'y')) FROM (VALUES ('ab '), ('ab ')) v (s) LIMIT 1": True,
    "SELECT concat(to_regtype('bigint'))": "bigint",
    "SELECT to_regtype(x) FROM (VALUES ('bigint'), ('bool')) v (x) ORDER BY 1 LIMIT 1": "boolean",
    "WITH found AS (SELECT to_regtype('bigint') AS id) SELECT id = 20::oid FROM found": True,
}


@known_issue("a name is a text, a column of an enclosing query is no constant, and a regtype is a number or a text")
@pytest.mark.parametrize("query", ANSWERS)
def test_a_rare_type_or_item_gives_postgresqls_answer(cluster, query):
    assert cluster.sql(query) == [(ANSWERS[query],)]


@known_issue("a parameter that is inferred to be a CHAR keeps its trailing spaces beside a text")
def test_a_parameter_that_is_a_char_in_one_place_is_one_in_all(cluster):
    assert cluster.sql("SELECT 'ab'::char(4) = %(s)s, 'ab'::text = %(s)s", {"s": "ab "}) == [(True, True)]


@known_issue("the rest of a select list is passed over after an item that needs a parameter's value")
def test_a_repeated_parameter_takes_its_type_from_the_whole_select_list(cluster):
    rows = "(SELECT DATE '2027-01-04' AS day, TIMESTAMP '2027-01-04 22:00' AS at) v"
    query = f"SELECT date_trunc(%(unit)s, at) IS NULL, day >= %(t)s FROM {rows} WHERE at >= %(t)s"
    assert cluster.sql(query, {"unit": "day", "t": "2027-01-04 12:00"}) == [(False, True)]
