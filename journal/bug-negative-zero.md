# Tables and views stored the double -0 as 0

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

## Views

A view's own rows still had 0 for -0: what it listed or grouped by, its extremes and its sums. An outer join therefore got `atan2(f, -1) < 0` wrong. The mending replaced two parts of the fix above.

- **Extremes.** Checkpoints have since got an encoding of their own, so words were free to change. -0 now has the word just below 0, in tables too, and `saved.rs` converts. A maximum costs what it did.
- **Sums.** A sum is -0 only if all its terms are. `ExactSum` counts such terms, as it does infinities, so they can be subtracted again. A sum without any has the same form as before.
- **Keys** must keep one zero, since routing, lookups and every merge compare them by SQL's equality. A word for -0 in a bag's key would have given a cell two entries that a gateway takes for one. So the compiler keeps
  [the sign beside the key](../crates/language/expr/src/expr/zero_signs.rs). A bag has one more key for all the doubles of a source, as bits. One for each double would have halved the values that a view can list,
  and listing doubles as text would print and parse each. A group has one more minimum, and a packed row one more field. An expression of two relations carries the sign in the same way, and no longer a text.
  Filters and orders look through the sign, so reads keep their lookups.

A view that release 36e11a6 compiled keeps its keys until it is replaced, and no build can bring back a sign that its checkpoints do not have.

## The test

[`test_negative_zero.py`](../tests/tables/test_negative_zero.py).
