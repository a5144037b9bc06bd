# A review of ALTER and the new input

A model that wrote none of this code read it for ways to lose data or answer wrongly, and forced each suspicion on real processes.
It read `ALTER`, inheritance, compiled definitions, restores with more partitions, the order of a commit, channels, packed readings, `skewproof load`, Arrow's conversions and the Python client.

## What was found

Routers and views read columns by slot, and no fault was found there. All seven were in code that holds a name or a position while an `ALTER` goes by. Each fix has a test that failed without it.

| Sequence | What happened | The fix |
|---|---|---|
| A topic gets a message with a new field, just after `ADD` or `RENAME COLUMN` has returned. | The copier kept the old definition for up to 0.5 s, and so did not know the field. In the test, the row never reached the table. | A copier confirms its columns with a fresh catalog after each fetch. |
| The same over HTTP, on a gateway that is behind, with `unknown=ignore` or a nested field. | The answer was 200, and the value was lost. | Such a request waits for a fresh catalog. |
| A transaction copies a table and then renames and drops it, drops its column, or replaces the view that it copied. It updates the copy last, and its commit stops midway. | The original was gone, and the copy empty. | Whatever gives a name another id counts as harm in the commit's order. |
| A transaction reads a table that it has written to, after another session has changed the columns. | Its own rows were read by their old positions. That gave wrong values, or aborted the gateway. | `40001` |
| A transaction has `ADD COLUMN IF NOT EXISTS` and an `INSERT`. Another session adds that column first, with another type. | 1.5 was saved as 1, and a text as NULL. | `40001` |
| A subscribed table's column is renamed, and its name is given to another. | At the table's next reload, the subscription changed over to the other column. | Tables are bound again by slot. |
| The Python client's request is saved but unanswered, and a column is dropped before the retry. | The client took the 400 as proof that nothing was saved. Its next records got the same numbers, and were discarded. | The records stay pending. |

The first two fixes cost one more fresh catalog for each fetch, and for each request that can ignore a field. On Kafka that is a marker's round trip. It was not measured.
Checking only the gateway's own catalog would be free, but a gateway that is behind would still lose the field. A check after saving comes too late, since the retry is then a repeat.

## What held

- Random views were replaced by mutations of themselves while columns came and went, and compared with fresh views. They had joins, unions, ranges, `lag`, `ASOF JOIN`, unnested arrays, rankings and failing expressions.
  One run froze rows constantly. None of 825 comparisons differed. On an older build, the same method found the inheritance from a ranked view that had already been fixed.
- A cluster of 36e11a6, with two tables and 19 views, was upgraded, trimmed and altered, and 12 of its views were replaced. It was restored with 5 and then 7 partitions, and every request was sent again after each step. No row changed.
- Prepared statements, `epoch` and `fields` followed renames. Added columns of 16 types were NULL in old rows.

## What is refused, or odd, but not wrong

- A view that unnests a stream's column keeps even the stream's unused columns from being dropped.
- A view of 36e11a6 that groups by a double cannot be replaced once its input is trimmed, since it has not saved the sign of zero.
- A view that started late may be replaced without `history = 'retained'` if only its inner views read streams. It keeps its late start, and `history_from` says so.

A wrong guess was that inheritance would take `1.0` for `1.00`, or a month for 30 days. It tells them apart.
Channels and `skewproof load` were only read. The decoders of Avro, Protobuf, Parquet, JSON and CSV were not reviewed.
