# Features that meet in the simulator

Most bugs that testers found lay where two features met. The simulator's scenarios each had a few features, chosen by their authors, so those pairs never met there.
In [`mixed`](../crates/testing/simulator/src/mixed.rs), each seed draws each of 17 features by itself, and the operators of all that it drew work at once.

A pair counts as having met only if both took effect, as when rows really froze. Counting what was drawn would hide that two features exclude each other.

## What the first runs showed

Of the first 160 seeds, 25 failed. None was a wrong answer, and all were taken for the harness's faults:

| Finding | Change |
|---|---|
| The operator asked for second copies of tables. | It leaves tables out. |
| Without faults, reads that included the view that had been suspended or resumed were refused for their version. | `40001` is allowed for such a read, as it always was in `isolation`. |
| The sink of a suspended view had a gap, which the manual allows for a view that cannot be read. | That view gets no sink. So the pair meets only on different views. |

Seeds 0 to 199 then passed, in 140 s on ten threads of a busy host. Of the 136 pairs, 135 met. Sharing never met second copies, probably because the operator gives every view two, and it is then not shared.

## What is missing

It has no SQL writes or transactions, no changes to columns in use, no replacements that change rows, no topics and no restores. The oracle would need a model of each.
It has not been tried on the bugs that testers found.

## Later

On 4063d60d, seeds 0 to 159 pass with only the three changes above. Each of those follows the manual: a table has one copy, a transaction that waits for a skipped version gets `40001`, and a sink of an unreadable view announces a gap. The suite runs seeds 0 to 15, and 167.
