# A literal of type CHAR is cut to one character

**How it showed.** `SELECT char 'abc'` gives `a`. PostgreSQL gives `abc`: only a cast or a column takes `CHAR` to mean `CHAR(1)`.

**The cause.** [A typed literal is bound as a cast](../crates/language/query/src/bind/forms.rs).

**The fix.** None has been tried. The literal should have its text's length, or be refused.

**The test.** `test_a_char_literal_keeps_its_length` in [`test_known_issues_ingest.py`](../tests/test_known_issues_ingest.py), expected to fail.
