# Checking the list a fifth time

Four testers who had written none of the code each took a part of 6f620ed, and found 22 bugs. Seven more attacked the fixes, or checked the last build, and found 17. Twelve of those were caused by a fix.
**No recorded history lost an acknowledged record, counted one twice, gave a view's wrong answer or made a version go backward.** Staleness often passed 2 s, on a host that was heavily overloaded.

## The last build

The engine is that of 217a2e9, with assertions. Each node and broker was a process in its own network namespace, on real Kafka, and the references were DuckDB and PostgreSQL.
The producers offered 120,000 records a second. Through the faults **only 83,000 to 94,000 were accepted on average**, and in most calm periods about 114,000.

| seed | kind | minutes | records | faults | answers compared | calm p99 before and after, s |
|---|---|---|---|---|---|---|
| 99051 | all views, TLS, a shortened log | 11.6 | 60,035,647 | 67 | 21,415 | **11.4**, 1.1 |
| 99052 | all views, a broker that is gone for good | 11.5 | 57,377,935 | 70 | 28,303 | **67.1**, 1.3 |
| 99053 | few views, TLS, S3 | 10.8 | 61,266,554 | 66 | 21,900 | **17.1**, 1.3 |
| 99054 | few views, no fault | 1.4 | 9,928,793 | 0 | 8,872 | 1.1, 1.5 |

The faults were kills, pauses, slowed nodes, cuts of some and all links, empty, old, overlaid, damaged and foreign disks, damaged checkpoints, outages of the store, wrong clocks, added and drained workers, rolling restarts and full outages.
Hostile users, cancelled writes and new views ran throughout. These promises were broken:

