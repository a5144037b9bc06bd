# Sinks that lost changes, or stopped for good

Found by the tester of the system's edges, and by a trial as an on-call team. The sink's author found the huge row while reading the code.
The common cause: a delivery could only succeed or fail, and every failure was taken for a passing one.

| Symptom | Cause | Fix |
|---|---|---|
| A Kafka receiver lost 636 to 867 of 1,001 alerts. | librdkafka sends the next batch after one is refused. | `enable.gapless.guarantee`, with one request in flight. |
| 80 stuck sinks stopped a healthy one. | They shared one producer's queue. | Each delivery borrows a producer for itself. |
| Changes came out of order after a topic grew. | The key's hash moved. | The catalog records the partition before the first delivery. |
| A compacted topic kept 11 of 210 changes. | One key. | A key for each change, on such topics only. |
| A 413, or a row over 1 MB, was sent for ever. | No answer had a meaning. | Halve the batch, and at last [set the change aside](#giving-up-was-a-loss). |
| A row of 36 MB stopped its sink. | Its journal record could not be saved. | Rows over 11 MiB become gaps. |
| One host's 0/0 silenced all hosts. | The sink's subscription ended. | A second lane reads under `skip`, after a gap that has the error. |

## Options that were not built

None of these was measured.

- **A producer for each topic.** Sinks would share batches, so one could be blamed for another's large message. One for each sink costs several threads each.
- **Kafka transactions** need further rights, and receivers that read only what is committed.
- **Choosing the partition at `CREATE SINK`** leaves stored sinks without one.
- **A key for each change on all topics** breaks receivers that filter by the documented key.
- **Always reading under `skip`** never learns of the failure. Switching a whole lane would hide the failures of other views of one shared view.

## Giving up was a loss

The first fix dropped a change after 30 s of 400 or 422, if the receiver took an empty list. One wait served a whole backlog. A tester then showed four faults:

- Behind one bad row, a change that was refused for one second was dropped. The last release would have delivered it.
- One row still stopped a sink if the receiver answered it with 500, if it refused empty lists, or if it hung up on a large body.

Better rules cannot mend both kinds, since no answer proves that the next attempt will fail too. So the decision is no longer final.
The journal records that a gap has taken the change's place, keeps the change, and later gives it a new number. A wrong guess now costs order, and not the change. That lets 500s, hang-ups and timeouts count as refusals too.

| Choice | Why |
|---|---|
| The record is saved before the gap is sent. | Otherwise the next gateway sends the change under its old number. The receiver ignores it as a repeat, and answers 200. |
| A retry gets its number from the journal, so each failed one costs a gap. | A retry under an unsaved number could be applied twice after a takeover. |
| The probe repeats a change that was taken. | A receiver whose database is down still takes an empty list, and some healthy ones refuse it. |
| The probe is not a later change. | A receiver that takes it ignores the earlier one for good. |
| The waits halve. | A full wait for each change never catches up with a bad row that keeps changing. One shared wait punishes brief refusals. |
| A row's later changes go aside too. | A removal that overtook its addition would leave an alert firing. |

A table of ten rows was rewritten 30 to 40 times a second for 170 s, and a webhook in Python answered 500 to one key. The cluster was then killed, and the webhook mended.
Every change arrived exactly once, the last of them 13 s later (91,870 changes in one run, and 125,650 in another).
The sink got past 5 bad rows a second when it halved full batches, and 14 when it began again from 1 KiB. Those were single runs under load averages of about 240 and 80 to 150, so they show little about that change.

## Sinks that pushed each other into gaps

Once a gateway's sinks held 1 GiB, every limit fell to 1 MiB, so sixteen large sinks put a pager with 2 MiB of rows in a gap. The large sinks now get equal shares.
A limit that does not depend on the other sinks at all would let their number end the gateway, and with it every sink.

## What remains

- Bad rows that come faster than that delay the good ones, until the backlog is full. Each costs a search and two saved records.
- A receiver in an outage may still take repeats, because it knows them from memory. Its changes are then set aside, and come late.
- The receiver is not told when a view's failure ends.

## A view that changes its provider

The simulator's `mixed` seed 167 had a sink begin one version late, with no gap. Its view had just changed over to a shared view, which was not yet prompt and so had left that version out. A sink that was behind such a change could miss a short-lived row in the same way.
A sink now reads the former provider up to the change, if the new one has left out a version that the former took.

One run with kills had a single gap, whose log was not kept. Reading the code found only the causes that the manual lists, such as retracing for over two minutes, so it is unexplained.
