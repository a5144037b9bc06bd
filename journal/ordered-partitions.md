# Smaller and cheaper ordered partitions

## The problem

[An ordered view](alert-sql.md) took 216 bytes a row, against a target of 150. Of those, 83 were the router's tree of texts. A running total or a rank also read its whole partition at every version in which it changed.

## Options

| for | option | verdict |
|---|---|---|
| size | Keep nothing in the router, and ask the cells for neighbours | It needs another round in each version, and an order in every cell. |
| size | **Blocks of about 48 rows, each stored as its difference from the one before** | Chosen. A change decodes a few blocks, and doubles them until they hold all that it disturbs. |
| totals | A tree of partial sums | Every row after a change must be written again anyway, so the tree would save nothing there. |
| totals | **The totals so far, noted every 64 rows** | Chosen. A change drops the marks after it, and computing those rows makes them again. |

A mark is named by the packed order key of a group of peers, so no later row can fall between peers and their mark.
The blocks are in a plain list, which a split shifts. That is 16 bytes for every few dozen rows, and it matters only for random inserts into tens of millions of them.

## Results

With `lag` over 200,000 rows and 701 keys, of which one has 30%, on three routers and three workers. These are single runs on a loaded host, and sizes are those of `skewproof.views`.

| | before | now |
|---|---|---|
| the router, for a row | 83 bytes | 19 |
| the cell, for a row | 133 | 132 to 142, from 50,000 to 200,000 rows |
| CPU time of the routers | | 0.86, 0.86 and 1.39 s |
| CPU time of the workers | | 0.60, 0.53 and 0.54 s |

The earlier sizes are from another feed. The total is 151 to 163 bytes, which **misses the target by 1% to 9%**. Over half of it is the cell's dictionary entry for the packed row.

## What remains

One router still orders a partition. The busiest had 1.34 times the routers' mean above, but that ratio grows with their number, so the target of 1.5 is **not met in general**. Two ways to spread it were designed, and neither was built:

- Partition by the key and a short range of time, and pass each range's last rows to the next through a second ordered view. A quiet key has one row in a range, so its state would triple.
- Send a hot key's rows to every router, and have each compute the ranges that hash to it. All must then change owners at the same version, through changes of plan and losses of routers.

`first_value` and running variances still read their partition, and a left row of an `ASOF JOIN` walks back to its match.
