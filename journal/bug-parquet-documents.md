# Parquet values were garbled in JSONB columns

Found by an independent tester (a model).

**How it showed.** A VARIANT became its own layout and a path into it NULL, an interval lost its months, and an infinite date became the text of an error.

**Cause.** Every type went to Arrow's JSON writer.

**Fix.** These three are refused by name. JSON inside a struct, a list or a map, which became a string, is now a part of the document.

**Test.** `test_unfaithful_values.py`. The tester's six cases pass now.

**Cost.** Times in documents are formatted twice.
