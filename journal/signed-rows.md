# Rows that leave: replacing terms, instead of subtracting changes

**Decision.** Where a relation can lose rows, a change is a row's payload before and after. The join replaces each term of a sum, and a row
with several terms keeps their extremes in a multiset. With a third of the changes deletions or replacements in every stream, one core takes 2.0 to 2.8 million changes
a second, **6.0 to 8.4 times differential-dataflow with `reduce`**. When the readings only arrive and the other three streams change, it takes 4.8 to 9.7 million, which is 17 to 38 times.
Views with no deletions have the same bytes as before, and **the median of their CPU time is 0.97 to 1.04 times what it was**.

Every figure here is CPU time on a virtual machine with 32 AMD EPYC cores that was **shared, at a load average of 65 to 230**. All contestants were
built at optimisation level 2 without assertions, and not with the release profile.

## The problem

A payload held a count, counters, exact sums and extremes, and could only be added to. Four things in it cannot be subtracted: a minimum or a maximum, the least failure,
a sum that has met NaN or an infinity, and a count that has saturated. Storage assumed growth too. Links, chains, cached intersections, undo
records and the dictionary all relied on a row keeping its number for ever. And a build delivers history in any order, so a deletion can come before its record.

## How a change travels

Only the last of these was built. The others were rejected on paper, for the reasons given.

| option | why not |
|---|---|
| Make the argument of each MAX a key all the way up, so that payloads form a ring | An append-only stream joined to a table would keep every reading. The main job has tasks that leave and readings that do not. |
| Keep only the winner, and refold from the row's children when it leaves | Inserts would cost what they did. But only a star stores its terms. A cycle, or a MAX across aliases, would have to join again with the output's key bound, and a large group needs a hierarchy besides. That is three mechanisms. |
| A fixed tree of hash buckets over each group, as in Materialize | Every group pays for the levels, and most of ours have one term. |
| **Before and after, with a multiset of the terms' extremes** | It is the same for every shape of node, since the delta join already visits each term that changes. An operand that only grows contributes one value for each of its rows. |

It also made the awkward cases small:

- **Negative weights stop at the alias.** Its row stores the signed sum, and beside it a payload that is empty unless the weight is positive. Counts above it stay unsigned, so products, saturation and every reader are unchanged.
- **A saturated count recovers.** A term is the same function of its operands when it leaves as when it entered, so only the row's total can overflow. The few totals that do keep 192 bits in a side map.
  That needed products to be taken in one order whichever operand changed, or a sum scaled by a saturated count would not cancel.
- **A failure is a minimum,** so it needed nothing. The price is that a signed alias keeps each distinct failing record, at a few hundred bytes.
- **Infinities are counted** inside an exact sum, and a NaN counts as one of each sign.

## The multiset

A row with one term has none. Up to 48 terms lie in a vector, and more in B-trees. The three builds below differ only in that limit. They shared one core, with every stream signed and 9 million changes.

| vector up to | `peaks`, million a second | `task_peaks` | MB, `peaks` |
|---|---|---|---|
| 3 terms | 1.23, 1.46 | 1.17, 1.71 | 697 |
| **48** | 1.58, 2.02 | 1.47, 2.00 | 635 |
| no limit | 1.51, 2.07 | 1.45, 2.04 | 635 |

On this feed the trees gain nothing, because few groups are large. They are there for the group that is: without them each deletion from it scans the whole group.
A heap with lazy deletion would be smaller, but it must be compacted now and then, and for a million terms that is a pause.

## Freeing memory

Leaving empty rows in place and rebuilding the cell from time to time would have kept every invariant of storage. It was rejected because memory would saw by a factor of two or more, and readers' ids would change.
So rows are removed and their numbers reused. The index shifts entries back instead of leaving tombstones, and chains are linked both ways only where rows can be removed.

A factor's row goes once it is empty at every readable version. It keeps its stamp. Zeroing that would look harmless, since the row is empty either way, but a long pin would then keep a new copy each time the number was reused.
Rows that a pin still sees wait on that pin's own list, so that dropping a short pin does not look again at all that a long one holds.

Text is collected by mark and sweep, and not by counting references, which would have touched every write of an extreme and every undo record.

## Heavy keys

A [heavy key](heavy-keys.md) had a base in the stored root rows, and the rest of its payload pending. A key that can shrink may lose its base. So in a shrinking star it has none: its terms in the root
rows are placeholders of zeros, and a change overwrites its payload. Making the key light at every fall would have been simpler, but then each replacement of a table's row would walk all its fact rows.

## Speed

The first version did 4.1 and 4.8 times differential-dataflow on `peaks` and `task_peaks` with every stream signed, in one shorter round. The profile was of cache misses and fresh pages.

| change | effect |
|---|---|
| Prefetch the multisets of a stride, and copy payloads in loops of a fixed width | Replacing extremes fell from 10.5% of the profile to 2.3%. The ratios at the top were taken after this. |
| Prefetch the bits that say whether a row is queued or free | Over twelve pairs, from 5% slower to 8% faster, with a median of 3% faster. |
| Join each stride of 256 rows at once, and not each block of 1,024 | About 5% faster. It was **not kept**, because a large change from a lower node would no longer be combined before it fans out. |

A signed reading costs about 130 bytes, against nothing for one that cannot leave. Its row holds its values twice, as key and as payload, which is a fifth of that row and the next thing to remove.
With signed tables and unsigned readings, state is 13% larger than with no deletions (292 MB against 257), and a change costs 1.1 to 1.8 times as much, with a median of 1.4.

## What views without deletions pay

Timing the old and the new build in turns could not show 5%: the same binary varied by 40%. Running both at once **on the same core** gives them the same interference, and their ratio is then usually good to 3%.
The table has the median of five such pairs of `one_core`, for projecting and inserting. The old build is 399ebe7.

| new over old | `peaks` | `task_peaks` | `peaks`, 200 cells | triangles |
|---|---|---|---|---|
| at first | 1.02 | 1.01 | 1.04 | 1.04 |
| after the fix below | 1.00 | 1.02 | 1.02 | 1.00 |
| at the end, with ranges and tables merged in | 0.97 | 0.99 | 1.02 | 0.98 |
| the same builds again, at a raised priority | 0.99 | 1.00 | 1.04 | 1.01 |

Single pairs of the last two rows ran from 0.95 to 1.15, and 200 small cells still pay 2 to 4%. The first 4% on triangles was one branch. Linking a row asked whether the chain was empty, and the answer waited for a cache miss, so misses no longer overlapped.
We first blamed a missing `inline`, and then tried `select_unpredictable`, which still compiled to a branch. A head now stores one more than its first row, and there is nothing to ask.

## How it was checked

Random views of up to six aliases, some signed, are compared with nested loops at every retained version, with deletions that overtake their records. Another 2,000 run through arbitrary plans,
repartitions in place and incremental checkpoints. All of that passed the first time that it ran, which we did not trust, so we planted eight faults. **Three went unnoticed:** a cache of intersections that outlived
a removal, a heavy key's old text being collected, and a heavy key's maximum that fell being reported as a rise. The random tables are too small for the first two. `signed_edges.rs` now catches all three.
