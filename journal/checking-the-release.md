# The outside reproductions on 0.2.0

A model ran all 371 outside reproductions on a release build of 1689766b, nine or ten at a time, on a host that other checks kept overloaded.

| Class | Held | Broken | No verdict |
|---|---|---|---|
| A loss or a wrong answer | 212 | 0 | 3 |
| A stall, security, or another promise | 142 | 10 | 4 |

The first class was run again on the tests' build after the last two fixes, of flattened deletions and of the pager's clock. Again 212 held, and none was broken.

## Those without a verdict

| Script | Why | Then |
|---|---|---|
| `kafka_one_disk epochs-file` | Its unacknowledged write now waits for a marker, and never reaches the log. | A copy that appends to the leader directly held. |
| `python_interrupts twice` | The second interrupt now comes during `flush`, where the script does not catch it. | A copy that flushes again held. |
| `latest_behind_an_open_transaction` | `CREATE` now waits for the transaction, which the script ends only afterwards. | A copy that ends it on a timer held. That copy also holds on fed8c1fc, so it shows little. |
| `update_shifts_columns` | It ran out of time. | It held on a quieter host, twice. |
| `late_drop`, in the second run | The gateway that it had paused was gone when it came to resume it. | It held in 23 more runs. **We do not know what ended that process**, since its log was not kept. |
| `varchar_beside_char_changed`, two cases | It looks for a heading that the changelog does not have. | The step that it wants is there, under fed8c1fc. |
| `more_workers` | Input is never refused for ten seconds in a row, which its set-up needs. | Not adapted, so adding workers to a full cluster was not checked. |

A tester (a model) that had not adapted the three copies judged their verdicts as strict as the originals'.

## Those that are broken

Nine of the ten are [known issues](../docs/known-issues.md): `wide_rows_in_one_page` (two cases), `copy_refused_after_alter` (three), `subquery_fails_on_dropped_rows`, `future_record_forgotten`,
`plain_view_unreadable_after_upgrade` and `memory late`. The last has `peaks` stale after a whole restart beside a view that is far too large. That was 20.7 s here. On a quieter host it was 12.1 s, and 7.6 s for fed8c1fc, in one run each.

The tenth is `new_views_keep_log`, whose log was one segment larger than it allows. On an overloaded host it failed in two runs of three, and in the one run of fed8c1fc. It held on a quiet one.

## Freshness under faults

[The independent check](checking-commits-and-sick-nodes.md) missed the promise of 2 s in most calm periods, while the load average was over 140. That left open whether the host or the engine was slow.
We ran its embedded scenario again on 1689766b with seed 15, at 115,000 records a second for 300 s, with little else running. It found no violation, and the calm periods' p99s were 0.46 and 0.53 s. The Kafka scenario was not repeated.
