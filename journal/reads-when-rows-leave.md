# Reads when rows can leave

**Decision.** The read path assumes nothing about growth, for any view. A threshold still only tightens, and a top-N keeps spare rows within it:
`2N + 16` at first if the view's rows can leave, and twice as many after each shortage, up to four times that. In a view of 20,000 groups,
deleting the ten leaders eight times over cost **one scan**, and lowering every group by a third cost **none**.

## What relied on growth

We expected most of the bounds to. In fact the invariants of a watch, a tracker and a tally are all about one version, so they hold however ranks move.
Sums could already fall. What was missing was smaller:

| place | what it assumed | now |
|---|---|---|
| the pass over changes | A row that has no entry has never had one. | An id that is wanted and has no entry is looked up at the earlier version, and the watch is told that it vanished. |
| side factors | A count only leaves its band upward. | A fall is walked only if scores can be negative, as for a sum or an ascending count. |
| scales, skip bounds and ceilings | An id names one key for ever. | All three are dropped when the root row is empty. |
| the gateway's parts | A part is never empty. | An empty part removes the last, and a group with no parts is evicted. |
| a lost earlier version | Showing every entry again is enough. | That says nothing of what has vanished, so the cell refuses, and the watches are opened again. |

The Bloom filters needed nothing. They were already rebuilt from their tables.

## Ceilings fall lazily

A range's step lowers nearly every part. Announcing that would cost as much as opening the tally, and the parts grow back before the next step anyway.
So a part that falls keeps its ceiling, which is still a bound. A stale ceiling does harm only by making a false suspect, and a suspect is followed, so
its cells lower its ceilings then.

## Options that we rejected on paper

- **A threshold that can loosen, with the highest score of each block of ids kept in the cell.** It would make the scan of a refill a hundred times cheaper.
  But the scan is the small part of reopening a tally, and the announcements are the large one. Heavy keys also skip changes that such an index would need.
- **Loosening a tally in place.** The gateway would need the key of every group that has a ceiling, and it keeps only hashes. After a step the stale ceilings
  would also make a suspect of every group near the top.

## What is left

Spares cannot cover a step if thousands of groups nearly tie at the top, because they all fall below the last spare together. Such a top-N is then opened again at
each step. With near ties in a sum that means millions of announcements, as [measured here](lanes.md#what-a-tally-costs).

## How it is checked

The random test of reads has 240 more seeds in which records are deleted or expire: one at a time, by value, or the oldest third, two thirds or all of them.
They run through the same changes of plan, lost messages, heavy keys and failing expressions as the others.

Reading the code for this found an older fault. A top-N by a maximum that had fallen back to streaming did not get the parts that ranked after its threshold, so its other columns
could be too small. It has a test now.
