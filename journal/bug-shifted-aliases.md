# A dropped column shifted a plain view's values

**Found by** an independent tester (a model).

**How it showed.** A view read `hosts AS h (host, load)`. After the table's second column was dropped, `load` showed the third.

**Cause.** The view's text is rewritten to list the columns that remain, and the aliases then fell on that shorter list.

**Fix.** The list keeps each column that an alias names by position, so the view counts as using it, and the drop fails with `2BP01`.

**Test.** `tests/tables/test_writes_beside_definitions.py`.

**Cost.** The drop is refused even if the view never reads that alias.
