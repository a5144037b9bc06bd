# What a checkpoint costs a worker

**Decision.** A cell drops at once the pages that another cell will save, and spreads the rest evenly over the time that the
checkpoint takes, in small blobs. A blob of 512 kB used to hold a 20 Mbit/s link for 200 ms. The largest now had 118 kB, which
is 47 ms. The problem was found by reading the code, and no run isolates it.

[recovery.md](recovery.md) says what a checkpoint holds. This is about writing one without delaying versions.
It dates from when checkpoints were in the log; [checkpoint-store.md](checkpoint-store.md) says what has changed since.

## The problem

We found both of these by reading the code, and have no run that shows them apart from other delays.

- Each cell waited for its turn, up to 3.3 s, and then sent blobs of 512 kB. At 20 Mbit/s one blob holds a link for 200 ms,
  and every version waits for the slowest worker's answer. Some worker's turn is always running, for a third of the time.
- Under `task_peaks` every cell has all 150,000 machines, and only the first saves them. The other 199 still held those
  pages while they waited, so the next versions copied them, on all workers at once. Then they routed each row, to learn
  that it was not theirs.

## What we do

A cell drops at once the pages of an alias that it cannot be the first holder of. It spreads the rest evenly over the
round, about a page to a blob, each cell at other moments. Blobs grow back to 512 kB for large cells, because each waits
for the log. Whether a page has shared rows is found from fingerprints, and no longer by decoding what was just encoded.

We did not split pages among blobs, which would change the manifest, nor save only changed rows: at the full feed
nearly every live task changes between two rounds.

## Bytes on one worker's link

`task_peaks` on 200 workers at 2M events/s, commit d14964c. Checkpoints are from the fourth round of one 45 s run, with
`RUST_LOG=skewproof_worker::saver=debug`. Reads are from the `dashboards` example (`--loaded 58`) at 50 versions a
second, for one gateway, without envelopes or TCP. The link was not capped.

| | direction | kB/s | Mbit/s |
|---|---|---|---|
| frames, at 27.2 bytes a record | in | 272 | 2.2 |
| subscriptions' requests | in | 62 | 0.5 |
| their answers | out | 18 | 0.15 |
| a checkpoint while it is written (3.3 s in 13), median cell: 455 kB | out | 137 | 1.1 |
| the same for the cell that saves the machines: up to 986 kB | out | 296 | 2.4 |

The largest blob had 118 kB, or 47 ms of a 20 Mbit/s link. Checkpoints grow with the pages that change; the view had
1.9 GB of state here, and has 3 GB after ten minutes.
