"""Answers that differ from PostgreSQL's for want of the types `name`, `regclass` and a CHAR of any length."""

import pytest

from stalls import known_issue

# What PostgreSQL 15 gives for each. See bug-char-in-list.md, bug-printed-corners.md and bug-time-parameters.md in journal/.
ANSWERS = {
    "SELECT 'ab'::char(4) IN ('ab '::name, 'y')": False,
    "SELECT (SELECT 'ab'::char(4) IN (s, 'y')) FROM (VALUES ('ab '), ('ab ')) v (s) LIMIT 1": True,
    "SELECT concat(to_regtype('bigint'))": "bigint",
}


@known_issue("a name is a text, a column of an enclosing query is no constant, and a regtype is a number")
@pytest.mark.parametrize("query", ANSWERS)
def test_a_rare_type_or_item_gives_postgresqls_answer(cluster, query):
    assert cluster.sql(query) == [(ANSWERS[query],)]


@known_issue("a parameter that is inferred to be a CHAR keeps its trailing spaces beside a text")
def test_a_parameter_that_is_a_char_in_one_place_is_one_in_all(cluster):
    assert cluster.sql("SELECT 'ab'::char(4) = %(s)s, 'ab'::text = %(s)s", {"s": "ab "}) == [(True, True)]
