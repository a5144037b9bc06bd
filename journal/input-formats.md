# Reading what a team has

**Decision.** Every new format ends in one of the two decoders that we had. Parquet and nested Arrow become flat Arrow in a child process, and Avro and Protobuf become JSON.

## The problem

Tried as a new user would, Skewproof refused gzip, Parquet, JSON arrays, times as numbers, nested fields, Avro and Protobuf. A file of over 16 MiB needed a program.

## Parquet and nested Arrow

No body may end a gateway, and [Arrow's own reader could](bug-arrow-bomb.md). Parquet's is the same: it reserves what a page's header claims, up to 2 GB, and expands gzip with no limit.

| Option | Outcome |
|---|---|
| Check the sizes in the footer | Rejected. The pages need not agree with it, and an honest dictionary of one text of 1 MiB fills 1.9 GB in 1,900 rows. |
| A reader of our own, as for flat Arrow | Rejected. Parquet has many encodings and codecs, and nested types would add much to the reader that the main feed goes through. |
| A child process with limits on its memory and CPU time | Chosen. It holds for faults that we have not thought of. Children are kept, so a request pays for two pipes and not for a start. |

## Avro and Protobuf

A table's rules for events, keys and tombstones are written for JSON, and have had several reviews. Writing a message as JSON keeps them single. It costs printing each value and parsing it again.

Protobuf uses `protox` and `prost-reflect`. Avro has a reader of our own, of about 300 lines. The schema of `apache-avro` has no attributes on a `long`, and `connect.name` is the only sign that one of Debezium's is a time.
Schemas that Confluent's registry knows without being told, such as its decimal, are built in. The tests use Confluent's serializers against a stand-in for the registry. No real registry was run.

A registry that says "no such schema" is asked again after three seconds, and then the message is rejected. Waiting for ever would let five stray bytes stop a stream. Any other answer is waited for, since a wrong URL or login would otherwise reject a whole topic.

## `start = 'latest'`

If the first copier chose the start, what was written just after `CREATE` would be lost. If the time of `CREATE` chose it, producers' clocks would. So the gateway asks where the topic ends, and logs that with the definition.

## Loading a file once

| A producer for each | Fault |
|---|---|
| path | Tomorrow's export, at the same path, is discarded as a repeat. |
| piece, by its hash | The cluster remembers 50,000 names for 100 GB. |
| file, by its hash | If a bad row stops the load, the corrected file repeats all the rows before it. |

The last was chosen, with a first pass that only checks. It sends the file twice. In return a bad file saves nothing, and the gateway counts the records, so the loader need not agree with it about blank lines.

## What they cost

`benchmarks/formats.py` counts the CPU time of a gateway and its children, for records of six columns. These are the ranges of two runs over HTTP, with bodies of 20,000 rows, and of three for each topic, on a 32-core host.
A topic had a backlog of 20 million messages in 16 partitions, and its rate counts from `CREATE`, through one gateway.

| Input | µs a record | Million records a second |
|---|---|---|
| Arrow | 0.20 to 0.29 | |
| Parquet, or nested Arrow | 0.29 to 0.44 | |
| CSV or TSV | 0.8 to 1.2 | |
| A JSON array, or NDJSON, also in gzip or zstd | 1.2 to 2.2 | |
| Nested NDJSON | 1.6 to 2.5 | |
| A topic of JSON | 4.6 to 4.8 | 1.99 to 2.19 |
| A topic of Avro | 4.8 to 5.0 | 1.97 to 2.10 |
| A topic of Protobuf | 5.7 to 5.8 | 1.87 to 1.94 |

With bodies of 100 rows, sent one at a time, the gateway's idle work outweighs decoding: NDJSON took 12 and 21 µs a record in two runs, and Parquet 27 and 24. So those runs do not settle whether small Parquet bodies are within twice JSON.

A copier spends about 4 µs on a message, with no function above 8%: two consumers, their checksums, and decoding. So one thread cannot come near 2 million a second, and a backlog is [divided among more](../crates/front/connectors/src/lanes.rs). One thread was not timed alone.

## What is not guessed

A header with semicolons is refused with the parameter to add. Such files tend to write 1234 as `1.234`, so their owner should look.
Of 172 generated variants of three small files, two were misread in silence: a spreadsheet's blank row became a record of NULLs, and a space after each comma became part of each text. The first is now refused until the request says which it is, and the header settles the second.
