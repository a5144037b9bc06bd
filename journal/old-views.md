# Why an old view is stale

**Decision.** A ranking finds a row's scale before it looks at the row, and drops the reminders that a later look has replaced. Checkpoints stay as they are.
**A `task_peaks` that is 15 minutes old still misses its p99 of 150 ms by far.** Its top 50 by `matches` is what is late. That was [mended later](late-multiplication.md).

## The problem

With `--head-start 15m`, the p99 had gone [from 4.6 to 11 s](stages-of-staleness.md#an-old-view), and ordinary seconds had 0.4 to 1 s.
We suspected checkpoints, which had a third of one short profile, and huge pages.

So we traced one run from the moment that its dashboards open, which is 15 s before measuring begins. It had 2M events a second and 10 × 20 workers, on a quiet 32-core host.
It had the changes below, except those to scales, to pages and to the routers' cache. It was exact, with 37 GB of state in 51 GB of memory, and a p99 of 2.7 s.

| what | at the start | from 20 s on |
|---|---|---|
| A cell has applied a version | a median of 3 to 97 ms after the cut | 11 to 18 ms, and at worst 154 |
| The shared lane has published it | a median of 0.5 s, for the first 8 s | 37 to 85 ms |
| The top 50 by `matches`, in its own lane | at worst 3.7 s | mostly 250 to 640 ms |
| A checkpoint writes | 1.6 GB | about 0.75 GB, and once 2.4 |

**The late start is the opening of that one search.** It scanned for 5 s to find a threshold, tried three precisions, and then moved to a lane of its own and began again.
Whatever is left of that after 15 s becomes the run's p99, so a small change in speed can double it. We found no commit to blame, and did not bisect.

**The ordinary seconds are that search too.** They fit the [crowd of near ties](bug-top-drifts.md) that forms at this age.

## A wrong guess: checkpoints

A checkpoint does not cost in proportion to old state. It writes the pages that have changed, and late readings change all those of the last minute and a half.
In a model of a tenth the size, the checkpoints after a head start wrote 323, 118, 82 and 63 MB. The first holds minutes of the feed.
Compression had 5% of the workers' time around that one, and 1% later. So we neither lengthened the interval nor stopped compressing. We did not time huge pages apart.

## What we changed

- **Scales first.** A row whose sides had not been probed was bounded by the greatest count of any machine times that of any job. So a scan worked out nearly every entry in full.
  It now probes the sides in a batch, and tests the row again. An entry's sides were also probed twice.
- **Outdated reminders.** A group of the crashing job is under seven heavy keys and two sides. Each look at it added nine reminders, and each of the old ones brought another look.
- **Slack for whole groups.** Only parts had [slack](reminder-slack.md). A whole group near the threshold was looked at after every change.
- **Packed rows.** The gateway unpacked every changed row to count the lines, and then again to write them. One spanning group also made it unpack all of a selection's changes.
- **Smaller pages for a successor's scan**, which no reader waits for. A young view changes its precision at about 35 s, and the other dashboards waited while the gateway read 256,000 ceilings at a time.
- **No walks over all pages or versions**, which measuring a cell and sealing a heavy key both made. They had 3% of the workers' time in the model of a tenth.
- **One encoding of rows that go to many cells**, and one copy of them in a router's cache.

The last three were not timed by themselves.

## What each gained

These are thread CPU times in ms, from single runs side by side on a busy host. Differences of a fifth are within the noise.

| | before | outdated reminders | slack | both | and scales first |
|---|---|---|---|---|---|
| `crashing_job --age 900`: watches, a version's mean | 17.1 | 17.0 | 14.0 | 11.4 | |
| the same, p99 | 187 | 196 | 159 | 174 | |
| `dashboards --feed lifecycle --loaded 28`: opening, all cells | 11,599 | | | 12,237 | 7,773 |
| the same, a version's mean | 162 | | | 173 | 136 |
| the same, with every cell replaced | 3,851 | | | 4,019 | 4,495 |

The last row may be the price: where most rows pass the second test too, their sides are probed once more.

All the changes together ran beside eb9b913 in a model of a twentieth, with a head start of 15 minutes. There was one pair, on a busy host, and both were exact. Their plans differed.

| | seconds to a first threshold | workers' cores | gateway's cores | p50 | p99 |
|---|---|---|---|---|---|
| before | 4 | 0.68 | 0.72 | 345 ms | 1,631 ms |
| after | about 1 | 0.49 | 0.57 | 165 ms | 519 ms |

An earlier pair, without scales first, showed almost no gain in cores: 0.74 against 0.70 for workers, and 0.70 against 0.69 for the gateway. Its median fell from 891 to 603 ms.

## What is left

- A part in the crowd is looked at each time that half its slack is used, so about seven times for each ceiling. Announcing a ceiling once three quarters are used would halve that, for a third more announcements.
  We do not know whether the cells or the lane's one thread is the limit, so we left it.
- When a heavy key leaves its band or has a new maximum, all its 50,000 groups are looked at in one version. That is the p99 of 170 ms above, which the job's cells share.
- A selection that moves to another lane scans the view again.
