"""Rare forms of input that are misread. See journal/bug-rare-input.md."""

import contextlib

import test_misread_input as misread
from stalls import known_issue


@known_issue("without a schema, digits in base 64 are taken for a decimal number")
def test_a_decimal_in_base_64_is_not_read_as_its_characters(cluster, kafka, monkeypatch):
    monkeypatch.setitem(misread.CAPTURED, "digits", ("NUMERIC", "", [misread.put("1234")], [("-26588.24",)]))
    misread.test_a_table_equals_its_source_or_rejects_the_event(cluster, kafka, "digits")


@known_issue("a repeated option of COPY resets the others")
def test_a_header_is_not_loaded_as_a_row(cluster):
    table = misread.new_table(cluster, "(s TEXT)")
    with contextlib.suppress(*misread.REFUSALS), cluster.connect() as connection:
        with connection.cursor().copy(f"COPY {table} FROM STDIN CSV HEADER CSV") as copy:
            copy.write(b"s\na\n")
        assert cluster.sql(f"SELECT * FROM {table}") == [("a",)]


@known_issue("a double that is too small is rounded to 0")
def test_a_double_that_is_too_small_is_refused(cluster):
    table = misread.new_table(cluster, "(x DOUBLE PRECISION)")
    assert cluster.post(table, "p", 0, b'{"x": 1e-400}\n')[0] == 400
