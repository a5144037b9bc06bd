# Counts and sums that outgrow their types

**Decision.** A weight has 192 bits unless its source is known to have few rows. An overflow spoils one value of a row, and not the row. `COUNT(*)::numeric` is an aggregate of its own, with 38 digits.

## How we knew

- Two hot keys with 50,000 records in each of four streams have 6.25 × 10^18 combinations each. A view over that join added them in 64 bits. The sum wrapped below zero, the row counted as absent, and `max` was NULL where it was 7, with no error.
- With 56,000 records in each stream, one group's `matches` passed a `BIGINT`. Every top-N of the README's view then failed for good, even one that never named `matches`. `skewproof.errors` was empty, and `on_error = 'skip'` did not help.
  By extrapolation the benchmark's feed gets there in about 35 hours.

## Weights

| option | words for each count of a row | why not |
|---|---|---|
| Saturate at 64 bits | 2, as before | A saturated sum cannot be subtracted from, so the view would never recover. |
| Detect the carry, and fail the view | 2 | Weights arrive in any order, so a sum may wrap on its way. `max` would fail though it needs no count. |
| 128 bits | 4 | Two rows of 38 digits still wrap. A limit on each row, such as 2^90, would make `COUNT(*)::numeric` fail at 28 digits. |
| 192 bits everywhere | 5 | Every view of a table would pay 24 more bytes for each count. |
| **192 bits only over a join's rows** | 5 there, and 2 elsewhere | Chosen. |

A source's count already saturates at 2^128 − 1, which means "too many". Sent as a weight, that makes every count that includes it "too many" too, and it is subtracted exactly when the row changes.
So there is no separate error to raise or to withdraw. A grouped view has one copy of each row, so its readers keep one word. The compiler notes that in the derived stream.

Rows from other views are in no checkpoint, so no page changed. The weight of a failed record is in checkpoints, as a varint, and the wider one has the same bytes.

The rest of the audit:

| place | found | now |
|---|---|---|
| `INTERSECT ALL` and `EXCEPT ALL` | A weight times a count saturated. | Exact. |
| Netting, panes, the router's combiner, failed records | Each wrapped at 64 bits. | They carry into the next word. |
| A subscription's changes | Equal rows of several groups saturated at 2^63, silently. | Error `22003`. |
| A ranked view's ties | Failed beyond 2^63 copies. | Exact. |
| Products and sums in the tree, `Partial`, `Entry` | They saturate at 2^128 − 1, and reading that fails. A sum that can shrink keeps its true value aside. | Unchanged. |
| A percentile | Fails by name beyond 2^63 values. | Unchanged. |
| Counts of logged records, and the executor's | One for each record or row, so 64 bits last 14,000 years at 20 million a second. | Unchanged. |
| Routers and transfers | They do no arithmetic on counts. | |

## What an overflow fails

A row is finished with a list of the columns that overflowed, which is nearly always empty. A reader fails if one of its expressions reads such a column. We first meant to finish only the columns that a read names.
That is not enough: `SELECT matches FROM peaks ORDER BY max_memory LIMIT 2` names `matches`, and cells finish more groups than end up in the answer. So a row of a top-N carries its error to the gateway,
with the earliest rank that it could have, and the read fails only if that is before the end of the limit.

Under `'skip'` the group has no row for any read, as the docs already said of sums. The other choice was to skip it only in the reads that need the value. That would have kept the hottest group in `max(max_cpu)`,
but `SELECT count(*)` would then disagree with `SELECT *`.

Listing errors now has to look at every view that counts a join, and the metrics ask for that list. So the search ranks by the count, with a threshold of 2^63 over the number of cells, and passes over other rows as a top-N does.

## `COUNT(*)::numeric`

It was a `BIGINT` that was then cast to 19 digits, and a top-N on it sent every part of every spanning group to the gateway, because the ranking did not see through the cast. We could have taught the evaluator and the ranking about that cast.
Binding it as one aggregate of another type needs neither: the state is the same 128-bit count, and ranks, thresholds and tallies treat it as any count. Three rewritings had to learn not to part the cast from its call.
An upgrade rewrites such a column in place, unless another view reads its view.

It costs nothing that we could measure. These are alternating runs on a 32-core host, of `bench --workers 200 --view peaks --feed lifecycle --rate 2000000 --seconds 120 --shift-every 30 --seed 4177`. All six were exact.

| build | p50 in ms | p99 in ms, of the worst stream | events for each CPU-second |
|---|---|---|---|
| 36e11a6, `BIGINT` | 73, 58, 57 | 775, 108, 90 | 154,000, 175,000, 179,000 |
| with all this entry's changes, `--numeric-counts` | 57, 57, 58 | 100, 105, 120 | 180,000, 178,000, 177,000 |

The first old run waited 387 core-seconds for its host's other tenants, so it shows no gain of ours. No other run waited more than 13.

## Sums of a `NUMERIC`

A view split each value of unknown scale at its twelfth place, into two decimals of 38 digits. That left 26 digits before the point, for each value and for the sum.
Two parts that are split at the point would do, but a sum of fractions with 38 places leaves 128 bits after a few terms, and is then allocated at every addition. So there are three parts: the whole number, 19 places, and 19 more.
That takes 32 to 40 more bytes for each such sum in a row. A view that 36e11a6 made keeps its two parts, since its checkpoints hold them.

## Extremes that kept their losers

A cell collected unused values only if it had a `MIN` or `MAX` of a `TEXT`. A rising `CHAR`, a wide decimal, one of the 2^32 least integers, or an ever lesser error text leaked 51 to 93 bytes a record.
Listing more types would also have made every view with text keys and a `BIGINT` maximum mark its rows for nothing. The dictionary now counts the values that enter as extremes, whatever their type, and only those make a collection due.
