# The first rows of each group

**Decision.** `LIMIT`, `DISTINCT ON`, a bounded rank, `arg_min` and `arg_max` all rest on one operator, which packs a row into a text that sorts as the row does.
One row of a group is then a `MIN`. For more rows, the packed row is one more key of an inner view, each cell shows only its own first *k* of each group,
and the router that merges a group's parts ranks them again.

The runs below shared 32 cores with builds, at a load average of 40 to 150. So they count rows and bytes, and **no staleness has been measured here**.
`bench --team-views 2 --team-mix chained` is the run for that.

## Where the rows wait

A top-N over rows that can leave has to keep the rows behind the leaders somewhere. Only the last option was built. The others lost on paper.

| option | why not |
|---|---|
| In the routers, which already see every change of a view | A second copy of the whole source, in memory that no limit counts. It would be fetched again whenever a router restarts or the source moves. |
| A tree of views over hash buckets, as in Materialize | Each level of views is a round trip, and every small group pays for them all. |
| An aggregate whose value is a list of *k* rows | A payload is a fixed number of words that are combined without allocating. A list would need a new text at every merge, in routers too, and a rule for multiplying by a join's count. |
| Count the rows before each row, in a self-join | Quadratic. |
| **The row is a key, and one more node passes only leaders to the root factor** | Snapshots, checkpoints, moves and resyncs handle the stored rows as they would in any view. Versions come from the root factor's undo records. The planner sees one more variable, and spreads a hot group by it. |

The merge is the one that `COUNT(DISTINCT)` already had, except that a group now counts its values. That one change also gave percentiles.

The first version ranked a single relation, and put a join in an inner view of its own. That made "each owner's top ten jobs" five views deep, counting `peaks`.
Putting the ranking node on top of any join tree took about thirty lines, and made it four.

The last level only copies the winners to a view that can be read, because the read path assumes that a group is one row. Teaching it otherwise would save a round trip.

## Ties

Ties are broken by the select list, so the packed row has the order's fields and then every output. Two rows that tie on all of those cannot be told apart,
so they are one key with a count. A `NUMERIC` is packed twice: as a key that sorts, and after all the other fields as its text, since 1.0 and 1.00 are equal.

## Balance and memory

570,000 records went both to a stream and to a table of 200,000 keys, on 16 workers. One group had 30% of the rows, and a thousand others had the rest.
Imbalance is the busiest worker's rows over the mean, in the last 10 of 35 seconds. Every answer was exact.

| view | input | imbalance | state |
|---|---|---|---|
| `LIMIT 10` | stream | 1.01 | 4 MB |
| `LIMIT 10` | table | 1.02 | 36 MB |
| ten for each group | stream | 1.09 | 21 MB |
| ten for each group | table | 1.08 | 55 MB |
| `DISTINCT ON` | table | 1.08 | 52 MB |

Those are the views that rank. The views that copy their winners got a fifth as many rows or fewer, and may stay on four workers as any small view does.

Over a stream, a row that has lost the lead is dropped, since no later plan can bring it back. Its text stays until the next collection, and recent versions keep
their undo records, which is why the first line is not a few kilobytes. The model test checks that the state stops growing.

`DISTINCT ON` over a stream showed a leak that `MAX` of any text had always had. Texts were collected only in views whose rows can leave, and with "the latest row of each key" every record
displaces a text. They are now collected in any view that keeps a least or greatest text.

## Statistics

**A variance** is (n Σx² − (Σx)²) / n², from exact sums. A double's square is two doubles, the rounded product and what a fused multiply-add says is left. So the join needed
nothing new, and rows can leave without any drift. Reads used PostgreSQL's running formula, whose last digits depend on the order of the rows. They now use the same sums as views.

**A percentile** is exact over values that are rounded to seven bits, as in DDSketch but without a logarithm, so every machine rounds alike. A t-digest or a KLL sketch would be smaller,
but neither can take a value out, and both depend on the order of arrival.

**A hopping window** is a `UNION ALL` with a branch for each slide, so a record is handled once for each of its windows, before routers combine equal keys. Aggregating each slide once
and then the slides of each window would be cheaper for long windows, but needs another view and only suits some aggregates. Windows are limited to 64 slides instead.

## What the checks found

The join's model test draws 1,200 ranked views, with deletions, ranges, failing expressions and arbitrary plans. `tests/sql/test_ranking.py` draws nested views and compares them with PostgreSQL
while plans are shuffled. Neither found a wrong answer. A list of odd statements written by hand did find a fault: a rank beside an aggregate over a partition lost its column,
because two rewrites of one select list used the same placeholder. The generator now draws that too.

## What is left

- `tests/sql/test_ranking.py` keeps some thirty views moving on four workers. With about a sixth of a core for each node, that cluster fell behind and refused input, and one seed gave up after two minutes.
- Routers cannot combine the records of a ranked view, so each one reaches a cell, however far it is from the lead.
- A change among the leaders counts that group's leaders again, in the cell and in the router. That is slow for a limit of many thousands, or for `rank()` with that many ties.
- A join of streams keeps all its rows, although none can leave, because a star's links point at them.
- A plain `MAX` over one table or view is not spread as `DISTINCT ON` is, since its argument is not a variable. With 30% of the rows in one group its imbalance on four workers was 1.9.
- A percentile's group is merged again from all its counts at every change that another view reads.
