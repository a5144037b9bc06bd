# A review of frozen rows

A reader who had not written the freezing read its packing, thawing, deadlines and reads, and forced each suspicion on real processes. It found no loss and no wrong answer.
That reader did write the saving and restoring of segments, so this is no independent check of those.

| the suspicion | what was forced, and came out right |
|---|---|
| A block's bounds hide a row from a top-N | A frozen table and a view of it, with rare NaNs, infinities, -0, NULLs and the ends of `BIGINT`. Nine columns in three orders, each against a full read. |
| An heir misreads its donor's segments | Adding and dropping a frozen table's column, and a crash. Replacing a frozen three-way join with a range by one with another filter and fewer aggregates. |
| A segment's copies of other cells' rows count twice, or a backup omits segments | That join on a 2 x 2 grid, backed up and restored on three workers. |
| Features that were written at the same time mishandle entries that change their ids | 61 tests of alert queries, altered streams, inherited state, splits in place, -0, subscriptions, forgotten deletions and strides, with `SKEWPROOF_HOT_LIMIT_KIB=1`. |
| The memory limit no longer stops a view | A ranked view, which cannot freeze, and a view at `--frozen-limit-mib 1`. Each was suspended, and its neighbour stayed exact. |

## Read, and not forced

- A saved segment holds a row's words as the cell lays them out. Only its encoding's number and the row's width are checked. A later build that reorders those words must raise that number, and no fixture yet enforces it.
- `--frozen-limit-mib` has no default. So a view that grows without end now fills its workers' disks and the store before it is suspended. With `up`, the log shares that disk.
