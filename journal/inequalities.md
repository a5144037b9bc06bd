# One inequality under a hot key

**Decision.** Where a node joins two growing relations under one `<`, `<=`, `>`, `>=` or `<>`, a chain of 16 rows or more gets a copy in sorted runs with running totals.
A new row is multiplied by the sum of its matches, and the pairs are never visited. The query below now takes three workers **0.22 CPU-seconds**
in all, in one run of a build with assertions on a busy 32-core host.

## The problem

`e a JOIN e b ON a.dst = b.src AND a.src <> b.dst` took 36 CPU-seconds for 40,000 rows through one hub. The condition needs both outer ends, so neither can be summed away
before the join, and the node evaluated it on every pair. Spreading the hub over more workers only divides that square.

## Options

Only the last was built.

| option | why not |
|---|---|
| Rewrite `<>` as all pairs less the equal ones | It doubles the input of every such view, skewed or not. It does nothing for `<`, or for a maximum. |
| Rewrite `<` as a join on each common prefix of the bits | It is exact for every aggregate, but sends each record about 32 times. |
| Sort each batch against the chain | Each batch still reads the whole chain, so a steady trickle stays quadratic. |
| A balanced tree with a sum in each node | The same bounds, but every change rewrites a path of payloads, and it needs its own rebalancing. |
| **Sorted runs that merge as they grow** | Short chains pay nothing. It is only a cache, like that of intersections, so nothing is saved or moved. It only adds, so minima and maxima work too. |

## What it does not cover

- Relations that can shrink, which includes tables, other views and ranges. Their sums are kept term by term, and one sum in place of many terms would need its own way to leave.
- A view that groups by a value of one side that the other lacks. A record of the other side then changes many groups, so that direction has to visit them.
- A second inequality, a comparison that can fail, such as `a.x + 1 < b.x`, and an aggregate that reads both sides.

The model test counts the 22 billion paths through a hub with 300,000 edges, and compares 60 random views with nested loops.
