# The overall top 50 of `task_peaks` falls behind in a long run

**This is halved, but not shown to be cured.** In the crowd's two minutes, the median second's p99 fell from 3.3 to 1.6 s. The last minute's p99 fell from 5.2 to 2.9 s,
which is still over 2 s. Both runs had only 16 cores of a busy host. [Their figures](one-busy-host.md) are on another page.

**How it shows.** [On ten machines](ten-machines.md#fifteen-minutes-without-a-range), at 2 million events a second, the dashboards of the overall top 50 had a p99 of 4.3 s, and 5.3 s in the fifteenth minute.
On one host it began after 13 minutes.

**The cause.** The crashing job's `matches` on ordinary machines grow with the fourth power of time, and then overtake the fiftieth row. Tens of thousands of those groups are
[nearly tied](near-ties.md), and thousands exactly, so no tally can tell them apart. The gateway follows up to 88,000 of them, and all their parts change in every round. Two things made that too slow.

- Thousands of groups join the crowd each second, but a round trip completed only about 560 at first. A version took four to seven steps, each over the whole crowd.
  A version that needs a third round trip is skipped if the next has been asked about ahead, so **every second version was never published**.
- Replacing a part, and merging a group, each waited for a chain of cache misses.

**The fix so far.** A search [completes](../crates/engine/serve/src/gateway/tracker/following.rs) as many suspects at once as it follows already, and the gateway
[asks for its groups' memory](../crates/engine/serve/src/gateway/warming.rs) a batch ahead. Neither can change an answer. With 88,000 groups in nine cells, a version cost
the gateway's thread 0.35 s instead of 0.9, in a build with assertions.

**Margins.** A crowd's groups are [no longer followed](many-readers.md#near-ties), unless they tie exactly. The rest of this page is from before that, and the whole run has not been repeated.

**What was left.** A round over the crowd still takes 0.5 to 0.9 s, so the top 50 is about 1.5 s stale. [A stall of a second in the whole cluster](bug-periodic-stalls.md) then takes it past 2 s.
The work is still in proportion to the crowd. We rejected two cures on paper. A precision of 128 leaves up to 75,000 suspects in a model of the feed, and would announce most changes of a young view.
Sending only the scores of a crowd's parts needs a second kind of following in the protocol.

**The tests.** Two tests in [`crowds.rs`](../crates/engine/serve/tests/reads/crowds.rs) count the round trips and check that no version is skipped. Both fail without the fix. No test measures the cache misses.
[`test_known_issues_full_size.py`](../tests/known_issues/test_known_issues_full_size.py) is the whole run, and is still expected to fail. It is too large for `scripts/test`, which skips it.

**The cost.** A search that follows over 512 groups may follow up to twice as many before a tighter threshold clears them. No format or message changed.
