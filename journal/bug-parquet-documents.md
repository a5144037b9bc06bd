# Parquet values were garbled in JSONB columns

Found by an independent tester (a model).

**How it showed.** A VARIANT became its own layout and a path into it NULL, an interval lost its months, and an infinite date became the text of an error.

**Cause.** Every type went to Arrow's JSON writer.

**Fix.** These three are refused by name. JSON nested in a struct is still stored as a string.

**Test.** `test_unfaithful_values.py`, except for intervals. The tester's cases for all three pass now.

**Cost.** Times in documents are formatted twice.
