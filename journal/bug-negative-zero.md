# A table stores the double -0 as 0

This bug is open. Its test is in [`test_known_issues_small.py`](../tests/known_issues/test_known_issues_small.py).

## How it showed

A tester of the engine put `'-0'` into a table. It came back as `0`, and `WHERE atan2(f, -1) < 0` missed the row, in a read and in a view. Only an expression that tells the two zeros apart is affected.

## The cause

A table is a view that keeps the latest value of each column. A cell holds each value as [one word](../crates/engine/join/src/word.rs), and `of_double` gives both zeros the same one, so that keys compare as integers.

## What was tried

We built a fix that gave -0 a word of its own, in a table's `DOUBLE PRECISION` columns other than its key and version. Reads then gave `-0` and found the missing row, and the two zeros still made one group.
It was taken out, for two reasons.

- **It changes a stored format.** The words from minus infinity to NaN are in the order of their doubles, with no gap at zero, so the new word had to lie above NaN's.
  [The decoder](../crates/engine/join/src/decode.rs) of cells refuses such a word, so earlier builds could not load the checkpoint. Making room beside 0 would change the word of every negative number.
- **It gave a new wrong answer.** At equal versions the greater record wins, and words are compared directly. So -0 beat 5. A comparison that knows of the word could mend this, but not the format.

Two other ways were studied, and not built. Boxing -0, as texts are, does not last, because the decoder turns a stored value back into a word, and doubles are assumed never to be boxed.
Keeping the sign in one more aggregate changes the width of a table's rows, so existing checkpoints would not load. It could serve new tables only, and a definition must always compile to the same view.

So we know of no fix that leaves the stored formats as they are. Keep such a value as `TEXT` if its sign matters.
