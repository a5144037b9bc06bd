# Checking the fixes

Each fix of [the bugs](README.md#bugs) was attacked by someone who had not written it. Most of those attacks found something, which the bug's page tells.
One fix, for [large statements](bug-statement-in-parts.md), was taken out again as a result.

## The outside reproductions

People outside the project had written 79 reproductions of faults. They were run on a build with assertions, on a busy host, before the fixes (359581d) and after most of them (910751d).

| What they provoke | Cases | Held before | Held after |
|---|---|---|---|
| A lost record | 26 | 14 | 26 |
| A wrong answer or an untrue reply | 10 | 4 | 10 |
| A crash or a stall | 17 | 5 | 10 |
| An attack | 12 | 9 | 12 |
| Another broken promise | 14 | 6 | 11 |

One of the 26 had to be adapted. It pauses a guard at its last check before an election, which it knows by the guard's requests, and there are now more of those. These ten did not hold:

| Cases | Bug |
|---|---|
| 4 | [A node that reaches only some of its peers](bug-partial-links.md) |
| 2 | [A large, quiet key](bug-collapsed-key.md) |
| 1 | [Subscribers that stop reading](bug-stalled-readers.md) |
| 1 | [A subscribed `COUNT(DISTINCT)`](bug-distinct-watch.md), whose gateway passed the 2.5 GB at which the reproduction kills it |
| 1 | [New views delay trimming](bug-new-views-keep-log.md) |
| 1 | [A backfill's memory](bug-backfill-memory.md), which is cured. The reproduction counts its own restart of the cluster as staleness. |

## What full runs of the tests found

| Failure | Cause |
|---|---|
| `a_step_is_what_the_expression_gives...` | The fix for [failing keys](bug-failing-keys.md) hid time buckets from the code that finds them by comparison. |
| `test_sql_writes_do_what_they_do_in_postgresql` | The fix for [moved keys](bug-moved-keys.md) called several NULL keys duplicates, where PostgreSQL refuses the NULL first. |
| Three tests of `test_readme.py` | The run was [a background job](bug-test-races.md), in which Ctrl-C is ignored. |
| `test_every_acknowledged_record_survives_killing_everything` | A killed node [lets go of its lock before its ports](bug-ports-after-a-crash.md). |
| `test_every_command_is_run_here` | A line of the README's known issues was indented by four spaces, which is how that test knows a command. |
| The scenario `shuffled-plans`, once, at a load average of 300 | The views fell behind, input was refused, and producers that give up left records that never showed. Kafka's own heartbeats timed out too. Every answer was exact. We put it down to the starved host, and changed nothing. |

## After the last fix

At 9e4c734 the reproductions gave the same verdicts, except that one of the two for a quiet key held. No change explains that, so it counts as chance.
[The check of the promises](checking-the-list.md) was repeated there on new seeds, in four runs with 1,198,989 records and 42 faults, and found no violation.

## What tests of the later fixes found

The second set of fixes was attacked in the same way. Merging them broke these tests.

| Failure | Cause |
|---|---|
| `test_a_damaged_leader_is_read_round_and_named_until_it_is_replaced` | A new header of each entry [had no checksum](bug-shifted-batch.md), so damage to it was not reported. |
| `test_a_wait_and_an_insert_last_as_long_as_no_version_holds_their_records`, once | The test [went on before its router had stopped](bug-late-pause.md). |
| `logical_types_follow_the_schema_or_else_debeziums_defaults` | It expected [the guess that was the bug](bug-misread-changes.md). |
| `test_peaks_over_a_range...`, once, at a load average of 280 | Input was about 8 s behind the clock. Whether the feed or the engine lagged is not known. `scripts/test` runs it alone. |
| `a_broker_with_a_slow_disk_stands_aside...`, once, at a load average of 150 | [A real stall of the controllers](bug-slow-controller.md). |

At 30fe1ef, 75 of the 79 reproductions held. Two did not: a broker that only brokers reach, and the backfill's memory, which counts its own restart. Two gave no verdict: the paused guard, which holds once it is adapted, and the subscribed `COUNT(DISTINCT)`.

## What tests of the third set of fixes found

| Failure | Cause |
|---|---|
| `the_stored_encoding_changes_only_with_its_number` | The fix for [cascades](bug-cascade-without-force.md) added a field to something that snapshots hold. It is now left out of them. |
| `merger_tests.rs` | Two fixes met, and a large group's work was no longer counted. |
| `test_kafka_silent_broker.py` | Its relays had not followed a change to the class that they extend. |
| An upgrade, by hand | [Two new refusals applied to old logs too](bug-refused-on-replay.md). |
| A full run of 30fe1ef | It was stopped after 47 minutes, at a load average near 280. It was still in the simulator's tests, and none had failed. |
| The scenario `overload`, once, beside two full runs | Its search for the capacity left a backlog on the workers' one core, and no sample showed in the 19 s that it then measured. It offered three times nothing, and blamed the cluster for showing no records. Versions and other streams went on throughout. It now measures again. A reviewer who had not written that found it as strict for everything that is promised, and stricter in CI, where a capacity of nothing used to pass. In the reviewer's run, refusals of 13 to 29 s were ordinary. |
| `test_kafka_complaints.py`, in a full run of f8820fe and once more | [The harness's client reported a record as delivered that no broker had taken](bug-inferred-acknowledgement.md). It now keeps one request in flight, as Skewproof does. |
| `test_column_types.py` | A new refusal of cut-off spaces went against SQL's rule, which that test asks for. The refusal was undone. |
| The simulator's `chains`, seed 91 | [A new rule for a refused `RESUME`](bug-lost-by-suspension.md) also suspended a view whose checkpoints were lost, which should fail. The rule was narrowed. |
