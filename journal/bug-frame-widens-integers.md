# An integer in a frame's document became a double

**Who found it.** A tester (a model).

**How it showed.** A frame had `{"n": 1}` and `{"n": 2.5}` in one column. The first was stored as `{"n": 1.0}`, so `(doc ->> 'n')::int` failed.

**The cause.** pyarrow gives the field one type, and the client's check that nothing had changed took 1 and 1.0 for the same.

**The fix.** [The client](../python/skewproof/bodies.py) sends such a field as JSON inside its struct, and [a path](../crates/front/http/src/decode/apart/flatten.rs) reads that as a number.

Sending the whole column as JSON, as for dictionaries of several shapes, was one line. But no path leads into that, and a measure that is sometimes 0 is common.

`Decimal`s of several scales in one field are sent likewise, since 1.5 beside 2.25 was stored as 1.50. A path gives a decimal column their digits, and not a double. The test after the one below was seen to fail without that.

**The test.** `test_an_integer_beside_a_double_in_a_frame_stays_one_and_a_path_still_leads_to_it` in [`test_unfaithful_values.py`](../tests/clients/test_unfaithful_values.py).

**The cost.** Another pass in Python over a frame's nested columns.
