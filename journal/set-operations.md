# Set operations: one alias that several streams feed

**Decision.** `UNION ALL` is the only new thing that the engine runs. It is one alias with several *branches*, each of which filters one stream and computes
the union's columns from it. That happens where records are projected, so cells, plans, checkpoints and migrations did not change. Every other set operation, and
grouping sets, are rewritten to it. Outer joins and `NOT EXISTS` use it too.

Only the chosen options were built. The others lost on reasoning.

## Where the union happens

| option | stored copies | extra hops | outcome |
|---|---|---|---|
| an inner view for each operand, all read by one alias | every operand's distinct rows, twice | 1 | kept only for operands that need it. For two streams it would store every record, to count them |
| multiply out: a view is a sum of joins | the other aliases, once for each operand | 0 | not built. Two unions in one join give four joins, and their groups would have to be merged across plans |
| substitute each operand's outputs into the alias's expressions | none | 0 | not built. The compiler decides from the alias's expressions whether a payload can hold a failure, and would have had to ask every branch |
| **convert each branch's records to the union's columns, and then project as before** | none | 0 | only the columns that the view reads are computed |

With the last, a branch that fails on a record counts as a failed record of the whole view. That is exactly what an inner view would pass on, so the two ways of running an operand
give the same errors, and the lowering may choose between them freely.

**A union is all logged or all derived.** A checkpoint saves a logged alias's rows, and a resync replaces a derived alias's. One alias with both would need a hidden key
that tells them apart, and a filter on it in the saver, the restorer and the resync. So a stream that is united with a view or a table gets an inner view instead.
This is the costly case: that view keeps each distinct row of the operand.

It is also why the lowering has to see the catalog. It used to look only at the text, which cannot tell a stream from a view.

## The others

| written | becomes |
|---|---|
| `UNION` | `SELECT DISTINCT` over `UNION ALL` |
| `INTERSECT`, `EXCEPT` | both sides marked and united, grouped by all columns, with a `HAVING` on each side's count |
| with `ALL` | the same in an inner view that also has the number of copies. A branch multiplies each row's weight by that column |
| grouping sets | a `UNION ALL` of one plain `GROUP BY` for each set, under a query that has the select list and `HAVING` |

`EXCEPT ALL` could have been a branch with negative weights and no grouping, since a signed alias already hides a row whose weight is not positive. But that
holds only if the alias's key is the whole row, and equal rows have equal keys, which 1.0 and 1.00 do not. Grouping already handles both.

A `NULL` or a quoted literal in an operand takes its type from the other operands. In an inner view it would have become a text, so it is written again in the select list that reads that view.

Reads and views share one rewriting of grouping sets, so they cannot disagree. Its price is that **each set runs the join again**. Rolling the finest set up would avoid that,
but a sum of rounded sums of doubles is not the exact sum, and `COUNT(DISTINCT)` does not roll up at all. Doing it only for the aggregates that allow it is the next step.

## Plain views

A plain view is written out like a `WITH` query. It is kept as its text, so that `CREATE OR REPLACE` reaches the plain views that read it, as in PostgreSQL. A materialized view keeps the text
that it was built from, so replacing a plain view under it is refused.

## What the checks found

426 random views, each a set operation or grouping sets over nested queries, agreed with PostgreSQL 15 while their tables and plans changed. The simulator's `unions`
scenario passed 200 seeds. Neither found a wrong answer. Other checks found these:

- Lowering `a UNION ALL (b UNION ALL (...))` bound each level again for every level above it. At 63 levels that took 1.3 s, which every node would have spent as it followed the control log.
  Nested unions are now flattened first.
- A plain view kept the names that it had read through other plain views. After one of those was replaced, `DROP` was refused for a relation that nothing read any more. Its readers are now bound again.
- Each inner view costs something at every version, even when nothing changes. A test with 35 of them, whose plans changed all the time, made an unoptimised build report lagging views on an overloaded host. So did 50 to 70 of them in an optimised build, at a load average of 170 on 32 cores.

## What is left

- An operand needs a `FROM`, and `VALUES` is not an operand.
- A filter above a union is not moved into an operand's inner view, and that view keeps columns that nobody reads.
- A recent range over a union computes its step for every record, without the cache that a plain stream has.
