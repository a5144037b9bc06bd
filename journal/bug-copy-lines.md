# COPY can skip a whole file, and does not escape arrays

**How it showed.** `COPY t FROM STDIN CSV HEADER` of a file whose lines end in a carriage return alone answered `COPY 0`, and saved nothing. Without a header, a table of one
text column got the whole file as one row. PostgreSQL loads such a file.

In the other direction, `COPY (SELECT ARRAY[1, 2]) TO STDOUT CSV` wrote `{1,2}`, which is two fields. A tab, a line feed or a backslash in an array of texts is not escaped either,
so it spoils a line of the text format, which subscriptions use too.

**The cause.** [`RowReader::next_line`](../crates/front/postgres/src/wire/copy_rows.rs) ends a line only at a line feed, so the whole file is its header.
[`write_line`](../crates/front/postgres/src/wire/copy.rs) assumes that only a text can hold a delimiter or a quote.

**What was tried.** No fix.

**The tests.** `test_a_copy_whose_lines_end_in_carriage_returns_saves_them_or_fails` and `test_an_array_is_one_field_of_a_copy` in [`tests/test_known_issues_rechecked.py`](../tests/test_known_issues_rechecked.py), which are expected to fail.
