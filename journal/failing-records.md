# Records that fail

**Decision.** A cell always computes the answer of `on_error = 'skip'`, and carries failures beside it. `'fail'` is
only a way of reading that state, so `ALTER` rebuilds nothing. Failed records are counted in rows that are routed like
any others, and failed groups are found by a read. A view none of whose expressions can fail stores and sends exactly
what it did before. One whose aggregates' arguments can fail has rows of the same width as before, and one with a
fallible expression across streams gains one counter in the rows above it.

With no failing record, projecting, encoding and inserting 500,000 records on one core took these nanoseconds a record
(the medians of ten alternate runs, each the best of seven, on a 32-core host with a load near 80, where runs differ by 10% and more):

| view | before | after |
|---|---|---|
| a join in which nothing can fail | 162 | 163 |
| one stream, with a fallible filter and arguments | 63 | 58 |
| a join with fallible arguments on both sides | 347 | 356 |
| a join with `SUM(x.b * y.b)` | 376 | 400 |

The second no longer searches for each record's failure. The last was slower in eight pairs of ten, probably because of its new counter.

## The problem

One acknowledged record that divided by zero in a filter, had a bad join key or had an absurd time broke every read of
its view for good. The error was the bare "division by zero", no table or metric showed it, and the only cure was to
drop the view. A failed argument was treated as NULL, so its record still counted in `COUNT(*)` and the other aggregates.
The state therefore held neither the right answer nor a way to get it.

## Where a failed record goes

Under `'fail'`, a record whose argument fails must break only the groups that it joins into, and nothing if it joins
nothing. PostgreSQL behaves so, and queries rely on a join to guard a division. Under `'skip'` it must add nothing. One
state has to serve both. These options were weighed on paper; only the last was built.

| option | what it costs |
|---|---|
| Drop the record at the router, and fail the whole view | Queries that PostgreSQL answers would fail. |
| Make the error one more key | Every view with an arithmetic argument gets a wider key, loses its star joins, and takes the slow read path of `COUNT(DISTINCT)`, with no bad record in sight. |
| Start a second cell at the first failure | One bad record doubles a view's memory, and stalls it for a copy. |
| Keep a count of good combinations beside the count of all | One more word in every row of every fallible view. |
| Let the record join with a count of zero | Chosen. Products already scale sums and counters by the other side's count, so they come out right unaided. |

The zero count needed two more rules. A row holds something if it has a count *or* a failure. And MIN and MAX, which a
product copies instead of scaling, must be cleared when the product's count is zero. Ranking needed no change, since an
entry with a failure was already never ruled out by its score.

## Counting

A count is harder than the old "least error", which could be delivered twice without harm. The first idea was to give each
count an owner and add them up at the gateway. It turned out that no adding is needed. The counts are rows whose variables
are all NULL, so the existing code moves, saves and restores them exactly once for each cell. And a hypercube makes any
one combination meet in exactly one cell, so the cell of the all-NULL combination has every alias's whole count. Reading
them is one request. The rows keep their steps, so they expire with their range.

Failed combinations cannot be counted where they are found: that node sees a partial join, which the plan may repeat in
many cells. They are a counter in the payload instead, multiplied up to whole combinations, which meet once. A payload has
a fixed width, so a group's failed combinations are all counted under its least error. Their examples went into the
dictionary once for each failed tuple in the first design, which would have grown without bound. A node now remembers the least for each key.

Messages quote data, so counting by message is unbounded. Stripping the quoted parts depends on how every message is worded, and
keeping the first so many depends on the order of arrival. Errors are counted by SQLSTATE, with the least as the example.

## Groups

HAVING, outputs and a sum's overflow are evaluated on reading, on a whole group that may span cells. A group can fail at one
version and be well at the next, so there is nothing to accumulate. `skewproof.errors` runs an ordinary search in which a group's
row is its errors. Where only sums or combinations can fail, a part nominates its group only if it has a failed combination or
comes within a factor of 2^20 of overflow, so a healthy view sends nothing. Scrapes and consoles must not cause a scan every
second, so a gateway pauses a hundred times as long as its last scan took. A view with only COUNT, MIN and MAX of plain columns
is never asked at all.

A subscription without a limit did not track the rows that it had sent, because without HAVING a row could never leave. Under
`'skip'` it can. Tracking them all would cost memory in healthy views, so a cell simply withdraws every skipped group that changes.
