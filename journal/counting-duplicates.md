# Counting a request's duplicates

**Decision.** A router remembers what it discarded from each request of its latest 65,536 entries, and the gateway asks it.

A producer that started again at 0 was told that its discarded records were saved.

| option | why not |
|---|---|
| Subtract two readings of the producer's total | Overlapping requests would get each other's counts. |
| Have the gateway read the log from a version's filter | Exact, but it reads other producers' entries for each request. |
| Keep the counts in checkpoints | It changes a stored format, for answers that are wanted within milliseconds. |

If a router is lost, and its successor starts from a checkpoint after the entry, nobody knows the count. The answer is then a 503. A 200 with `null` was rejected, because a program would take it for 0.

The producers use `wait=counted`, and not `wait=visible`, which would allow one batch for each version. For a million lines, `send_lines.py` sent 602,000 to 675,000 a second before, and 584,000 to 597,000 after
(three alternating runs on a busy host, of a release build against a development one).
