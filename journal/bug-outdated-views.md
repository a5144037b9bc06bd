# Stored views kept fixed mistakes, or could no longer be replaced

**How it showed.** The journal admitted that an upgraded view keeps the wrong answers of the release that compiled it, and nothing said which views those are.
An independent tester (a model) then found that fixes to the compiler kept four shapes of view from inheriting their own rows after an upgrade from 22415ca5.

**The cause.** Views are stored compiled, and inheritance compares compiled expressions.

**The fix.** `skewproof.outdated_views` and `skewproof upgrade` [compile each view again](../crates/language/sql/src/catalog/outdated.rs), and name those that differ.
A replacement that cannot inherit, and whose input is trimmed, is tried once more [without the changes that alter no row](../crates/language/sql/src/refinements.rs).

**The test.** [`test_released_plans.py`](../tests/upgrades/test_released_plans.py), on a cluster that 22415ca5 stored.

**The cost.** A replacement that is about to be refused is compiled twice. Some stored views still need the log for any replacement: those with two bounded ranks, with `= ANY` of a `REAL`,
or with items that were sorted, and under `on_error = 'skip'` those whose window can fail.

**What remains.** The operator must replace the views that are named: nothing does so by itself. The list also has views whose rows are right.
It lacks those that 22415ca5 compiled rightly and gave [rows that were not theirs](bug-replacements-lose-history.md).

## A stored text changed its meaning

An independent tester (a model) found that a plain view's `ASOF JOIN` became an ordinary join after an upgrade, if 22415ca5 had renamed its table. That release printed `GLOBAL`, the parser's stand-in for `ASOF`, into the stored text, and later ones take the word for an alias.

Such a text is now [respelled as it is read](../crates/language/query/src/stored_text.rs), if its entry has format 26. fed8c1fc wrote that format too, and nothing records which of the two wrote an entry.
So the text must also look printed: one line, the word in capitals and never used as a name, and an inequality. Giving `GLOBAL` its old meaning in the parser was rejected, since it would change what new statements mean.
