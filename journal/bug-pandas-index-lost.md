# A file from pandas lost its index column

**Who found it.** A tester (a model).

**How it showed.** After `read_csv(index_col='id')` and `to_parquet`, both `skewproof load` and HTTP saved the rows with NULL ids, and said nothing. With a gap in the ids, they arrived.

**The cause.** pandas keeps an index of evenly spaced integers only as a range in the schema's metadata, in Arrow too. No reader looked there.

**The fix.** [A range that has a name](../crates/front/columnar/src/pandas.rs) becomes a column, as any other named index is. A slice of such a table keeps the range of the whole, so a range that does not fit the rows is refused, and the message says to call `reset_index()`.

**The test.** [`test_saved_frames.py`](../tests/ingest/test_saved_frames.py), which fails on 7deaab8c.

**The cost.** Such an Arrow body is decoded in a child process. If its relation has no such column it is now refused, unless unknown fields are ignored.
