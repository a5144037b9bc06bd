# A review of transactions and large numbers

A model that wrote none of the code read [transactions](transactions.md), [counted duplicates](counting-duplicates.md), [large numbers](large-numbers.md) and [large subscriptions](bug-large-subscriber.md).
It forced each suspicion on real processes, with PostgreSQL 15 as the reference. Every find was in transactions, and has a test in
[`test_transaction_sequences.py`](../tests/tables/test_transaction_sequences.py) that failed without its fix.

## What was found

| sequence | what happened | now |
|---|---|---|
| Copy `t` into an archive, drop `t`, and write to the archive again | The archive was saved after the drop. A failure between the two lost the rows. | A relation that only gains rows is saved at its first write. |
| Copy `t` into a scratch table, drop `t`, make it again from the copy, and drop the copy | The copy was never saved, since it was to be dropped. A failure after the first drop lost every row. | A dropped table is saved if the transaction has read its rows. |
| `UPDATE a`, copy `a` into `b`, `DELETE FROM a` | `a` was saved first, against the documented order. Readers saw the rows in neither table. | Steps are sorted by statement, and each is visible before the next begins. |
| Another session drops and creates a stream while a commit builds a view | The commit's later `DROP` removed the new stream. | The step may drop only the ids that its statement saw, and those that its own commit has made. The log's entry carries them as a premise. |
| `TRUNCATE` and reload a table with a version column | `COMMIT` succeeded, and every row whose version had not risen was gone. | The commit is refused before its first step. |
| Two puts of one key and version, then a filter that only the second passes | `SELECT` gave no row, and `DELETE` left it. | All tied puts meet the filter, so the read is refused by name. |
| Any write, then an `UPDATE` of a key | A false `23505`: it found the key that it had just written. | Keys are checked before the records are added. |
| Delete the row with `'x'`, then `WHERE v::int > 1` | The workers failed on the deleted row. | After such an error, the gateway tries again and evaluates what can fail itself. |

## Choices

- **The order of steps.** Saving at the first write loses rows when a table is updated, copied and then emptied. Saving at the last loses them when a copy is added to.
  Saving a relation twice would give up its atomicity. So only an `UPDATE`, `DELETE` or `TRUNCATE` of an existing table moves its place.
- **Failing expressions.** Always evaluating them at the gateway would be simpler, but `WHERE v + 1 > 5` would then fetch the whole table.
- **A losing reload.** Dropping the transaction's deletion would let the put win only if it beat the old row by its other columns. That is as silent as before.
- **`on_error = 'skip'` and an overflow.** A view below still gets a group whose overflowed aggregate it does not read, though direct reads skip that group. That was left.
  It is documented, and it is PostgreSQL's answer. Changing it would take the hottest group out of a maximum, and make that view pay for each change of a count.

A wrong guess: sorting the steps seemed enough. The test still saw no rows, because a cut can hold a later entry of one partition and lack an earlier one of another.
So a commit now waits for one version for each relation that it writes. That cost was not measured.

## What was not found

| tried | compared |
|---|---|
| Random filters, orders, limits and aggregates over a join whose counts and sums overflow, and nine views of it | 1,177 answers were PostgreSQL's, and 618 failed with `22003`. None was wrong. Whether each failure was needed was not checked. |
| Rising maxima of `CHAR`, wide decimals and the least integers, with held versions, plans that moved every 300 ms, and a killed worker and router | 508 reads were exact, and 62 failed. |
| Six producers with overlapping requests, in the same run | All 6,957 values of `duplicates` were right. |
| Views with wide weights: a range, a self-join, set operations, outer joins, and `count(*)::numeric` | 750 comparisons. The only difference is that a view lists -0 as 0. |
| Own writes of thirteen types, and in about forty shapes of query | Only the finds above. |

Control entries in pieces, deletions at the memory limit, and the large subscription were only read.

## What remains

- A commit is not atomic across steps. If one stops with `08007` in `DROP TABLE t; CREATE TABLE t ...; INSERT ...`, the old rows are gone, and the client must send the new ones again.
- Two orders of statements still saved a copy too late. [Ordering by where rows came from](order-of-a-commit.md) cured them.
- A cursor outlives a `ROLLBACK TO` an earlier savepoint, and gives the rows that it had when it was declared. PostgreSQL closes it.
