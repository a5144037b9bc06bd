# Faster tests

`scripts/test` took 56 minutes on 32 cores. Its parts ran in turn, with six pytest workers, and each simulator test ran its seeds on one thread.
The parts now overlap. Tests that go by the clock wait for spare cores before they start, and the simulator takes what they leave.

Every figure here but the rebuilds is from one run, on a 32-core host that other builds were also using. They show causes, and are no benchmark.
The gain of each change by itself was not measured.

## What was tried

| arrangement | result |
|---|---|
| 14 pytest workers, with no other change, at a load average of 190 to 280 | 24 minutes and 15,500 CPU-seconds for the end-to-end tests. Eight failed, of which four are marked `alone`. |
| Every part at once | A load average of 520. An fsync took 4.4 s, brokers stood aside, and the first eight fault scenarios failed. Commit 713239e has this design. |
| 16 workers that wait for spare cores, and brokers that last for one module | 16 minutes and 10,600 CPU-seconds, for a tenth more tests. One failed for lack of CPU time. |
| Lint, Rust's tests and the fault scenarios first, and then the rest | The scenarios took 585 s and Rust's tests 903 s, so two thirds of the cores stood idle for five minutes. |
| **The same, but the rest wait only for the fault scenarios** | Chosen. |

**The wrong guess** was that tests which mostly sleep can be stacked freely. A cluster works at every tick of the clock, so a starved test takes longer and then needs more CPU time.
One seed of the random queries takes 11 s by itself, and took 216 s in the first run. A fixed number of workers is either too few or, for some mixture of modules, too many. So [a module starts](../tests/support/pacing.py) only when under 70% of the cores are busy.

**The disk is a second limit,** which CPU time does not show. Putting the tests' folders in memory would lift it, but the fault tests would then never meet a real fsync. That was not tried.

Smaller causes:

- An idle broker takes a sixth of a core, and each pytest worker kept three for its whole life. They now last for one module, and run without Java's optimising compiler.
- Simulated time waits for a slow thread, so the simulator's threads have the lowest priority. With more scenarios they became the tail of the run, so they now start at once, beside the other Rust tests.
- DataFusion's planner and functions took 90 to 130 s each to optimise, and see little data in tests. They are not optimised there.

Two more tests are marked `alone`, with their limits unchanged. One asserts that a read takes under 2 s. The other needs all of a worker's core for hundreds of inner views. Both also fail on 36e11a6 under load.

## Rebuilding after a change

Seconds for `cargo build -p skewproof` after one string in a function was changed, in three alternating runs on a quiet host of 32 cores:

| change in | 36e11a6 | d5fe3fa |
|---|---|---|
| the worker | 6.0, 5.8, 5.8 | 5.1, 5.0, 5.0 |
| the gateway | 9.0, 8.3, 9.3 | 8.2, 8.1, 7.7 |
| the SQL front end | 16.3, 16.0, 18.0 | 12.5, 12.7, 13.0 |

We had expected minutes for the last of these before [the compiler was split](splitting-the-compiler.md). Those 200 s belong to cold and release builds, and incremental compilation already hid them. A change to a type was not timed.

## DataFusion

A Cargo feature would have made two different programs with one name, and the README's build would still have linked it. So `bench` and `reference` run a second program, and the demo's feed has a crate of its own.
The price is one more file to copy to a load machine.

## The tests before and after

| | 36e11a6 | 0b97014 | listed by |
|---|---|---|---|
| Python | 1,651 | 1,893 | `pytest -c tests/pytest.ini tests --collect-only -q` |
| Rust | 548 | about 600 | `cargo test --workspace --tests -- --list` |

