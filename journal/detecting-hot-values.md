# Detecting hot values: a sample of whole rows

**Decision.** Routers keep a sample of whole rows, instead of a sketch for each variable. The sample costs 5.3 ns a row, against
80 for a sketch that sees every row. It found 110 of 118 hot values, including all 60 above twice the bar. What decided it is
that only whole rows show how a hot value can be spread.

**The problem.** Routers must find every value above a few hundredths of a worker's fair load, on
every variable, at almost no cost a row. The plan was a frequent-items sketch for each variable.

## The detectors

8M synthetic rows with three variables, in 64 reports. The bar was 0.056% of rows, which 118 jobs
passed. Times are the best of 64 on a shared, overloaded 32-core Xeon, and include encoding the
report (except for SpaceSaving, whose size is 16 bytes a counter).
`examples/alternatives.rs` in commit 3248dc7.

| detector | ns a row | bytes a report | found of 118 | found of the 60 above twice the bar |
|---|---|---|---|---|
| `datasketches` frequent items, 4,096 slots | 79.9 | 81,888 | 118 | 60 |
| the same, 1,024 slots | 84.0 | 22,176 | 118 | 60 |
| the same, 4,096 slots, fed 1 row in 16 | 6.4 | 99,472 | 115 | 60 |
| SpaceSaving, 1,024 counters, a plain version of our own | 126.6 | 49,152 | 118 | 60 |
| **row sample** (its counts are those of 1 row in 128) | **5.3** | 42,391 | 110 | 60 |

None reported a value under half the bar. Without the encoding, sampling takes 1.3 to 2.2 ns a row
(`cargo run --release -p skewproof-hypercube --example planner`).

The sample is the least accurate, but misses only values close to the bar, where a miss costs
little. A sketch fed by a sample is about as fast and a little better. What decided it is that **a
sketch cannot say how to spread a value.** The hot job of `narrow` runs on 30 machines and that of
`roaming` has 27 tasks, yet both look the same in a sketch of jobs. With whole rows, the planner
counts how often two rows of a value collide on each other variable, and can route the sample
through any plan before proposing it. Since rows were needed anyway, sketches were left out.

## Reading a noisy sample

The planner holds four seconds of rows, some 30,000 to 65,000: a few hundred for each of 200 cells,
so some cell always looks busy by chance.

- The first forecast counted a cell's excess only beyond what chance explains for that cell. That
  finds one hot value at once, but hides many warm ones: `task_peaks` stayed at 1.27 for a whole
  30 s run on a plan made from the first quarter second.
- Adding the variance across all cells, less the sampling variance, was expected to cure that. Alone,
  it brought the refinement only after 23 s, as the gain on offer was just 9%. With a lower bar for
  loans (see [spreading](spreading.md)) and for gains, it came after 3.5 to 7 s on eight seeds.

## Output skew

A key with few rows on both sides of a many-to-many join shows in no count. Workers report busy
time and [CPU time](saturation.md); a cell that is far busier than its rows explain has the excess charged to its most frequent
join value. This is tested with made-up busy times only. It cannot help a value that is sampled
fewer than eight times in the window.
