# A literal of type CHAR is cut to one character

**How it showed.** `SELECT char 'abc'` gives `a`. PostgreSQL gives `abc`: only a cast or a column takes `CHAR` to mean `CHAR(1)`.

**The cause.** [A typed literal is bound as a cast](../crates/language/sql/src/bind/forms.rs).

**The fix.** Such a literal is refused by name.

**The test.** `test_a_char_literal_keeps_its_length` in [`test_misread_input.py`](../tests/ingest/test_misread_input.py).

**The cost.** That refusal. Write `'abc'::char(3)`.
