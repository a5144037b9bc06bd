# An integer in a frame's document became a double

**Who found it.** A tester (a model).

**How it showed.** A frame had `{"n": 1}` and `{"n": 2.5}` in one column. The first was stored as `{"n": 1.0}`, so `(doc ->> 'n')::int` failed.

**The cause.** pyarrow gives the field one type, and the client's check that nothing had changed took 1 and 1.0 for the same.

**The fix.** [The client](../python/skewproof/bodies.py) sends such a field as JSON inside its struct, and [a path](../crates/front/http/src/decode/apart/flatten.rs) reads that as a number.

Sending the whole column as JSON, as for dictionaries of several shapes, was one line. But no path leads into that, and a measure that is sometimes 0 is common.

**What is left.** `Decimal`s in one field still get one scale, so 1.5 beside 2.25 is stored as 1.50.

**The test.** `test_an_integer_beside_a_double_in_a_frame_stays_one_and_a_path_still_leads_to_it` in [`test_unfaithful_values.py`](../tests/clients/test_unfaithful_values.py).

**The cost.** Another pass in Python over a frame's nested columns.
