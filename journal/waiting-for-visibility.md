# Waiting until reads see a request's records

**Decision.** `wait=visible` and `INSERT` wait until the gateway reads back a cut that is past their entry. They ask no other node.
A read on a second gateway, straight after the answer, missed the record in 33 of 200 tries without the wait, and in none with it.

| one record at a time | p50 | p99 | reads that missed it |
|---|---|---|---|
| without the wait | 4 ms | 13 ms | 33 of 200 |
| `wait=visible` | 9 ms | 30 ms | 0 of 200 |

These are from a development build with four workers and the embedded log, on a 32-core host at a load of 70. The cluster was
otherwise idle, so each record was cut at once. Under load the wait is up to one interval between cuts.

## The problem

A 200 means saved, not readable. So the README's example, pasted whole, ran its `SELECT` before the next cut and printed no rows.

## The options

- **Ask the router, at each version, whether it holds the request's numbers.** `INSERT` did this. Each answer listed every
  producer of the partition, and it cannot work for records without numbers. It also gave up after 15 s and reported success.
- **Wait until every worker has applied the records.** This is more than is needed, because a read waits for its own workers. It
  would also make a writer wait for views that it will never read.
- **Wait for a cut.** This was chosen. An append returns its offset, and every gateway already follows the cuts. Any later read
  starts with a marker that comes after that cut in the control log, so it is served at that version or a later one. A duplicate
  needs no special case, since its first copy is earlier in the same partition.

Kafka sometimes confirms an append without its offset. Asking for the partition's end would be the obvious remedy, but a deposed
leader may put the end too early. So the gateway appends an empty entry, and waits for that. Such a report has since turned out to be [no confirmation](bug-inferred-acknowledgement.md), and is now an error.

## How it is checked

The simulator's producers now wait like this after their last attempt at each request, and its oracle holds every later read to
what they were told. A planted bug that ends the wait one entry early was caught by the first seed.

`tests/project/test_readme.py` takes the commands from README.md itself, and fails if the README gains one that it does not run. Against
the old binary, the example failed on the embedded log but passed on Kafka. It is a race, so the test that guards the wait itself
pauses the only router, and sees that neither a request nor an `INSERT` returns.
