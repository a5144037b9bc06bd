# Stale files still moved their views

**Found** by two testers (models), after [the first guard](bug-apply-across-folders.md#a-stale-file-moved-its-view). Each time `apply` succeeded, and the view gave other rows.

| The file had missed | Why the guard let it pass |
|---|---|
| `RENAME COLUMN`, and had another edit too | It had to mean the stored view exactly, by the earlier names. |
| The same, for a column in `USING` | The old name was sought only in expressions. |
| The same, after which a `NATURAL JOIN` lost its column, or a subquery's name meant the outer query's | The old name had to belong to a new column of the same relation. |
| The renaming of a view that it reads, which could cost it trimmed rows | Only streams and tables were looked at. |
| A swap of two streams' names, or a rotation through them | The view had to give a stream up, and here it read both before and after. |

**The fix.** [The guard](../crates/language/sql/src/catalog/stale.rs) no longer searches for words. It binds the file twice, by the present names and as if a renaming had not happened.
It refuses if both work and give other rows, and both the stored view and the file reach that column by its old name. A file that has the new name cannot be bound the second way, so it is deployed, even if it uses the new column too.
For streams, having the new name shows nothing if that was another's before. The aliases then decide.
Views record no earlier names, so they go by the mark that a renaming leaves in their readers' texts. An edit that gives a renamed view's alias to a younger relation is therefore refused too.

| Option | Verdict |
|---|---|
| Refuse any file that has the old name | It refuses files that rightly use both columns, or another relation's. |
| Undo all renamings at once | A file that has followed one and missed another is then bound neither way. |
| Undo each alone, with those that made way for it | The first fix. A third tester (a model) changed the type of a join's key on both sides, so that no half-undone file could be bound. |
| **Each alone, then all whose names were taken, then all** | Chosen. |

**The cost.** After a swap, an edited file that is up to date looks just like a stale one, so one `CREATE OR REPLACE` must be run by hand. An edit is bound a few more times for each renamed column.

**What it cannot see.** A view's text records only a column's first name and its present one. A file that stopped at a name in between is deployed, if another column has taken that.

**The tests** are the last eight of [`stale_files.rs`](../crates/language/sql/tests/stale_files.rs). Those with stale files were seen to fail without the fix, except the last, whose cases failed in the tester's script.
