# Faults of topics and their formats that are still open

Testers (models) found each on real processes, with no fault injected. The scripts are in [`reproductions`](../tests/known_issues/reproductions/cases.txt), and their headers list more cases than the suite runs.
Only the two `real_` ones use Debezium itself. The others write its events by hand, with a mock of the registry. Causes are from reading, and paths are under `crates/front/connectors/src`.

| Script | Cause |
|---|---|
| `real_debezium_keys` | Under `REPLICA IDENTITY USING INDEX`, Debezium makes up a primary key of 0, which is believed. A message without a key skips `compare_keys`. |
| `real_flattened_debezium` | `Half::of` reads only a whole event's position and `op`. `Event::of_row` heeds `_deleted` for every writer. `is_of_postgresql` needs a field that the advised `add.fields` leaves out. |
| `key_update_without_lsn` | The halves of a key's update are paired by their LSN, which MySQL's events lack. |
| `avro_keeps_stand_ins`, `avro_forgets_its_types` | The transcoder gives `Changes` no schema, so each check that needs one is skipped. It also escapes the first character of bytes, which hides the stand-in. |
| `protobuf_nulls_become_zeros` | A field without presence is written as its default, and nothing doubts that in a Debezium event. |
| `rename_breaks_debezium_fields` | The meaning of `__lsn` and `__ts_ms` goes by the column's present name. |
| `rename_fills_from_other_field` | `RENAME COLUMN` now reads the topic again, and an old message is read by the new name first. This came with [the second readings' fix](bug-second-readings-undo-rows.md). |
| `junk_ends_wait_for_schema` | One message with an unknown schema uses up the wait for every schema. |
| `odd_rows_change_a_table` | `__deleted` and `_deleted` accept different truths, and `{}` is a row of NULLs. |
| `stream_counts_twice` | `is_held` goes by the topic's present `cleanup.policy`. |
| `large_binary_keys_stall` | Not traced further than to keys above 2^24. |

## Cures that are written, and not merged

Commit 99ef32be, which is in the history but changes no file, has declarations at `CREATE`, reads that stop when a table is proved wrong, and cures for most of the scripts above. It has their tests, manual and journal pages.
The connectors' Rust tests and most topic tests passed on it. Clippy refuses one long function, and the other crates' tests, the simulator and these scripts were not run. Its declarations will also refuse these scripts' `CREATE`.
To use it, apply `git diff 32c88a6c 99ef32be`. Commit 008fc29c has an untried stop for views that an upgrade could not renew, which needs it.
