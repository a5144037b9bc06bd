# Approximate percentiles as tallies

## The problem

`approx_percentile` rounded its values to seven bits, and then made each a key of the join, as an exact percentile does. Three million records in 12,600 groups took 109 to 186 MB.

## The options

| Option | Verdict |
|---|---|
| A t-digest or a KLL sketch | Smaller still, but its answer depends on the order of arrival, and a row cannot be taken out of it. |
| A new kind of measure in the join's rows | Ranges, signed rows, undo records, checkpoints, segments and the wire would each need a case for it. |
| Pack the counts into the digits of one exact sum | It needs no change to the engine, but a large count carries into its neighbour. |
| A new form of exact sum | Chosen. Only this was built. |

The engine asks four things of a sum: to add, to subtract, to multiply by a count, and to serialize. [A tally](../crates/language/aggregate/src/tally.rs) of values does all four exactly, so only the two places that make a record's term know of it.
A rounded value has 18 bits and shares a word with a count of 46. Anything that does not fit goes to a map of big integers, so no count saturates.
The tally is finished as a text, as a variance's sums are, so several percentiles of one column share it. The answers are those of the old form, bit for bit.

The benchmark's reference is given the old form, so it still sorts the values.

## Measurements

Three million uniform values in 12,600 groups, in one run each, in builds with assertions on a busy host.

| | State | CPU-seconds of a full read | Of upkeep and that read together |
|---|---|---|---|
| Values as keys | 109 MB | 2.6 | 5.4 |
| A tally | 18 MB | 0.24 | 5.9 |

Upkeep is no cheaper. A quarter of it is cache misses in the binary search of each group's tally.

## What it costs

- A table's tallies are measured from a sample of its rows, so a view's size is an estimate if a few groups are far wider than the rest.
- Views that an earlier release compiled [keep the old form](../crates/language/sql/src/compile/tallies.rs), and so do their replacements. At first a replacement got a tally, and so could inherit nothing.
  Two independent testers (models) found that such a view over trimmed input could no longer be edited, and was listed as outdated.
  A [refinement](../crates/language/sql/src/refinements.rs) would have been shorter, but those are given up only under `on_error = 'fail'`, and the view would still have been listed.
- Stored sums have two more variants, and stored views one more function and one more operator. What earlier releases stored reads unchanged.
