# CSV with a space after each separator was misread

Found by an independent tester (a model).

**How it showed.** `load` cut such a file inside a quoted text, and a row of only separators became NULLs.

**Cause.** Neither the loader's scanner nor the check for empty rows knew about the space.

**Fix.** Both take it for a part of the separator if the header has it.

**Test.** `test_unfaithful_values.py` covers the empty row, and the loader's `text.rs` the cut. Both of the tester's cases pass now.

**Cost.** None is known.