- B6 in each first calm period, and with it A1, O1 and R6, since input was refused. The load average was then 165 to 250 on 32 cores. That points to [starved nodes](bug-starved-views.md), but does not prove it.
- F1 twice: [a node that starts while a file stands in its store's place](bug-file-for-a-store.md) ends.

The checker also objected once to the row by which `skewproof.errors` [says that a view lags](bug-errors-of-lagging-views.md), which is newer than the checker.
On a record of the build before, it objected to all 17 lies that were put in. It does not see fsync, sets no memory limit, samples the subscribers' versions, and misses a single read that is wrongly empty.
These rows were left to the project's own tests, or to earlier checks: B8, B10, I10, K9, R5, R12, H3, A3, A7, C2, C3, D4, D5, F7, X8, O2, O5 and O7 to O12.

## Earlier builds

| build | histories | records | faults | answers compared | calm periods over 2 s |
|---|---|---|---|---|---|
| 6f620ed, and the first fixes | 10 | 180,547,315 | 251 | 93,349 | 15 of 20 |
| 7fecf62 | 3 | 108,478,978 | 116 | 58,707 | 1 of 6 |

Four more on 7fecf62 count for nothing. Three were stopped when the build changed. In the fourth the rig failed before it had read the topics back, so it had no reference for them.

## The other testers

| part | what was found |
|---|---|
| The operator's tools | Views that were suspended for [old versions](bug-blamed-for-old-versions.md), [their own builds](bug-passing-memory.md) or [a shared view](bug-quota-of-shared-views.md), [readers of a suspended view](bug-readers-of-suspended-views.md), [critical shared views](bug-critical-shared-view.md), [a replacement's quota](bug-replacement-beyond-quota.md) |
| The core | [No grace after a quota's suspension](bug-lost-by-suspension.md), and [the sign of zero](bug-negative-zero.md). 128,000 answers through 158 faults were right. |
| Clients and connectors | [Inserted parameters](bug-inserted-parameters.md), [inner orders](bug-inner-order.md), [another key than the source's](bug-other-key.md), [flattened events](bug-unclear-events.md), [the default isolation](bug-default-isolation.md), [false reasons](bug-refused-spellings.md) |
| Every promise | [The errors of a lagging view](bug-errors-of-lagging-views.md) |

Other engines' SQL tests were replayed on 217a2e9 beside PostgreSQL. Of 12,969 cases 7,277 were exact, 5,691 were refused and none crashed. One differed: an `UPDATE ... FROM` in which several rows match, where PostgreSQL does not say which is used.

## The outside reproductions

[These](checking-the-fixes.md#the-outside-reproductions) were run once on 217a2e9, four at a time, on the same busy host.

| What they provoke | Held | Cases |
|---|---|---|
| A lost record | 25 of 26 | added_partitions, bad_clock ahead, bad_clock suspended, checkpoint_rot, compressed_kafka log, compressed_kafka topic, kafka_one_disk epoch-bit, kafka_one_disk epochs-file, kafka_one_disk first-segment, kafka_one_disk folder, kafka_one_disk former-cluster, kafka_one_disk older-segment, **kafka_one_disk paused-guard: no verdict**, kafka_outage overlay, kafka_rot input, late_drop, log_wire append, log_wire read, planted_witness planted, planted_witness reused, planted_witness symlink, stale_catalog misfiled, stale_witness old-disk, stale_witness unmounted, stolen_numbers, stolen_offsets |
| A wrong answer | 10 of 10 | cancelled_writes, copied_log, missed_progress, nan_max, session_settings, stale_gateway answer, stale_statement, time_parameters, view_answers, zoned_times |
| A crash or a stall | 17 of 17 | bad_link broker, bad_link gateway, bad_link router, bad_link workers, collapsed_key, forgetful_leader file, forgetful_leader old, giant_version unpaused, more_workers, poison_view, recovery_stampede, stalled_readers, starved_recovery polling, starved_recovery subscribed, unheard_worker, unwritable_output, wide_backlog |
| An attack | 12 of 12 | any_host, arrow_bomb, colliding_keys, crash_by_sql, hostile, kafka_ports_lock, leaked_secrets, readable_log, reparsed_sql, swollen_values bind, swollen_values insert, swollen_values read |
| Another promise | 13 of 14 | bad_read, bad_view cross, distinct_watch, failing_worker, false_ready, held_input, huge_text, idle_transactions, long_list, **memory late: broken**, new_views_keep_log, stale_catalog refused, stale_gateway request, undroppable |

- `paused-guard` knows a guard's last check by its requests, of which there are now more kinds. It held once its relay counted only the two kinds that it was written for. No other case was adapted.
- `memory late` saw 3.7 s of staleness, across its own restart of the whole cluster.
- On 6f620ed, `giant_version unpaused` had failed once at a load average of about 150: the views were 30 s behind. No change explains that it held here.

## What the fixes cost

Release builds ran by turns on an idle 32-core host, three times each. The table has medians and ranges. Later fixes were not measured.

    skewproof bench --workers 200 --feed lifecycle --view task_peaks --retention 2m --seed 110 --seconds 200 --check-rows 100000

| | 6f620ed | 04096fb |
|---|---|---|
| p99 | 409 ms (373 to 763) | 401 ms (391 to 403) |
| settled imbalance | 1.19 (1.14 to 1.19) | 1.17 (1.15 to 1.21) |
| events for each second of CPU time | 111,900 (107,700 to 116,600) | 111,400 (111,200 to 111,600) |
| the gateways' cores | 4.61 (4.43 to 4.69) | 4.72 (4.69 to 4.75) |

Every run took 2 million events a second, and was exact. They are too short to show [the drift](bug-top-drifts.md).

## Tests that were changed

Others reviewed the changes to older tests since 30fe1ef. Four were less strict than before. Two assertions on tombstones, and the tag of `SHOW`, are back. A topic that exists is again the only excuse in the test of Kafka's logins,
though the other tests still do not check that it is empty. The test of a broker that hangs up now also runs beside other tests.
One random view of `test_ranking.py` [spells out its ties](bug-inner-order.md), and the test now insists that it is the only one. The coordinator's tests of an outrun view no longer cover one that has no checkpoint.
