# A review of the decoders, and a second of ALTER

A model that wrote none of this code read it for ways to lose data or answer wrongly, and forced its suspicions on real processes. Each fix in the first two tables has a test that failed without it.

## Losses

| Sequence | What happened | The fix |
|---|---|---|
| A retention is made longer, a view with a range is replaced, and it is later suspended. | It had inherited records that the log lacked, but its range was now within the retention. So nothing was held for it, and it was lost without any fault. | A view holds until its stream has a whole retention of history again. |
| A column is renamed, and `ALTER TABLE SET` reads the topic again. | Every old message lacked the new name, so the column became NULL in every row. Messages that were only late lost the field too. | The column also takes its former names. A second reading is refused if a name has meant two columns. |
| `ALTER TABLE SET` comes while `ADD COLUMN` is still building. | It was accepted. By the code, the other statement then puts the old options back, and copying stops for good. | `55006` |
| The store is gone, and a view passes its limit before it has been saved again. | It was suspended, which dropped its only copy. | It is spared, and its input is refused while it lags. |
| A table copies nothing for longer than `delete.retention.ms`, as after a restore. | Kafka dropped a tombstone, and the row stayed without a word. | The rejects say so. |
| Kafka drops a moved key's tombstone during a second reading. | The deleted row came back without a word. | The same. |
| A process forks with a Python producer, or threads share one. | They used the same numbers or the same queue. | A child takes a new name, and threads take turns. |
| A Python producer ignores unknown fields, loses an answer, and a `NOT NULL` column is renamed. | It took the 400 as proof that nothing was saved, and freed the numbers. | The records stay pending. |

## Wrong values

| Input | What happened | The fix |
|---|---|---|
| Spark's Parquet with the usual last day, 9999-12-31 | The library wrapped its nanoseconds, and 1816-03-29 was saved. | INT96 is read as microseconds. |
| Two nested Arrow streams in one body, or any two in a file | The second was left out, and the answer was 200. | Refused |
| A table's path leads into Debezium's string of JSON, or into its placeholder. | The column became NULL. | Rejected |
| A path leads into a JSONB column that CSV or Parquet gives as a text. | The same, though JSON gave the value. | Refused |
| A stream takes both `payload` and a field of it. | Every message was rejected, for having that field twice. | A converted record names its columns. |
| Avro keys that differ by nanoseconds | Two rows became one. Only numbers were checked for that. | Rejected |
| A key moves, and its second producer's clock is behind. | The older change won. | Debezium's `source.ts_ms` must agree. |
| Bytes for a JSONB column, or a NULL in a nested dictionary | A string of hexadecimal digits, or an empty text | Refused, or NULL |

## Choices

**Sparing a view.** A store that is down cannot be told from one that is gone, and the typical loss begins with hours of the former. Sparing only once the loss is certain would cover a few seconds.
The price is that a slow view can have input refused during an outage of the store. As with held input, keeping data outranks keeping views apart. Views that the log can rebuild are not spared.
The first version also spared a view whose own last save had failed. A lagging view is never saved, so one failed save could have had its input refused for ever. It also counted a slow checkpoint, which mere load can cause.

**Dropped tombstones.** No design gets back what the topic has dropped. Stopping the table would turn a doubt into an outage, so it is reported as offsets lost to retention are.
Reporting every hole would be noise, since transactions and harmless compaction leave them too. So a table notes how long its backlog has waited, and asks for the topic's settings if it has one.
At first it noted only when it last copied, which missed a table that keeps copying but is far behind. It now compares its place with where the partition ended at earlier times. The messages' timestamps would be simpler, but producers choose those.
Remembering the scan's tombstones would prevent the second case, but only until the gateway restarts, and it would be a second mechanism.

**Bytes that look like digits.** Avro and Protobuf become JSON, with bytes in base 64, so the bytes `d7 6d f8` filled a `BIGINT` with 1234. Refusing all quoted numbers would refuse real strings of digits too,
and passing each schema on would make a stream parse every message twice. The first character of such a string is now written as an escape, which leaves a text the same, and by which the decoder knows it.

**Jumps of the clocks.** After a day, a wrong jump could not be undone. No answer is wrong then, but a view refuses reads for the shorter of the jump and its range, which could be a month.
A doubt that never ends would keep 100 GiB after every restart. It now lasts at least as long as the refusal would. Only a unit test covers this, since running time cannot be hurried.

## What held

- For seven minutes, 15 views took versions in strides, with trimmed input and rows that froze constantly. Meanwhile columns and priorities changed, views were replaced, suspended and unshared, nodes were killed, and backups were restored with more partitions. Every read after a visible write was exact.
- Of 18 replacements that were chosen to tempt inheritance, three inherited and were right, and the others were refused. A suspended view survived a shorter retention, a first one and a replacement.
- 4,032 reads with bound parameters of many types, in two zones, gave the same with a remembered plan as with a fresh one.
- By the code, a decimal in base 64 is rejected until the table vouches for its scale. Channels, pins and the worker's half of strides were read, and nothing was found.

## What remains

- While the store is lost, a view [can still lose its only copy](bug-deferred-only-copy.md#what-remains).
- Plain rows carry no time but their producers'. If those clocks differ and a key moves, nothing in the topic shows it.
