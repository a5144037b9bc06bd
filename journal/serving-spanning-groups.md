# Serving groups that span cells: the drift, the CPU and the second round trip

**Decision.** Readers net and sort their own updates, parts travel as columns, and a version's second round trip overlaps the
next version's first. In an aged view, the gateway's dearest version fell from 101 ms of CPU to 63. With 12 ms added to every
message, overlapping took the median staleness from 198 and 158 ms to 177 and 135. The skewed feed still cost workers 1.35 times
what the uniform one did, where the target needs about 1.18.

`task_peaks` missed three targets that `peaks` met, and [its reads](serving.md) were behind all three. The 32-core host
was **shared, at a load average of 40 to 170**, so we went by counts and CPU clocks, and ran old and new side by side.

The `dashboards` example now draws its keys by traffic, as the benchmark does. That made 27 of its top-20s span cells, where one had.
It can also measure again as the view ages:

    cargo run --release -p skewproof-serve --example dashboards -- --loaded 85 --versions 400 --repeats 1 --gap 470

## Why staleness drifted

Over ten minutes p99 rose from 110 to 202 ms. We had five suspects, and the first four were wrong or minor.

| suspect | what we counted |
|---|---|
| More and more suspects in the tally | It followed 152 groups at second 12, and 80 to 164 ever after. |
| Passes over a larger state | All cells together took 40 to 50 ms a version, from second 12 to second 530. |
| Pauses in workers, for checkpoints or growing tables | On 200 workers, applies of over 6 ms of CPU were 898, 28, 132, 130 and 101 in the first five minutes. We stopped that run there. |
| A dashboard on a busy machine, whose rows all change with each of its events | Real: such dashboards held 3,100 rows at second 70 and 7,600 at second 530. But this explained only the p95. |
| **One version in fifty** | Jobs send their events in turn, so all the busy ones do within 20 ms, every 1.25 s. That changes `matches` in **every spanning part that the gateway holds**. |

Those parts grow from about 12,000 to 26,000: each hot job adds 20 groups near the top, of 130 parts each, and machines collect
rows. The gateway reads them on one task, and every dashboard waits. A pause in each 1.25 s sets the p99.

We nearly missed it. The means were flat, and we took the worst version for an artefact of the example's long steps.
We saw it only after fixing the fourth suspect, when the worst version had hardly moved. Its cause is inferred from the feed's
schedule and from its size, 1.3 MB, which is that of all the parts held.

| the gateway's CPU ms for a version | second 95: mean, most | second 575: mean, most |
|---|---|---|
| rows netted and sorted in the round | 9.2, 45 | 14.5, 101 |
| by their readers, and lists shared between cells (24bf6c8) | 6.6, 41 | 11.4, 97 |
| parts as columns (7c519f9) | 8.8, 45 | 7.9, 63 |

The first two rows ran side by side, and the third later: the host was slower at its second 95 (the cells took 33 ms against 26), and faster at its second 575 (25 against 33). The first already has part of 40bea65. Side by side at second 65, columns took the most from 39 to 29.

- **Readers net and sort their own updates**, on their own tasks. The round only lists old rows and new, and the second copy of each result is gone.
- **Parts travel as columns**, and are swapped into place. Each had cost three allocations, made on one thread and freed on another.
- **A large slice goes last.** Its reports are not even read until the top-Ns are published. The table does not show this gain, as it counts all the work.

**This makes the growth smaller, and does not remove it. We have not repeated the ten-minute run.** To remove it, a group's sides
should be sent once, and not multiplied into each of its parts. That needs the plan to show that a side is the same in all the
group's cells, and one cell chosen to report it. It was not built.

## What spanning costs the workers

With 64 workers, 16 dashboards, five versions a second and no quota, we took the workers' CPU seconds from second 10 to
second 29 of a feed of 2M events/s. Both feeds ran at once.

| | `corvane` | `uniform` | ratio |
|---|---|---|---|
| e921ffd | 30.6 | 21.2 | 1.44 |
| 40bea65 | 25.3 | 18.8 | 1.35 |
| 7c519f9, with a faster join too | 21.3 | 15.8 | 1.35 |

