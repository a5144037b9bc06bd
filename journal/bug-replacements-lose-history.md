# Replacements emptied views, or inherited rows that were not theirs

**How it showed.** Independent testers (models) found these, all in plain use:

- `ADD COLUMN`, or a replacement that only renamed an output, emptied a view with `history = 'retained'`. With the default history it was refused.
- Shortening one of two ranges dropped records that were inside both.
- A view over `UNION ALL` inherited rows that its new filter excludes, or lacked records that no longer fail.
- A top-N that had started late became "complete" without its records.
- After a retention was lifted, a view started again without its subquery.
- A further condition on a key was refused if the view had any arithmetic.

**The causes.** A view that could not inherit started again without a word, and many could not inherit even from themselves: a range's variable was taken for
a key with the same expression, and a union was compared as one flat list of filters and columns, read or not. A row with several ranges is saved with one
expiry, and the times that are made up from it were trusted. Inner views inherited whatever `history` was asked for.

**The fix.** [`inherit.rs`](../crates/language/query/src/inherit.rs) compares what each column means, matches ranges in order, and grades the fit.
A view that does not inherit is logged with the deployments that it succeeds, and [may lack only what they lacked](../crates/cluster/control/src/inheritance.rs).
So the routers refuse its build, as they do for a complete view. Only a change of `history` starts a view again, with every inner view on the same streams.

**What failed.** A first draft refused such statements at the gateway, from retentions and ages. That misses records that are dated ahead, and a trimming between the statement and the build.
The first fix guarded only the streams that the old statement read itself. Another tester (a model) emptied a view by writing out its source, and by adding a subquery over another trimmed stream.

**The tests.** [`test_random_replacements.py`](../tests/views/test_random_replacements.py) and [`test_starting_late_together.py`](../tests/views/test_starting_late_together.py).
The latter had a case that demanded the silent restart. It now demands the refusal and the old rows.

**The cost.** Starting a `'retained'` view again takes `DROP ... FORCE`. Shortening one of several ranges needs the log. Once input is trimmed, a further condition keeps the old count
of failed records. Rows that 22415ca5 inherited wrongly stay wrong, and if it took a union's filter for a column, the heir must have had a checkpoint of its own before the upgrade.

## What remains

Testers (models) found these refusals, which lose nothing. No fix has been tried. [`test_known_issues_replacing.py`](../tests/known_issues/test_known_issues_replacing.py) shows them.

- Some narrower views do not inherit. A ranked view must keep its limit and an alias its number of ranges. No condition may be added on a double, with `NOT IN`, or beside one that can fail.
- After `DROP COLUMN` of its stream, a copy of a shared view is [taken for another template](bug-definitions-and-their-neighbours.md).
