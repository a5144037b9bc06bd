# Fences: appending before the names are confirmed

**Decision.** A gateway appends a producer's records at once, and only their answer waits for a marker. A definition that takes a name away puts a fence into the input, and the order of each partition decides which records came in time.

## The problem

- A batch waited for a marker before its append, which was [one of three trips through Kafka](where-the-time-goes.md#the-wait-for-a-marker): 29 ms at the median, and 72 at the p99.
- That wait did not even make the names safe. The append came later still, so [confirmed puts were lost](bug-put-lost-by-rotation.md) at a rotation.
- Copies of one numbered batch [counted in two streams](bug-hedged-copy-enters-new-table.md).

## The design

1. The control state has an *epoch*, and a request in the input log carries the one under which it was read.
2. The announcement of a definition that renames a relation, or renames or drops a column, raises the epoch. Its gateway appends a fence to every input partition, and only then decides.
3. The duplicate filter turns away requests for that stream which come behind the fence with an earlier epoch.
4. Once its records are durable, a gateway reads back a marker. A fence is appended only after its announcement, so if the marker shows none, they have entered. Otherwise it asks the router, and reads and appends again what was turned away.
5. The deciding entry says where the fences are. Readers of that stream wait for a version that holds them, as they do for a decided commit.

A definition that fails leaves a fence that harms nobody, since gateways take up the epoch when its announcement closes.

## Choices

| question | choice | why not the other |
|---|---|---|
| Where are names checked? | By the filter, from the partition's own entries. | A router that checked its catalog would decide by when it read. A replay would have to know the catalog at every cut, and could not run ahead of the cuts as the filter does. |
| What does the answer wait for? | A marker that is begun after the append. | The router's verdict on every batch, or a cut, would stop all answers while a router or the leader is replaced. A marker that runs beside the append can miss a fence that overtakes the entry. |
| Who waits for the cut that holds a fence? | Readers of that stream. | Inside the announcement, every statement would wait for it, and a backlog of 2 s would make a rename impossible. If only the renaming session waited, another could copy too early. |
| Does `DROP` or `ADD COLUMN` fence? | No. | One must be able to drop while the log is full. The newest cut at the drop serves instead: records in it have entered, and nobody can have read the others. A request that was read before an `ADD` means the same after it, but for the names below. |
| A table's columns change when its copy is built, long after the definition. | Meanwhile its records wait for a marker first, as all did. | The leader ends the copy by itself, and appends no input. |
| What happens to a channel's batch that is turned away? | The gateway keeps its body, and saves it again. | Refusing it would be simpler, but a channel without numbers would see failures at every `ALTER`. |

## Copies of a batch

| option | against |
|---|---|
| Numbers belong to the name, and pass to its next relation | A job that fills `staging` from number 0 and swaps it in would silently lose its second load. |
| The same, unless the producer has started again at 0 | Requests may come in any order, so this too can discard new records. |
| **A batch names its relation** | It protects only programs that do so. |

No gateway can tell a late copy from a new load, so only the last is exact. The fence makes it cheap: the old relation's numbers are final, and one question to a router says whether the batch is saved there.
Our producers name the relation by themselves. They stop doing so when they use numbers again, since the old relation would then be found to hold a new load.

## What the first form got wrong

A tester (a model) found five faults. Each has a test in `test_rotation.py` or `test_python_hedging.py`, which was seen to fail without its fix.

- Records whose stream had been dropped by their marker were always saved again. But they may have been read and copied, so a table that was rebuilt had them twice. The control state now keeps the cut of each drop.
- A `relation` was the stream's id. When a swap was undone, a late copy that had been told 409 elsewhere entered after all. It now also counts the stream's renames.
- A late append to a dropped stream whose fence was forgotten entered the router's filter. The batch was then called saved, and was lost. Only a filter that has the fence now answers.
- After `ADD COLUMN "CPU"`, a late gateway gave that field to `cpu`. A new column with capitals or a dot in its name now raises a fence.
- Python let only a hedge's 200 end its wait, so the first batch after a rotation waited for a paused gateway.

## Cost

A rename takes one more append, to every partition at once, and fails with `57P03` if one of them cannot be written. An entry gains two bytes for each section.
A channel keeps each body until its answer. An answer takes the same two trips as before, in the other order.
