# A parameter of a type that is missing is read as another

**How it showed.** With the `TIME`s 9:00 and 10:00, `SELECT $1 < $2` is false. The length of a `BYTEA` is that of its hexadecimal text, the bits 0101 are the integer 101,
and an array of `REAL`s is read as doubles. Binary parameters of these types are refused.

**The cause.** [A type that is not known](../crates/front/postgres/src/wire/values.rs) counts as none, so its text takes the type that its place needs.

**The fix.** Such a parameter is refused by name, unless it is NULL, or of a type that reads as a quoted constant does.

**The test.** `test_a_parameter_keeps_its_declared_type` in [`test_windows_kept_reads_and_modes.py`](../tests/sql/test_windows_kept_reads_and_modes.py).

**The cost.** A client that declared one of those types, and happened to get the right answer, must now send text.
