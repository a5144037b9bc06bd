# Taking a range's step ahead of time

**Decision.** Before a step that ends many frozen rows, the worker makes a *shadow* of the cell, which shares its segments. The shadow takes the step in the background, and replaces the cell when the step's time comes.

## The problem

A frozen row that is in some result thaws in order to leave, and the version that takes the step waits for all of them. A model-run study of a 24-hour range, with a tenth of a production worker's rows, saw both main views stop for 4 s.
That makes about 40 s at full size, every two hours.

## The options

Only the last was built.

| Option | For | Against |
|---|---|---|
| Thaw the rows beforehand, and expire them hot | Little code. | A step of a production worker is 1.8 GB of hot rows, and expiring those still takes seconds. |
| Store a result as one part for each step, and drop whole segments | The step costs almost nothing, even in total. | Every read would merge parts, every write would keep them, and the stored format changes. A task that straddles a step must still thaw. |
| Work out beforehand which frozen rows die, and clear their bits at the step | No second cell. | A record that comes meanwhile can thaw a result without its terms. That needs a way back from results to terms, which [stopped this design before](frozen-rows-at-scale.md#a-ranges-step). |
| **A shadow** | It is exact for the reason that cells already are: the order of rows and of time does not matter. It is made of a snapshot, an attachment and an ordinary expiry, so it works for any join. Nothing stored changes. | The work is moved, and not saved. Input is joined twice for some minutes. Subscriptions must be opened again. |

The work itself is small when it is spread: 40 s in two hours is under 1% of a core. And the parts would not have spared the subscriptions, which would be shown millions of vanished ids at one version. Opening them again is cheaper than that.

## What it gains

This is one cell at a production worker's rate, in CPU time on a busy host, with one run each of a debug build. One step ends six million events.

    one_core task_peaks --feed lifecycle --shrink 200 --rate 10000 --range 1200 --steps 2 --seconds 1900 \
        --snapshot-every 10000000 --hot-mib 96 [--ahead]

| | The slowest version | All the work for the step |
|---|---|---|
| Without a shadow | 2,800 ms | 2.9 s |
| With one | 36 ms | 3.7 s |

That leaves out the input that is joined twice, and the opening of subscriptions. So here is a cluster of two workers of 300 MiB, with both main views and 40 dashboards. Each run was exact. They are single runs of debug builds at different times, and the host was less busy for the second.

    bench --feed lifecycle --view both --critical --rate 10000 --shrink 200 --range 1h --head-start 66m --panel-limit 50 ...

| | The p99 of the second after the step | The longest pause between versions |
|---|---|---|
| The last release | 2,607 ms | 2,577 ms |
| With shadows | 967 ms | 877 ms |

All four shadows were ready in time, so the rest is presumably the opening of subscriptions. That has not been profiled. In a third run, [a far smaller budget](resident-memory.md#how-hard-to-press) left the cells too little for their busy rows once it was halved. Two shadows were late, and the step took 9.9 s, at a load average of up to 490.

## What had to be settled

- **Memory.** A shadow copies the hot rows. So the cell first freezes down to half its allowance, held just under its limit all the way. Halving the allowance at once would make one version wait for all that freezing.
- **Old versions.** The cell stays on as the shadow's predecessor until its last version is let go. It first kept all its rows, and in a run under 600 MiB a slow read then failed with `snapshot too old`. It now keeps only the factors, since readers see nothing else.
- **Checkpoints.** A page is saved only if it has changed since the last checkpoint, and a shadow's pages have other rows under the same numbers. So all of them count as changed when it takes over. The shared segments are not written again.
- **Hot keys that move meanwhile.** The shadow sheds and gains the same rows as the cell. A survey of pages is good only for the cell that it was made in, so it notes which that was.
- **A shadow that is late** is finished by the version that takes the step, which is never more than the cell would have had to do but for the copy. One whose missed input grows too large, as in a bulk load, is dropped, and begun again when half the remaining time has passed.

## Views that read the view

At first such a view got no shadow. Its readers ask what has changed between two versions by id, and ids mean nothing across two cells. A tester found that one polled aggregate was enough for that.

| Option | Why not |
|---|---|
| Resync the readers | They would compare the whole range, which is twelve steps' rows. |
| Have the old cell take the step too, in the background | It cannot be read meanwhile, so transactions would wait. A third copy for that would not fit. |
| **Compare the two cells by key, but for the frozen rows that they share** | Chosen. The work follows the hot rows and the step's rows, and is done in the readers' own pages. |

A reader must still drop the rows that have left, so it lags for about as long as the step used to take. Only the source is spared. The candidates are listed in one go, for which every side row is looked up once. Neither time has been measured.

One run had two workers of 300 MiB, a range of 30 minutes and two pollers, in a debug build at a load average of about 100. It was exact, and shadows took most steps of both main views.
**Yet steps still left seconds with a p99 of 4 to 12 s**, against about 0.2 s between them. The cause was not found. A kept read could not keep up at one step, and was suspended.

## What remains

- A cell that cannot be attached gets no shadow: one with a bounded rank, or with counts beyond 128 bits.
- Hot rows that leave are still expired in the step's version, unless a shadow is made for frozen ones.

The model test [`shadows.rs`](../crates/engine/join/tests/model/shadows.rs) compares shadows and their predecessors with nested loops. [`shadowing_tests.rs`](../crates/cluster/worker/src/shadowing_tests.rs) counts a step's work, [`succession.rs`](../crates/engine/derive/tests/succession.rs) follows a reader through one, and the simulator's `frozen-ranges` adds faults.
