# Stored views kept fixed mistakes, or could no longer be replaced

**How it showed.** The journal admitted that an upgraded view keeps the wrong answers of the release that compiled it, and nothing said which views those are.
An independent tester (a model) then found that fixes to the compiler kept four shapes of view from inheriting their own rows after an upgrade from 22415ca5.

**The cause.** Views are stored compiled, and inheritance compares compiled expressions.

**The fix.** `skewproof.outdated_views` and `skewproof upgrade` [compile each view again](../crates/language/sql/src/catalog/outdated.rs), and name those that differ.
A replacement that cannot inherit, and whose input is trimmed, is tried once more [without the changes that alter no row](../crates/language/sql/src/refinements.rs).

**The test.** [`test_released_plans.py`](../tests/upgrades/test_released_plans.py), on a cluster that 22415ca5 stored.

**The cost.** A replacement that is about to be refused is compiled twice. Some stored views still need the log for any replacement: those with two bounded ranks, with `= ANY` of a `REAL`,
or with items that were sorted, and under `on_error = 'skip'` those whose window can fail.

## Replacing them without an operator

A list is only a warning. Each view now records the [edition](../crates/language/query/src/view.rs) of its compiler, and [gateways replace](../crates/cluster/gateway/src/renewing.rs) those of an earlier edition whose plans differ.
It is the statement that an operator would send, so sinks, subscribers and readers follow as in any replacement. Views are taken one at a time, so an upgrade never doubles all state at once.
A view that keeps its old plan, because that gives the same rows, now has the present edition and leaves the list. Before, the list could not tell it from a wrong one.

| Option | Verdict |
|---|---|
| Replace them in `skewproof upgrade` | No workers run then, and an upgrade from format 26 has no such step. |
| Refuse reads of an outdated view | Most of them are right, and dashboards would go dark at each upgrade. |
| **Gateways replace them as they start** | Chosen. A refusal costs nothing, so each gateway may try once. |

## Why no fix is possible for the rest

A wrong plan has dropped or merged records that the right one needs. Once the log has trimmed them, no copy is left from which to compute the right rows.
Starting again from the retained records would replace a possibly wrong answer with a surely incomplete one, so only the view's owner may choose that. The view stays in the list.

A warning left it answering, so a view that still has its earlier plan after the attempt, and whose input is trimmed, is now [stopped](../crates/cluster/control/src/distrust.rs) until its owner resumes it.
Another plan does not prove other rows, but every change that alters none has been tried without by then. A view whose text was merely refused, or that could be built later, went on at first, and [is now stopped too](bug-unrenewed-views-go-on.md).
The first attempt stopped any such view of trimmed input. That would have included one that can inherit its rows, if its renewal had only lacked memory. [The test](../tests/upgrades/test_released_plans.py) was seen to fail without the stop.

The list lacks those that 22415ca5 compiled rightly and gave [rows that were not theirs](bug-replacements-lose-history.md).

## A stored text changed its meaning

An independent tester (a model) found that a plain view's `ASOF JOIN` became an ordinary join after an upgrade, if 22415ca5 had renamed its table. That release printed `GLOBAL`, the parser's stand-in for `ASOF`, into the stored text, and later ones take the word for an alias.

Such a text is now [respelled as it is read](../crates/language/query/src/stored_text.rs), if its entry has format 26. fed8c1fc wrote that format too, and nothing records which of the two wrote an entry.
So the text must also look printed: one line, the word in capitals and never used as a name, and an inequality. Giving `GLOBAL` its old meaning in the parser was rejected, since it would change what new statements mean.
