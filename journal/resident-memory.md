# A worker's resident memory

**Decision.** A worker measures what its process holds beyond its cells' newest rows, and lowers their budget to leave room for the highest recent peak. A cell that is behind keeps only the versions that are still held.

All figures are single runs of a debug build on a busy host. The settings were chosen from these same loads.

## The problem

A model-run study saw workers hold 1.8 times their limit once rows froze, and 9 times a small one. The limit counted only the cells, which were given three quarters of it.

This load shows it: one worker of 600 MiB takes the head start of `bench --feed lifecycle --view both --critical --rate 10000 --shrink 200 --range 2h`, as fast as it can.

| Before any change | Resident peak, MiB | After this many events |
|---|---|---|
| As it was | 1,180 | 33 million |
| Without checkpoints | 1,050 | 16 million |
| Without huge pages | 880 | 17 million |

The study blamed the pages that are copied for a checkpoint, and so did we. But the run without checkpoints was no better, so there are several causes: old versions, waiting input, and what the allocator keeps, too.

## The options

| Option | Why not |
|---|---|
| Count each of those | The allocator's part cannot be counted, and the next mechanism would be forgotten again. |
| Always give the cells half the limit | It is too little in a bulk load, and it would freeze views that fit well. |
| Save first the pages that have been copied | Freezing and reused rows write nearly every page within a second or so, long before they could be encoded. This was not tried. |
| **Measure the overhead, and allow for its peak** | It follows a peak, so a sudden new one can pass the limit. But overhead grows with the state, so a worker that fills over hours has seen it well before it is full. |

The overhead leaves out the cells' free rows. Otherwise it would rise as rows freeze, and the budget would sink to its floor. The budget sinks slowly, because a cell that is far over it stops its version to freeze.

## How hard to press

The aim was the limit plus 10% and 200 MB. The first settings had a ceiling of the limit plus 5% and 128 MiB, and let the budget sink to a quarter of the limit. These runs all have the next section's change too, except those "before".

| Limit | Build | Resident peak, MiB | The load |
|---|---|---|---|
| 600 MiB | Before | 1,220 | 37 million events in 96 s of CPU time |
| 600 MiB | The first settings | 870 | 33 million in 57 s |
| 600 MiB | **Plus 320 MiB, and no less than half** | 1,105 | 42 million in 90 s |
| 300 MiB, two workers | The last release | 663 | 40 million in 79 s |
| 300 MiB, two workers | Before | 850 | 40 million in 70 s |
| 300 MiB, two workers | The first settings | 660 | 41 million in 219 s, at a load average of up to 490 |

About 35 MiB of each peak is the program's own file. The first settings nearly met the aim at 600 MiB. But at 300 MiB they made the load three times as costly, and still missed it.
Some 300 MiB of the overhead stayed however little the cells held, so the budget sat at its floor, where the busy rows did not fit. Slowing a view threefold is worse than that memory, so the gentler settings were kept.

By its formula, the ceiling is then within the aim from a limit of 2.6 GiB up, and **the aim is missed below that**. What those 300 MiB are was not found. Huge pages and the buffers of packs are the suspects: one checkpoint that wrote 160 MB came with a peak of 150 MiB.

## Where the overhead is

A trial build counted the live allocations by size, under [the load of a later entry](patches.md). The worker's limit was 600 MiB.

| MiB | Resident | Allocated | Counted by the cells |
|---|---|---|---|
| Between checkpoints, after the head start | 804 | 434 | 371 |
| During one, in the head start | 1,026 | 748 | 422 |

- **Most of the standing overhead is the allocator's.** mimalloc keeps a table's pages in runs of 4 MiB, and frees a run only once all of it is free. A cell that copies a page keeps the new copy, so each checkpoint presumably leaves holes among the old ones.
- A checkpoint in the head start held 200 to 250 MiB of copied pages, and uploading its packs took 150 to 270 MiB more for under a second. Old versions took up to 120 MiB.
- **Huge pages were a wrong guess.** Without them the peak was 1,120 MiB against 1,165, and the floor 714 against 738.

With patches, a steady load copies few pages, and the peaks are 844 to 915 MiB. A bulk load still writes over half of most busy pages, and reached 1,029 MiB. So the aim of 851 is missed by up to 8%, and by a fifth or more in a bulk load.
Giving the copy to the snapshot, and not to the cell, should avoid the holes. That was not tried.

## A view whose busy rows do not fit

Two workers of 48 MiB joined two streams on four million random keys. The view lagged, its input was refused, and yet its state went on growing, from 139 to 294 MB. After 60 s it was suspended, took in eight million more records, and was being built again.

- **The growth was old versions.** A cell kept what the cut of the version in hand said to hold, which was true when that version was cut. It now goes by the newest cut that it has, as a cell that had kept up would. In the same run the state now stays at 55 to 110 MB, with one sample at 185. That run had the first settings, so its budget was also lower.
- **Suspending it helped nobody.** With its input refused, its backlog had an end. Such a view's time now starts again whenever it has applied a version. One that stops altogether is still suspended, and so is one whose streams go on for other views. A unit test forces that, since the second run never lagged by 60 s.

It is still slow, at some tens of thousands of records a second, since each thaws rows from three blocks. A later run of 207 s took 20 million records on workers of 48 MiB. Its input was refused for moments, and it was never suspended or rebuilt.

## What remains

- Nothing was measured through a recovery, or at a limit of 4 GB.
- Checkpoints wrote each changed hot page every time. [Patches](patches.md) have since ended that.
