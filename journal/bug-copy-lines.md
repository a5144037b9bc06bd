# COPY lost a file's rows, and wrote arrays unescaped

**How it showed.** `COPY ... FROM STDIN CSV HEADER` of a file whose lines end in a bare carriage return answered `COPY 0`. And `COPY ... TO STDOUT`, a subscription included, wrote an array's commas, tabs and
newlines as they were, so that a reader split its line in the wrong places.

**The cause.** Only a newline ended a line, so the whole file was its header. Only a text was thought to need escaping.

**The fix.** A bare carriage return [is refused](../crates/front/postgres/src/wire/copy_rows.rs), unless it is quoted or escaped. Arrays are escaped, and a value that is spelled like the chosen `NULL` is quoted.

**The tests.** The last two in [`test_rewritten_queries.py`](../tests/sql/test_rewritten_queries.py).

**The cost.** Such a file must be converted first.
