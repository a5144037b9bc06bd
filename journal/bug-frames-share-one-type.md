# A frame's values took the scale, the offset or the type of their neighbours

**Who found it.** A tester (a model).

**How it showed.** A column of `Decimal('1.5')` and `Decimal('1.250')` stored 1.500 in a `NUMERIC`. Times in documents took the first row's offset. `True` among floats was stored as 1. The same values in dictionaries were exact, or refused.

**The cause.** pyarrow gives a column one type. [The earlier fixes](bug-python-changes-values.md) checked its choice only within documents, and compared times as instants.

**The fix.** [A column](../python/skewproof/bodies.py) of `Decimal`s of several scales is sent as JSON, which a gateway now reads as numbers in Arrow as it did in Parquet. Times of several offsets are sent as texts. A column that mixes booleans with other values raises `TypeError`.

**What is left.** Numbers that are sent as JSON can fill a column of text, where an infinity keeps JSON's quotes. A gateway cannot tell that from a file's own column of JSON. Sending the whole document as a text would stop the paths that lead to columns of numbers, and sending doubles would turn 1 into 1.0.

**The test.** [`test_unfaithful_values.py`](../tests/clients/test_unfaithful_values.py). Its three tests of these were seen to fail without the fix.

**The cost.** A column of `Decimal`s is looked at value by value. One of several scales takes the gateway's slower decoder, and fills no `BIGINT` beyond what a double holds.
