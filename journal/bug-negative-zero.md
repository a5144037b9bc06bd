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

A key is grouped by, so -0 in a key is still given as 0, as in any view.

## The test

[`test_negative_zero.py`](../tests/tables/test_negative_zero.py).
