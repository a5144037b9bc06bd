# The Python client changed values

Found by an independent tester (a model).

**How it showed.** Documents in a frame gained other rows' keys, a Decimal in a document became a string, times after a date lost their hours, and a Period became a time in 1970.

**Cause.** The client trusted pyarrow's inference for columns of objects, and quoted every Decimal.

**Fix.** Documents are written as JSON one by one. Mixed dates and periods raise `TypeError`. pandas' NaN for a missing text was stored as the word, since JSON needs it quoted. A batch with such a float is now first tried with a number in its place, which a column of text refuses.

The first fix wrote every nested column as JSON, into which no path leads, and turned its missing values into strings. A second tester (a model) found that. A column now stays nested if pyarrow holds it faithfully. A path into dictionaries of several shapes is still refused, which 22415ca5 did not do.

**Test.** `test_python_client.py`, `test_unfaithful_values.py` and `test_drawn_values.py`. The tester's five cases pass now.

**Cost.** Records with a Decimal take a slower encoder. A batch of dictionaries that has NaN or an infinity is sent twice.
