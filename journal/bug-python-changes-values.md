# The Python client changed values

Found by an independent tester (a model).

**How it showed.** Documents in a frame gained other rows' keys, a Decimal in a document became a string, times after a date lost their hours, and a Period became a time in 1970.

**Cause.** The client trusted pyarrow's inference for columns of objects, and quoted every Decimal.

**Fix.** Documents are written as JSON one by one. Mixed dates and periods raise `TypeError`. A NaN for a TEXT column is still stored as `NaN`.

**Test.** `test_python_client.py`. Four of the tester's five cases pass now.

**Cost.** Records with a Decimal take a slower encoder.
