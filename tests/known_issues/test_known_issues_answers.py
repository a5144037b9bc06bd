"""What the fixes of rare answers left. See journal/bug-mixed-types.md."""

from support.stalls import known_issue


@known_issue("there is no CHAR without a length")
def test_a_case_that_an_earlier_build_let_a_plain_view_have_is_read(cluster):
    assert cluster.sql("SELECT CASE WHEN false THEN 'z'::text ELSE 'a b'::char(4) END") == [("a b ",)]
