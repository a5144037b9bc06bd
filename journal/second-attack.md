# Attacking the fixes

**Decision.** Evaluation now *spends*: a read may handle about 128 MiB for one row, and a statement's constants as much
together. Two expressions are equal only if their constants are identical, and not merely equal in SQL. Of 52 statements
built to be costly, 11 took a node past 3 GB and 10 more kept one busy after their timeout. Now none does either. Of 543
statements written by hand, 15 gave a wrong value, nine from one cause. They now agree with PostgreSQL or are refused.

Someone who had written none of the fixes for wrong answers and hostile input attacked them. All figures are from a
development build on a loaded 32-core host, with a node killed when it passed 3 GB.

## Equal is not the same

`SELECT d + INTERVAL '1 month', d + INTERVAL '30 days'` gave the first value twice, in a view. `Expr` derived its equality
from `Value`'s, which is SQL's, and in SQL those intervals are equal, as are 0 and -0, and 1.0 and 1.00. So every place that
looks for a repeated expression took one for the other: a view's keys, aggregates, windows, `GROUP BY`, set functions, and
two scans of one view. The drawn tests missed it because it takes two expressions that differ *only* in such a constant.

We could have mended each place, but the fault was in the equality, so `Expr` now has its own.

The smaller differences had causes of their own. An inner join's `USING` column must come from the side that needs no
cast. `(... LIMIT 3) OFFSET 2` skips first in PostgreSQL, and `DISTINCT ON` beside a set function depends on its planner, so
both are refused. `format_type` dropped a timestamp's precision, a cast to `"char"` did not cut,
and one to `oid` kept a negative number.

## Answers in the order of a hash table

A drawn `avg(DISTINCT interval)` differed from PostgreSQL's by a microsecond in one run, and not in others with the same seed. A read without
`ORDER BY` gets a view's rows in the order of the gateway's hash table, whose secret is new for each read. That gives away
nothing about routing. But `array_agg`, `DISTINCT ON`, ties in `row_number` and a `LIMIT` over a join changed from one read to
the next, at one version. The executor's inputs are now sorted if the plan has any such operator. We did not sort every read,
since that would slow the sums and plain listings of large views, whose answers cannot differ. The sort has not been timed.

## The cost of one expression

Memory was counted, and cancelling checked, between expressions. Each function had a limit on what it builds, but:

| statement | what happened |
|---|---|
| `(a \|\| a)` nested nine deep, or 400 long arguments to `concat_ws` or `ARRAY` | the gateway passed 3 GB |
| `LIKE` between two `repeat`s, in 70 bytes | As a constant it held a gateway's thread, and in a filter a worker's, beyond any timeout. It needs about 4 × 10¹² steps. |
| a regular expression of 8 MB | 3 GB, in translating and parsing it before its size was checked |
| a subscription to 400 long texts | the worker passed 3 GB |
| one 8 MB parameter used 1,000 times, or one 8 MB name and 1,000 `*` | the gateway passed 3 GB |
| 16 MB of `1,`, of `SELECT 1;` or of rows to `INSERT`; 400 prepared statements of 100 kB | the same; 16 MB of spaces took 2.8 GB |
| a 15 MB text in a `WITH` query used 140 times; `WITH` nested 25 deep around a long list | 2.1 and 2.7 GB |

| option | verdict |
|---|---|
| A limit in each function | It misses sums: many arguments, many levels, many sort keys. It would also make `\|\|` able to fail, so that views lose their fast paths for it. |
| One count for each row, in views too | A batch is computed an operator at a time, and a row at a time only after a failure. Whether a record failed would then depend on its neighbours. |
| **One count for each row of a read** | Chosen. It is a method of the trait through which an expression reads its row, so a view's evaluation compiles to what it was. |

Patterns are charged for their worst case before they run, since the matchers cannot be interrupted. That refuses some
matches that would have been quick, but only from about a megabyte of text against 500 characters of pattern. Constants are
folded in many places that have no binder at hand, so their count is the thread's, and starts again with each statement.

The rest are plain limits, which [the SQL page](../docs/using/differences.md) lists. A finished result now
also stays in the gateway's count until its client has taken it. Before, each client that stopped reading could hold 1 GiB.

## What held

- **Numbers.** Forged and repeated parameters, the names of other users' and of the engine's producers, the greatest sequence
  numbers and gaps under `wait=visible` took nothing from another user. A recreated stream starts afresh. A recreated user
  keeps the old one's numbers, which is also what lets a token be replaced, so it is now documented.
- **Records.** We made 355 views, of nearly every function, operator and cast, over 600 records of extreme values sent as
  Arrow. No node died, with overflow checks on.
- **Rights.** `ALTER`, `skewproof.errors` and `EXPLAIN` need their roles. A reader does see, in an error's example, columns that
  the view only filters by. That is the example's purpose, and is now documented.
- **Browsers and files.** Eleven forms of a foreign `Host`, `Origin` or `Referer` were refused, and none of 70 files and folders,
  checkpoints included, was open to others. A merge had dropped the Kafka guard's check of `Origin`; its test caught that.
- **Cancel keys** have 63 random bits, and a guess gets no answer at all. **The seed** is in no status, metric or log.
- **The log's topics** could not be made a stream, by their own cluster or another, under other names for the brokers, other
  spellings or a pattern.
- A key written into an `s3://` URL would have been logged and put in every node's command line. Such a URL is now refused.
  The S3 client's own errors were not searched for keys, since the build had no S3 client.

## What is still open

- The limits are for one row, one statement or one connection. Many connections, or a wide read of a large view, still add up
  without a count. One connection's named statements were limited to 8 MiB of text, which took 1.6 GB as trees. The limit is
  now 2 MiB, and counts names and parameter types too, so by proportion about 400 MB; portals may take as much again. The
  statement that passes the limit, and the unnamed one, are bounded only by the size of a request. We went no lower
  because drivers cache hundreds of statements without being asked.
- A view's own expressions are not limited, so `LIKE` between two columns let a producer make a worker slow. It [can now be paused](bug-endless-call.md).
- Binding cannot be cancelled. The slowest that we found, logarithms of 2,000 digits, now ends after 6 s.
- After the attack, 36 comparisons of the hand-written statements still differed, none in a value. Five now get PostgreSQL's
  syntax error and 16 are refused by name. [The SQL page](../docs/using/differences.md) lists the other 15:
  six that only we answer, five that differ in a column's name or type, two divisions that fail too soon, and joins nested
  without parentheses, in a read and in a view. The parser has a switch for such joins, but from its source it would also
  regroup `a NATURAL JOIN b JOIN c`, so we left it off.
