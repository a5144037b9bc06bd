# A table stored the double -0 as 0

## How it showed

A tester of the engine put `'-0'` into a table. It came back as `0`, and `WHERE atan2(f, -1) < 0` missed the row, in a read and in a view. Only an expression that tells the two zeros apart was affected.

## The cause

A table is a view that keeps the latest value of each column. A cell holds each value as [one word](../crates/engine/join/src/word.rs), and `of_double` gives both zeros the same one, so that keys compare as integers.

## The fix

In a table's columns other than its key, -0 has a word of its own. The words from minus infinity to NaN have no gap at zero, so it lies above NaN's. Making room beside 0 would have changed the word of every negative number,
and so every checkpoint. As it is, old checkpoints open unchanged.

A first attempt compared that word directly, so that at equal versions -0 beat 5. Records are now compared with -0 taken as 0. Only if they are then equal does the sign decide, so that the order of arrival never does.
A view of the table also had to notice an update from 0 to -0, which is a change to an equal value.

Two other ways were studied, and not built. Boxing -0, as texts are, would slow every maximum of doubles, which are assumed never to be boxed.
Keeping the sign in one more aggregate changes the width of a table's rows, so it could serve new tables only.

A key is grouped by, so both zeros must have one word there. A new table therefore keeps a floating-point key a second time, as one more column of its latest record, and shows that.
This costs a word for each row. By itself it would have made each lookup of such a key a scan, so a filter on that column is mapped back to the group's key.

An expression of two relations is computed from variables, which have one zero too: `count(*) ... WHERE atan2(a.f, b.g) < 0` was 0 where PostgreSQL has 1.
A double is now carried as its text wherever it feeds `atan2` or becomes a text, which are the only ways to tell the zeros apart. Other expressions compile as before.

## What remains

A view's own rows have 0 for -0: what it lists or groups by, its extremes and its sums. The two are equal, so this changes a result only if the value is then printed or given to `atan2`,
as by a read, another view, or an outer join's select list. One more key for the sign of each listed double would cure the first of those, but would halve the 64 doubles that a view can list, and slow every such view.

## The test

[`test_negative_zero.py`](../tests/tables/test_negative_zero.py).
