# Declaring how a topic is written

**Decision.** What a message does to a table is a function of the table's definition and that message. A value is read by its schema or by an option, and one that could still mean two things is rejected with the option's name.
`ALTER TABLE ... SET` adds an option, and the table then copies its topic again.

## The problem

A copier [learned from the messages that it had met](bug-unclear-events.md) whether decimals were digits or base 64, whether keys were JSON, and which columns held arrays. It saved none of that.
So `"1234"` was 1234 before a restart and -2658824 after it, and two gateways could disagree. Fifteen tests were expected to fail. Three more faults had the same root, that something absent was filled in:
another tool's envelope became a row of NULLs, a tombstone missed its row if the message's key was spelt otherwise, and times were taken for PostgreSQL's microseconds whatever their source.

The tests showed that no rule could do. Four pairs of them sent the same bytes to the same definition, and wanted different rows: an array and then a null, which was a true NULL in one test and an unchanged array in the other. One of each pair passed, and the other was a known issue.

## Options

| Option | Outcome |
|---|---|
| Save what was learned in the topic's notes | Rejected. Restarts would agree, but the first unclear message is still guessed, and so is each after a connector's settings change. |
| Require schemas | Rejected. They are larger than the rows, many deployments turn them off, and they settle neither keys nor nulls. |
| One option that names the source, such as `source = 'mysql'` | Rejected. Units depend on each column's precision, and decimals on the connector's settings. |
| Choose the unit of a time by its size, among those that `source.connector` uses | Rejected, though it would have spared most users an upgrade step. 1714557600123000 is May 2024 in microseconds, the year 56302 in milliseconds and January 1970 in nanoseconds, and real columns can hold each. The test with Debezium sends the first two. |
| Stop copying at an unclear message, until the table is altered | Rejected. Nothing would need copying again, but one stray message would stall a table and all its views. |
| One option for each question, and a reject where it is open | Chosen. |

Only an unclear message is rejected. Base 64 that is not digits needed no option at first, but [its scale was a guess](review-of-topics.md). `0` and `1` for a boolean, and a time of 0, have one meaning and need none.

## Keys

A put is rejected if its message's key reads as another key of the table. Rejecting only the tombstones that find no row was tried on paper: a compacted topic is full of those, and the four bytes of the integer 825373492 are the text `1234`, which finds the wrong row.
A key that cannot be read as the table's at all is let through, since its tombstone is rejected itself.

In a table [with another key than its source's](bug-other-key.md), the copier used to look for zeros, and trusted deletions once it had met an update with its old row. Now it compares the row that the event would replace with the message's key.
That is exact if the table has the source's key among its columns. Otherwise a deletion needs `replica_identity = 'full'`.

Two things still look at the message before: a tombstone that repeats a deletion, and the insertion that ends an update of a key. Debezium writes each as one unit, and a copier that starts between the parts reads the first again.
The second has the header `__debezium.oldkey`, but the engine in our own tests is run by a relay that drops headers, so the shared LSN is used too. A wrong guess: the LSN alone took a deletion and a new insertion of one key for such an update, when neither had an LSN.

## Getting the rejected changes back

The rejects keep only 400 bytes of a message, so the changes must come from the topic.

| Option | Outcome |
|---|---|
| Apply just the rejected offsets | Rejected. Each would undo any later change of its key, and values that were misread would stay. |
| Copy again under a made-up topic id | Rejected. `skewproof.producers` would show each partition twice. |
| Copy again in a new block of generations | Chosen. No stored note changes its form, and an unaltered table is in block 0, so an upgraded one goes on from its position. |

A gateway that has not heard of the `ALTER` could save an old change after the new copier had passed it. So the new reading's first entry takes all the numbers of the earlier ones, and the duplicate filter discards what comes later.

## Streams

A stream reads prefixes, envelopes and units with the same code. A message with several objects needed more numbers than its one offset. They come from a further producer for each span, with 17 bits for the index, so stored positions keep their meaning.

## Checking

The tests run Debezium against PostgreSQL, enveloped and flattened, with and without schemas. The same four forms were run once by hand against MySQL 8: those with schemas were right at once, and the others after the `ALTER` that their rejects named.
SQL Server's events are built from Debezium's documentation. No real one was run.

## The cost

A table of 36e11a6 whose times have no schema rejects its rows until it is given `epoch`. While a table copies again, its rows pass through their earlier states.
An undeclared null in a `JSONB` column makes its fetch wait for the one before it and read its rows, which the learning had avoided. A backlog of 300,000 such updates in six partitions took 9.7 to 10.6 s,
against 5.5 to 5.9 s without that column, in three runs of a development build on a busy host. The optimised build of 36e11a6 took 3.7 to 4.2 s for either. Like builds were not compared, so the cost of the merge and of comparing keys is not known.

The path for offsets that were saved without notes is gone too. Only formats before 25 had those, and 36e11a6 refused them.