**The target needs about 1.18, and is still missed.** The journal had blamed following suspects. That was a small part.

- **The tally's floor is so low that most rows pass it.** Each then walked the plan's tree of loans, and looked up its ceiling.
  Spans are now a table, and two bytes for each entry say under what score it is no news.
- **Every cell follows every nominee, and nearly none has it.** That is some 55 groups a version, in 200 cells. A cell now keeps only a digest,
  in one table for all watches, and looks for all the keys at once. If two digests collide, a part comes unasked and counts as a nominee.
  The random test passed 1,000 seeds with digests of two bits.
- **A sieve of bits** in front of that table and the watches' saved 5 to 19% of the cells' time.

On 200 cells, reads fell from 47 ms a version to 26, in runs that were not side by side. What is left has no peak. In that young view a version
showed 11,000 to 18,000 entries to the watches against 700 on `uniform`, for first sides, new ceilings and followed parts.
We estimate that reads are half of the remaining gap; the rest is in the join, page faults and the second round's messages.

## The second round trip

A version needs a second round to all cells, because a new leader's other parts may be anywhere. Let `W` be the first round, which includes
waiting for the version, and `R` the second. Rounds were serial, so a record could wait `2(W + R)`. We built one of five designs; the rest are reasoning, not runs.

| design | what it would gain |
|---|---|
| An index of each group's cells at the gateway | Little. A round of 100 ms has about 200 nominees, which lie in nearly all cells. And the index is as large as the view. |
| Completions ride in the next first round, with one reply | Half the messages, but a top-N waits a whole `W` more: `3W`. |
| Ask for an older version, which is already applied | Part of `W`, for a guess at how late workers are. A wrong guess loses. |
| Workers push every version | The most, perhaps another `R/2` beyond ours. But a completion must then be answered for each version that the cell has passed since, and a slow gateway gets more messages. |
| **The next first round goes right behind the second** | `R`. It sends no more for each version, and nothing early unless a later version has been cut. |

The price is that cells have moved on when the second round returns. A selection that needs a third passes over that version, and the next is then served the old way.

We delayed every message between nodes by 12 ms, and ran both ways side by side, twice: 16 workers, 150,000 events/s, 64 dashboards, 32 s.

| | p50, ms | the median second's p99 | p99 | versions published |
|---|---|---|---|---|
| serial | 198, 158 | 347, 245 | 527, 843 | 424, 464 |
| overlapped | 177, 135 | 320, 215 | 535, 659 | 720, 843 |

So it gains one round trip, as expected. It publishes more versions too, so the gateway used 5 to 7% more CPU in all.

The random test now reads versions late: 2,000 seeds asked ahead 5,400 times, and opened a watch 1,400 times meanwhile.
But **it passed with either of two guards removed**: not releasing rows while asked ahead, and ignoring a reopened watch's old reports.
The first now has a test of its own, which gets a wrong row without it. The second has a test that those reports are ignored,
but we know of no wrong row that it prevents: 3,000 more seeds passed without it.

As first written, the random test let a late reader pass over any number of versions. It now allows no two in a row, and fails
if overlapping is never held back. It has 480 seeds instead of 400, so that it checks no fewer versions on time than it used to.

Polls of a spanning row also ask all its cells. By our count that is 11,000 requests a second beside the subscriptions' 14,000. We left them.

## `deep`, after its preload

Counted, and not fixed (`--feed deep --shrink 5 --cells 40 --loaded 0 --versions 70 --version-ms 20`). A usual version costs the cells 41 ms.
But a count under 8 is its own band, so each of a deep job's first events has all its rows looked at again: 0.9 to 1.5 s, and 6 to 14 MB of
new ceilings. The young view is also flat, so the tally opened three more times, at over 1 s each. At full size that would be about 6 CPU-seconds
in every 1.25 s, for the feed's first ten. Wider bands for small counts are the next thing to try.
