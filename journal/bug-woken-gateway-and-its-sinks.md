# A gateway that woke made its sinks lose and repeat changes

**Found** by two testers (models), one from a record of clients' requests and one by reading. It probably explains the sink that had once announced a gap for no known cause.

Each case freezes a sink's gateway until another has taken the sink over, and then lets it go on.

| How it showed | Cause |
|---|---|
| A quiet sink announced a gap after a pause of 6 s, and could lose a row. | The successor reported versions as saved without adding a record, so the trail moved on. The first gateway noticed takeovers only by records. It could not retrace from its old place, and gave up every version up to the newest. |
| About 15 of 30 short-lived rows were never sent, and **no gap said so**. | A gateway within a gap reported each new version as saved. The successor had ended that gap. |
| A late change came twice, under two numbers. | A delivery added no record, so the first gateway could still set aside what the second had delivered. |

## Fix

A gateway now says only what it has read or written itself.

- The journal knows whether it is in a gap, and a gap's end is a record even if no row has changed. Until its own such record has entered, a gateway reports no version as saved.
- Before it first sends, a gateway adds a record. Its predecessor's next record then fails.
- Before it announces a gap, it looks whether the cluster has that version as saved, and if so reads the journal again.

| Option | Why not |
|---|---|
| Check the journal's end while waiting for room | It is done too, but alone it only narrows the race. |
| Have each report name the journal's end | The control state does not know that end. |
| Add a record at every takeover, before any report | A report about versions that a gateway has read is true whoever runs the sink. A thousand quiet sinks would write a thousand records. And two gateways that both claim a sink would interrupt each other every two seconds, so that no longer retracing could end. |

**Cost.** A sink in a gap now keeps its trail, checkpoints and input, for the five minutes that any lagging sink may. A takeover with a backlog takes one more record.

## What remains

A request that a frozen gateway had already begun can reach the receiver between its refusal of that change and the gap for it. The change then comes again, with `late`. No sender can prevent that. A receiver that ignores a late change which it has kept is safe.

The tests are in [`test_takeovers.py`](../tests/sinks/test_takeovers.py), and force the order with signals.
