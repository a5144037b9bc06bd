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

## Views of the release

A stored view stands as it was compiled, so those of 36e11a6 went on dropping the signs of new rows. Nor could one be replaced once its input was trimmed: the new view needed a sign that the old one had not saved.

| option | why not, or why |
|---|---|
| Let an heir take a missing sign for 0, and have the upgrade replace such views | The old view would answer wrongly until its heir was built, and an heir of a new view would lose signs that the log still has. Inner views are also cut differently now, so some heirs would find no donor. |
| Compile every view again in the upgrade | Plans and saved pages name variables by number, and those would change. |
| **Add the signs to the compiled views** | Chosen. They go after the variables that plans name, and are the expressions that the compiler would keep, so inheritance needs no special case. |

[The upgrade](../crates/cluster/upgrade/src/zero_signs.rs) does that. Pages of format 25 have no header, so the reader knows that they lack the signs, and fills in zeros. A packed row cannot be extended,
since a plan may place it by its text. Its missing fields read as 0 instead. No build can bring back a sign that was never saved.

A join on doubles has one variable for both sides, so the compiled view does not say whose zero it shows. Only such a view is compiled again, to look that up.
At first a view that already had 64 variables got none for signs, and listed 0. That limit turned out to be only the compiler's, so the upgrade passes it.

## The tests

[`test_negative_zero.py`](../tests/tables/test_negative_zero.py), and [`test_released_doubles.py`](../tests/upgrades/test_released_doubles.py) on what the release itself stored.
