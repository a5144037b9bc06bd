# Sinks that lost changes, or stopped for good

Found by the tester of the system's edges, and by a trial as an on-call team. The sink's author found the huge row while reading the code.
The common cause: a delivery could only succeed or fail, and every failure was taken for a passing one.

| Symptom | Cause | Fix |
|---|---|---|
| A Kafka receiver lost 636 to 867 of 1,001 alerts. | librdkafka sends the next batch after one is refused. | `enable.gapless.guarantee`, with one request in flight. |
| 80 stuck sinks stopped a healthy one. | They shared one producer's queue. | Each delivery borrows a producer for itself. |
| Changes came out of order after a topic grew. | The key's hash moved. | The catalog records the partition before the first delivery. |
| A compacted topic kept 11 of 210 changes. | One key. | A key for each change, on such topics only. |
| A 413, or a row over 1 MB, was sent for ever. | No answer had a meaning. | Halve the batch, and at last send a gap with the change's number. |
| A row of 36 MB stopped its sink. | Its journal record could not be saved. | Rows over 11 MiB become gaps. |
| One host's 0/0 silenced all hosts. | The sink's subscription ended. | A second lane reads under `skip`, after a gap that has the error. |

## Options that were not built

None of these was measured.

- **A producer for each topic.** Sinks would share batches, so one could be blamed for another's large message. One for each sink costs several threads each.
- **Kafka transactions** need further rights, and receivers that read only what is committed.
- **Choosing the partition at `CREATE SINK`** leaves stored sinks without one.
- **A key for each change on all topics** breaks receivers that filter by the documented key.
- **Always reading under `skip`** never learns of the failure. Switching a whole lane would hide the failures of other views of one shared view.
- **Giving up a change after many 500s.** Nothing tells that from an outage. Such a sink stays `failing`.

## What remains

- 400 and 422 are taken at their word after 30 s. A receiver that gives them for a longer outage, and yet takes empty batches and gaps, gets gaps.
- A gap for a refused change is not in the journal. After a takeover, its number may be repeated with the change itself, which the receiver ignores.
- The receiver is not told when a view's failure ends.
- Once a gateway's sinks hold 1 GiB together, a sink whose view has over 1 MiB can still be put in a gap by the others.