These names are gone. [A review](review-of-caveats-and-tests.md#changed-tests) by a model that wrote none of the changes checked them, and the tests whose bodies changed.

| why | tests |
|---|---|
| Renamed, or replaced by a test of the fixed behaviour | `test_a_deletion_cannot_name_the_hidden_key`, `test_a_new_leader_knows_that_a_worker_is_missing`, one case of `test_a_value_is_as_in_postgresql`, `test_a_view_can_be_resumed_after_its_retention_has_passed`, `test_a_worker_starts_while_a_file_stands_in_its_stores_place`, `test_an_array_of_doubles_can_be_set_to_null`, `test_flattened_events_without_schemas_are_read_as_debeziums`, `a_dependent_that_is_suspended_for_being_outrun_keeps_its_input`, `a_view_is_excused_until_a_while_after_it_has_applied_the_statement`, `logical_types_follow_the_schema_or_else_debeziums_defaults`, `what_statements_made_is_genuine_and_an_altered_view_is_not` |
| A suspended view's input is no longer given up after a time | `test_a_resume_that_is_refused_leaves_the_views_below_as_they_were`, `test_a_suspended_view_lets_the_log_be_trimmed_and_then_cannot_be_resumed`, `test_a_view_below_outlives_a_refused_resume_although_it_could_be_built_again`, `test_another_streams_retention_does_not_cost_a_suspended_view_its_input`, `test_nor_does_that_of_a_stream_that_is_created_after_the_suspension`, `test_nor_is_a_view_lost_that_its_owners_quota_suspended`, `a_lost_worker_is_missed_for_an_hour_whatever_others_restart`, `a_snapshot_of_any_size_keeps_the_lost_workers` |
| An error now takes back its whole string | `test_an_error_says_whether_earlier_statements_of_its_string_stay`, `test_an_error_warns_that_the_earlier_writes_of_its_string_or_pipeline_stay` |
| Copiers no longer learn from earlier messages, or read positions without notes | `test_a_null_is_not_doubted_in_a_column_that_has_shown_no_array`, `a_tail_that_a_build_without_notes_had_left_behind_is_reported_and_not_repeated`, `what_a_build_without_notes_had_copied_is_not_copied_again` |
| Expected failures for what a source never sends | The `TRUNCATE` and the NaN of `test_a_table_equals_its_source_or_rejects_the_event` |
| Only the first release's own code now replays format 25 | `a_marked_definition_is_checked_against_what_was_logged_before_it`, `a_plain_view_of_such_a_mixture_can_still_be_read`, `mixtures_of_types_that_postgresql_treats_otherwise`, `old_drops_and_discards_are_still_unconditional`, `only_a_marked_rename_is_followed_by_a_window_of_time`, `the_encoding_of_conditional_entries_is_pinned`, `the_stored_encoding_changes_only_with_its_number` |

## The cold build grew again

Between 22415ca5 and eb9b9139 the cold build went from 358 s to over 600 s, and a whole run from 27 minutes to about 37. Sorting the symbols of the release showed that 28 of its 90 MB of code were serde's decoders.

- **The decoder of control entries was compiled in several crates.** An `async` function is compiled where it is awaited, and one of them called the generic decoder. It now calls a plain function.
  The gateway's library fell from 23 to 12 MB, and the node's from 20 to 9 MB.
- **The upgrade's crate took over seven minutes to optimise** on a busy host, and the release waited for it. Its decoder has two wrappers, which multiply its types. It runs once, so it is no longer optimised, and gets a larger stack.
  The program grew from 175 to 199 MB. The cost to an upgrade with very many views was not measured.

**That gained less than we guessed.** The next two cold builds took 719 and 583 s, both beside other heavy work, and the first of those runs took 40 minutes. No build was timed on an idle host. **The target of 30 minutes is missed.**
In the first, everything of the server was ready three minutes before the end. The rest was DataFusion's last crates, which compile one after another on one thread each, and the benchmark that waits for them.

## What is left to gain

Five tests of `serve` each run on one thread for over a minute, and their binary takes 250 s. The scenario `overload` takes six minutes by itself, and the end-to-end tests wait for it.
The fault scenarios could start as soon as the server is built. That was not tried.
