# Tests on a busy host

[The suite](faster-tests.md) took 26 minutes on an idle host, and failed or overran on a busy one. A design review by a model named the causes.

| cause | cure |
|---|---|
| Clippy and the simulator ran at the lowest priority, yet had to finish. | They have the usual priority, and run beside the build. The simulator starts once its program is linked, while DataFusion's last crates leave most cores idle. |
| A stall of 1.5 s evicted a worker, and one of 3 s had input refused, in tests about SQL. | `SKEWPROOF_GRACE_SECONDS` lengthens the limits of suspicion, eviction, quarantine, takeover, lag and admission. Only the modules in `tests/faultless.txt` get it. |
| All end-to-end tests waited for the fault scenarios, which need the disk. | The listed modules have their folders in memory, and run beside the scenarios. |
| A hundred fresh seeds could refuse an innocent change. | Fixed ones took their place, and were withdrawn: a tester (a model) judged that less strict, since the suite no longer explored. |
| Two planted bugs no longer applied, and nothing said so. | They are planted again, and lint checks that all apply. |

## What was decided against

None of these was built.

- **The simulator at the usual priority, where it was.** Its 16 threads would have competed with the fault scenarios, which go by the clock.
- **Grace by default, with a mark for fault tests.** A forgotten mark would silently weaken a fault test. A forgotten line in the list costs only time.
  Whole modules are listed, because their tests share a cluster. So a test without faults gets no grace if its module also has one with them.
- **No wait for spare cores.** Most modules still have production's timing, and without the wait they [starve each other](faster-tests.md#what-was-tried).
- **A `Timing` value that every role is handed.** Six uses decide whether a stall has consequences, so only those changed. Shorter periods of housekeeping would need the whole value.

## What was seen

Each figure is from one run, on 32 cores that nine builds shared, at load averages of 60 to 260. The whole suite has not been timed in this form.

- The 860 tests of the listed modules took 19 minutes on three pytest workers, and kept 490 MB in memory. Two failed, because the program had been copied without `skewproof-bench`. None failed for a stall.
- After its build, `quick` took 15 s for its seeds, 18 s for its smoke test and 14 minutes for Rust's tests. **The aim of five minutes on 8 cores is missed.** The tests `reads` of `serve` alone took 454 s.
- Building all 96 programs without incremental state took 36 minutes, eight at a time. Several tests' programs each take from two to six CPU-minutes to compile.
- The simulator's 36 tests took 3,520 CPU-seconds, and 547 s on 24 of those cores.

## Beside eight saturated cores

A run of 32ea5f58 shared eight of its cores with builds, at a load average of 200 to 290. Three tests failed, and none was changed.

| Test | What its logs show |
|---|---|
| The scenario `shuffled-plans` | A worker was replaced for being far slower than the others, which the scenario does not allow for. |
| A flood on a channel | The one worker's input waited over 3 s, so a batch got 429. Nine runs on a less busy host passed, three of them on 4063d60d. |
| Opening format 25 on Kafka | The test was slow enough to meet a suspended view's first retry. That came back although it is over its `memory_limit`, probably because its worker had not yet reported a size. Three more tries stayed suspended. |
