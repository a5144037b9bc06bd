"""Input that is misread. See journal/bug-rare-input.md."""

import test_misread_input as misread
from stalls import known_issue


@known_issue("without a schema, digits in base 64 are taken for a decimal number")
def test_a_decimal_in_base_64_is_not_read_as_its_characters(cluster, kafka, monkeypatch):
    monkeypatch.setitem(misread.CAPTURED, "digits", ("NUMERIC", "", [misread.put("1234")], [("-26588.24",)]))
    misread.test_a_table_equals_its_source_or_rejects_the_event(cluster, kafka, "digits")
