# Expiry inside the cells

**Decision.** A cell keeps each key's partial aggregates by the time at which they expire, in *panes* beside the key's total. We also built the
alternative, a stored row for each key and step that is retracted when its step leaves. On the `lifecycle` feed with a ten-minute range,
panes took **1,216 MB against 1,825 MB** for `peaks`, and **1,423 MB against 1,975 MB** for `task_peaks`. Their join took 21% and 18% less CPU time,
and expiry itself half as much. Neither copies a view or sends anything, and the coordinator no longer knows that ranges exist.

On a cluster of 200 workers, a range cost **1.16 times the CPU** of the same view without one. In the join alone, on one core, it costs 1.8 to 2.2 times, where the
aim was 1.5. And a step is not a mere switch, as we had meant it to be: it does work in proportion to the rows that it changes.

Every time on this page was taken on a shared 32-core host with a load average of 100 to 225. Sizes can be trusted. Times can be compared
only with those of the same table.

## The problem

A step used to [rebuild the whole view](ranges.md) without its oldest records. At the full feed that doubled 29 GB at every step, rewrote the next checkpoint in
full, and stopped other builds. If the copy was late, the time of every view waited for it. Steps had to be a second or more, so a plain `now()` was refused.

## The two ways

Both rest on the code that lets rows leave a cell, so there is one mechanism for subtracting, for maxima that fall, and for freeing rows.

**Retracting a step's rows.** The step is a variable of the stored row, and an extra node sums it away. A step scans for the rows that have left, and empties them.
It takes forty lines. But each record is hashed into two tables, and each row has its own key, index entry, links and place among its parent's candidates.
It is in commit f438d43, "Expire records inside the cells, by retracting the rows of each step".

**Panes.** The tree is the one that the view would have without a range. Under each stored row is a short list of panes, each with 16 bytes of header and a payload.
A record that is on time finds its pane first in the list. A step sums a row again from the panes that are left.

`one_core VIEW --feed lifecycle --rate 100000 --shrink 20 --range 600 --seconds 840` is a model of the feed at a twentieth of its size. The runs without a range
last 640 s, so that they hold the same records. All eight ran at once, with optimisation and without assertions in the join. Times are nanoseconds for each event.

| view | way | state, MB | router | insert | expire | slowest version, ms |
|---|---|---|---|---|---|---|
| `peaks` | no range | 609 | 29 | 110 | | 14 |
| | retracting | 1,825 | 55 | 342 | 27 | 468 |
| | panes | 1,216 | 57 | 279 | 13 | 348 |
| | panes, as kept | 1,213 | 40 | 255 | 13 | 340 |
| `task_peaks` | no range | 801 | 29 | 156 | | 18 |
| | retracting | 1,975 | 55 | 374 | 30 | 507 |
| | panes | 1,423 | 54 | 316 | 16 | 417 |
| | panes, as kept | 1,418 | 37 | 288 | 17 | 431 |

So a range costs 1.99 and 1.77 times the bytes, where retracting cost 3.0 and 2.5. That holds for this feed, whose tasks have 1.2 panes each. With a one-minute range
they have about two to three, and the ratio is above two. Most of the extra time is not in the panes. It is in the tree above them, which must replace a term
where a view without a range only adds to it.

We did not carry expiries up the tree, so that the root factor too would have a payload for each step. That needs no retraction, and makes a step a true switch. But every row
of every table would vary in size, and a plain `now()` would give a hot group one part for each record. That is an argument and not a measurement.

## Why a step is not prepared ahead

We meant to compute each row's next value ahead of the step. But subscriptions and views on views must still be shown every row that changed, and the rows must still
be written, so the version of the step would have stayed linear in them. What can wait is spread instead: emptied rows leave their indexes and chains over the following
versions. The rest runs in slices, so it delays no other view. It costs about 0.6 µs for each task that leaves, which on 200 workers is some 20 ms each for a step of 50 s.
On a few workers, or with long steps, the wait is longer in proportion. Shorter steps shorten it.

## On the cluster

`bench --workers 200 --feed lifecycle --range 1m --retention 2m`, at 2M events/s with 400 dashboards, for 35 to 45 s after the range had filled. Every run was exact.
Compilers kept the host's load above 150, and even the run without a range was several times staler than on a quiet host, so these are no verdict on freshness.

| view | state | cores: workers, all | p50 | p99 | p99 after a step: median, worst | resident memory, peak over median |
|---|---|---|---|---|---|---|
| `peaks`, no range, its first 62 s | 2.1 GB at 60 s | 5.4, 9.5 | 102 ms | 567 ms | | |
| `peaks` | 4.6 GB | 6.7, 11.1 | 129 ms | 1,231 ms | 345, 1,311 ms | 1.26 |
| `peaks`, with the change below | 4.5 GB | 6.6, 11.1 | 128 ms | 1,055 ms | 331, 603 ms | 1.26 |
| `task_peaks` | 6.5 GB | 9.8, 13.6 | 883 ms | 2,575 ms | 1,439, 2,431 ms | 1.17 |

**Two wrong guesses.** We expected the steps to set p99. But the worst seconds came every 14 s, with the checkpoints and the peaks of memory, and not every 5 s with the steps.
The kernel's zeroing of new pages headed the workers' profile. A page of panes has no keys, so each held its alias's whole table until it was saved, and the cell
copied every page of that table that it wrote meanwhile. We blamed that, and a checkpoint now copies out the keys that it needs at its start. The peak did not move.
The view without a range has the same peak, of about 4 GB or 20 MB for each worker, so it is probably the buffers in which a blob is encoded. We kept the change,
because the copying that it avoids grows with the state, but no run shows a gain from it.

In `tests/views/test_ranges.py`, the cells' state fell from peaks of about 200 MiB to a flat 68 MiB, and checkpoints from 140 to 43 MiB. That test passed eight of eleven runs on this
host, at loads of 60 to 220. Two runs, started together, found too few rows in range at one version, which is what happens when the test's own feed falls seconds behind the clock.
We could not reproduce that, and did not keep the output of the third failure.

## Smaller decisions

- **The router's cost was the expression.** `to_timestamp(ts / 1e6)` is decimal arithmetic, at about 0.7 µs a record. A time that never falls with its column has an interval of that
  column for each step. The router finds its ends once, by bisection with the expression itself, and then needs two comparisons. All that a range adds to a router is now about 10 ns a record.
- **A plain `now()` is a step of one microsecond.** A hot key then has a pane for each record, and summing them again at each version would be quadratic. Past 64 panes, a row's list becomes an
  ordered map. Counts are subtracted, and a maximum is read from the values that no later one beats.
- **Finding what is due needs no entry for each pane.** Chunks of 64 slots are filed under their earliest expiry. At first a chunk was reused once half of it was free. A test with mixed lifetimes
  then showed over a fifth of the slots empty, so a free quarter is now enough.
- **Reusing memory was not enough.** An existing test requires the state to fall once the feed stops, and it is right: a memory limit that had been reached would never have cleared.
  Tables now reuse their lowest free rows first, and give back pages that have drained.
- **Expiry writes to no page of panes.** A list ends by its length, which is in the row. So a step does not make the next checkpoint rewrite old pages, and a cell that restores one ignores what has expired.
