# Checking the list a fourth time

Five testers who had written none of the code each took a part of f8820fe for about an hour. **Random faults again lost nothing and gave no wrong answer. Reading the code, and following the operator's pages, found about forty bugs.**
Most of the losses had one shape: a view that is the only record of its input is suspended or given up for something that is not its fault.

## The recorded histories

Each node and broker was a process in its own network namespace, on real Kafka. The clients and the checker were new, and the reference was DuckDB. The host's load average was 100 to 190.

| seed | records a second | kind | records | faults | answers compared | calm p99 before and after, s |
|---|---|---|---|---|---|---|
| 77002 | 100,000 | all faults | 19,241,911 | 34 | 13,540 | 6.5, 2.4 |
| 77003 | 5,000 | TLS, users and shuffled plans | 950,994 | 29 | 9,456 | input refused, 3.4 |
| 77004 | 20,000 | hasty faults of nodes | 4,786,536 | 99 | 11,190 | 1.8, 3.4 |
| 77005 | 100,000 | mostly brokers and disks | 27,833,982 | 42 | 18,941 | 1.7, 1.4 |
| 77006 | 100,000 | all faults | 17,822,561 | 24 | 12,632 | 1.6, 4.7 |
| 77007 | 10,000 | TLS, users and hasty faults | 3,575,615 | 116 | 33,513 | 0.8, 2.9 |
| 77008 | 3,000 | every clock an hour ahead for 16 s | 156,816 | 1 | 7,363 | 1.0, 0.9 |
| 77009 | 100,000 | all faults | 25,175,871 | 37 | 17,550 | 3.3, 1.4 |
| all | | | 99,544,286 | 382 | 124,185 | |

The faults were kills, pauses, cuts of some and all links, empty, old, overlaid, damaged and foreign disks, wrong clocks, added and drained workers, and full outages. Hostile users, cancelled writes and new views ran throughout.
The checker objected to all 14 lies that were put into a record.

No acknowledged record was lost, no answer was wrong, and no version went backward. These promises were broken:

- Eight of the sixteen calm periods missed 2 s. That looks like [starved nodes](bug-starved-views.md), but it was not proved, since there was no quiet host.
- [Every gateway was unready while a view resynced](bug-unready-in-a-resync.md).
- [Transactions failed beside definitions](bug-transaction-beside-definitions.md).
- With every clock ahead, versions' times were ahead too, [as is known](bug-most-clocks-ahead.md).

These runs set no memory limit, and never took the checkpoint store away. That is where the others found their losses.

## The other testers

| part | what was run | what was found |
|---|---|---|
| The operator's tools | About 65 runs, 30 million records and 400 steps or faults | [Missing workers](bug-missing-workers.md), [an unmounted disk](bug-unmounted-archives.md), [an unfinished copy](bug-unfinished-copy.md), [an emptied store](bug-lost-origin.md), [a worker without the store](bug-worker-without-store.md), [false instructions](bug-false-instructions.md), [five small departures](bug-operator-departures.md) |
| The core | About 38 runs, 11 million records, 400 faults and 170,000 answers | [Losses by suspension](bug-lost-by-suspension.md), [a replaced policy](bug-replaced-policy.md), [a renamed view](bug-renamed-twice-read.md), [slow catching up](bug-slow-catching-up.md), [a limit above a critical view](bug-limit-above-critical.md), [leaving a shared view](bug-suspended-while-leaving.md), [a neighbour's error](bug-neighbours-error.md) |
| Clients and connectors | 1.5 million records, 112 faults and about 9,000 comparisons | [Debezium's LSN](bug-lsn-order.md), [a compacted deletion](bug-compacted-deletion.md), [misread values](bug-misread-values.md) and [upserts](bug-misread-upserts.md), [truncation](bug-captured-truncation.md), [a cancelled COPY](bug-cancelled-copy.md), [sessions](bug-session-leftovers.md), [swollen messages](bug-swollen-messages.md), [a gateway without the log](bug-copier-without-log.md), [unfinished uploads](bug-unfinished-uploads.md) |
| The latest fixes | 31 runs of half-full workers, 120 races of definitions, and 284 deletions from topics | Three more cases of [missing workers](bug-missing-workers.md) |

A sixth reproduced what the others had only suspected: [rounded means](bug-rounded-means.md), [mixed types](bug-mixed-types.md) and [a redirected producer](bug-redirected-producer.md).

Other testers then attacked the fixes. They broke the first form of most of the larger ones, and each page says how.
