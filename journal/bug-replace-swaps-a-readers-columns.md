# Replacing a view can swap the columns of its reader

**How it showed.** A view was defined as `renamed (key, total) AS SELECT * FROM counted`. Then `counted` was replaced by a query with the same two columns in the other order.
From then on, `key` held the totals and `total` the keys.

**The cause.** The readers of a replaced view are compiled again from their text, so `*` is expanded again. PostgreSQL expands it once, when the view is created.

**The fix.** A replacement that changes the names or the order of the columns is refused with 2BP01, if a reader has `*`, `NATURAL JOIN` or a list of new names for a relation's columns.
A second look found the same swap in plain views, whose own column names hid it from their check, and a relative: a new column could take the place of
an enclosing query's column with the same name. Both are now refused, for materialized and plain views alike. A plain view that is created while a replacement
is being built, and that would be changed by it, cancels the replacement.

**The test.** [test_replaced_columns.py](../tests/views/test_replaced_columns.py).

**The cost.** Some harmless replacements are refused too, such as one whose reader has `*` only inside `EXISTS`, or has a name of its own that equals a new column's.
