# Replacing a view can swap the columns of its reader

**How it showed.** A view was defined as `renamed (key, total) AS SELECT * FROM counted`. Then `counted` was replaced by a query with the same two columns in the other order.
From then on, `key` held the totals and `total` the keys.

**The cause.** The readers of a replaced view are compiled again from their text, so `*` is expanded again. PostgreSQL expands it once, when the view is created.

**The fix.** None yet. The replacement should be refused, as it is when it would change the columns of a plain view.

**The test.** `test_replacing_a_view_does_not_swap_the_columns_of_its_reader` in `tests/test_known_issues_checked.py`.
