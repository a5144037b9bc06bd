# `apply` emptied a view after a renaming, and passed over an edit

**Found** by a tester (a model), with a stream and its views in different folders.

## A stale file moved its view

After `RENAME TO`, one run created a stream of the old name, and the next moved the view to it. The view's trimmed input was lost for good.
The guard had guessed a renaming from the shape of one script: a stream that no file defines, and one that the script creates.

A stream or a table now [records its earlier names](../crates/language/query/src/altered.rs). `apply` refuses a file that gives it up for whatever has one of them.
For a renaming under 0.2.0, the rewritten text stands in for that record: `public."new" AS alias`, where the file has another relation under that alias. [A test](../crates/language/sql/tests/stale_files.rs) was seen to fail without that.
At first a `WITH` query of the old name, as in dbt's style, passed for the new stream and hid the renaming. Another tester (a model) found that, and the second test there was seen to fail on it.
A file that had missed a column's renaming moved its view to the empty column that took the name, as that tester also found. It is now refused if it means the stored view by the earlier names, and not by the present ones.
The third test there was seen to fail without that guard. [Other stale files](bug-stale-files-with-edits.md) still got past it.

| Option | Verdict |
|---|---|
| Refuse every edit that gives up a trimmed stream | It needs nothing stored. But it refuses real edits, and lets a stale file empty a view whose input is still there. |
| Go only by the rewritten text | Edited dumps have that form too, and a replacement by hand removes it. |
| **Record the names** | Chosen. The guess is deleted. |

## An edit that meant the same was not deployed

A reader's `*` kept its source from gaining a column. Its team listed the columns, and `apply` ran nothing. It deployed such a text only if the same run was stuck on the source.

Deploying every other spelling would undo [the comparison of meanings](meaning-of-definitions.md), since an `ALTER` respells stored texts. So a text that means the same is deployed if it [asks less of its sources](../crates/language/sql/src/catalog/unedited.rs):
it has fewer `*`, drops a column's name, or qualifies one. Its options change first, by an `ALTER` of their own, so that none makes the view start again. The second pass over stuck readers is deleted.

**The tests** are the last of [`test_unedited_files.py`](../tests/views/test_unedited_files.py), and were seen to fail without the fixes.

**The cost.** The stored format gains a list of names. After a rotation, moving a view to the new stream takes a statement by hand. Renaming a subquery's output is an edit again, as in 0.2.0.
