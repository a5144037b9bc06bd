# When a subscription leaves the shared lane

**Decision.** A selection that has left the shared lane never comes back, nor does its successor. A panel leaves once one version changes 16,384 of its rows, and a tally leaves while it is still being scanned for.
A young `task_peaks` has a p99 of **154 to 159 ms, where fed8c1fc has 166 to 228** in turn with it. It had been 206 to 230.

## The problem

[Mirrors](late-multiplication.md) had made a young `task_peaks` 40 ms staler than fed8c1fc's, and nobody knew why. The host was too busy to time anything, so we made one build with a switch for each suspect.
It also traced each slow version: its lane, when its cells had applied it, when each round trip ended, and which selection had sent the most. That build is the commit "List the trial's runs", which is kept in the history only.

    skewproof bench --feed lifecycle --sample-above 0 --workers 10 --worker-threads 20 --seconds 40 --shift-every 15 --seed SEED --view task_peaks

The traces showed the top 50 by `matches` doing this:

| Second | What happened | What it cost |
|---|---|---|
| 4 to 5 | Its tally reached the finest precision, and moved apart. | Little |
| 11 | It tried a coarser one, since a mirror now has room for the suspects. That successor counted as cheap, so it went back to the shared lane to be scanned for. | Every dashboard had two or three versions of 170 to 210 ms, instead of 30. |
| 14 to 18 | Once a second it raised about 100,000 ceilings, so it proved costly, and was opened from nothing apart. | Its readers waited 250 to 285 ms. |

Cheapness was inferred afresh for each successor, from a precision that no longer implied it.

## The switches

Each figure is one run of 82c89c89 with the switches, on a quiet virtual machine with 32 AMD EPYC cores. All were exact on a sample of 50 rows.

| Switch | p99, ms: seed 77300 | Seed 77302 | Cores |
|---|---|---|---|
| None | 223 | 203 | 8.0, 7.2 |
| No mirrors | 240 | | 8.4 |
| Large slices by a scan, as in fed8c1fc | 197 | | 7.4 |
| Both of those | | 179 | 7.6 |
| Tallies begin at a precision of 8 | 191 | | 7.5 |
| An eighth of the room for mirrors | 203 | | 8.1 |
| Keep 128 more groups followed, and mirror 2,048 at a time | 213 | | 7.3 |
| **Every tally apart**, and panels leave early | | **174** | 7.4 |

Single runs differ by 30 ms, so we went by the traces. Only the runs without mirrors, with less room for them, or with every tally apart had no scan in the shared lane at second 11.
The first two kinds stayed at the finest precision, whose bursts take up to 130 ms. Putting every tally apart would cost each small view another lane, so we kept only what the traces asked for.

## The three rules

- **Having left is recorded, and successors inherit it** (1b9d0048). This mends the regression.
- **A panel's burst may be 16,384 items instead of 262,144** (27383338). In an old view a busy machine's event changes 60,000 rows, which take about 125 ms to fetch and publish. That happens every few seconds, and the allowance
  drained fast enough to keep it in the shared lane for ever. A top-N keeps the larger allowance, because opening it again may take a scan.
- **A tally leaves while it is being scanned for** (e7b81ad9). In the trial's old run it had ended up apart, and the first second's p99 was 1,567 ms, 15 s after the dashboards had connected. We inferred that it had been opened twice.

The lost change also kept a costly panel open for 100 versions after its reader had gone. We left that out, since it would count against its user's memory for as long as an idle cluster takes to cut them.

## What they gain

These runs are of the three rules together, on top of 123a1344, in turn with fed8c1fc. All were exact with `--check-rows 1000`, and the machine's cores waited for their host for under a second in each.

| Build | p99, ms | The first second | The worst other second | Cores |
|---|---|---|---|---|
| fed8c1fc | 177, 166, 228 | 283, 281, 437 | 237, 221, 221 | 7.8, 7.6, 7.8 |
| With the rules | **159, 156, 154** | 275, 259, 295 | 174, 209, 209 | 7.5, 7.5, 7.5 |

One young run of `peaks` had 127 ms on 4.8 cores, as before, and moved nothing apart.

The old `task_peaks` ran with `--seconds 60 --shift-every 30 --head-start 15m --retention 2m`. These runs did not take turns, and **no rule was timed by itself in more than one run**.

| Build | Seed | p99, ms | Worst second | Cores | Cores' wait for their host, s |
|---|---|---|---|---|---|
| [0991a57f](late-multiplication.md#in-turn-with-fed8c1fc) | 77300, 77301, 77302 | 417, 333, 385 | 2,031, 453, 479 | 9.8, 9.1, 9.8 | |
| The trial, where panels leave early and are kept open | 77300 | 323, but 236 to 265 for all except the overall tops | 1,567 | 9.9 | 85 |
| The three rules | 77301 | 255 | 403 | 11.0 | 27 |

So the old view is fresher, and that run still missed 250 ms. **It may take more cores**, since each lane apart passes over every change, and that run had four.

## The release's figures

1689766b and fed8c1fc took turns on such a machine, with the seeds 88401 to 88403 and `--seconds 60 --shift-every 30 --check-rows 1000`. Only 1689766b ran the old views. Every run was exact on its sample, and no request was refused.
The last column is the CPU time that the machine's host took from it, head start included.

| View | Build | p50, ms | p99, ms | Worst second, ms | Cores | Stolen, s |
|---|---|---|---|---|---|---|
| `peaks`, young | fed8c1fc | 82, 82, 80 | 128, 126, 124 | 171, 193, 167 | 4.8, 5.0, 4.5 | 0, 0, 0 |
| | 1689766b | 79, 81, 79 | 120, 125, 119 | 180, 175, 160 | **5.0, 5.2, 4.9** | 0, 0, 0 |
| `task_peaks`, young | fed8c1fc | 96, 99, 95 | 201, 235, 207 | 357, 401, 297 | 7.7, 8.2, 7.7 | 0, 0, 0 |
| | 1689766b | 91, 92, 92 | 148, 166, 152 | 275, 331, 319 | 7.5, 7.7, 7.6 | 0, 0, 0 |
| `peaks`, 15 minutes old | 1689766b | 82, 86, 93 | 125, **165**, **232** | 176, 213, 341 | 6.4, 7.0, 7.6 | 9, 3, 240 |
| `task_peaks`, 15 minutes old | 1689766b | 102, 96, 158 | 240, 199, **899** | 415, 335, **1,191** | 10.0, 8.5, 12.4 | 2, 1, 770 |

- **A young `peaks` takes about 5% more cores than fed8c1fc's**, in all three pairs. Routers take 0.13 to 0.18 more and the log 0.05 to 0.09. We did not look for the cause.
- The old `task_peaks` met its 250 ms in both quiet runs. The old `peaks` met its 150 ms in one of two.
- Neither is as cheap as a young view of fed8c1fc, which was the aim. In the quiet runs `peaks` missed that by 1.6 and 2.0 cores, and `task_peaks` by 2.2 and 0.2.
- With 7% of its cores' time stolen, the old `task_peaks` was four times as stale. That run's command passed our limit of 330 s as it was ending, after it had written its figures.

## Wrong guesses

- **That the worst seconds followed a move of the hot job.** They mostly came in the five seconds before it, and the move itself hardly shows.
- **That the first second had regressed.** It is 260 to 470 ms in either build. The traces show no slow version in it, so that time passes before the cut.
- **That opening a hot job's top by its index held up the lane.** Its readers are 10 to 20 ms staler than others with or without that.

## What stands in the way

These are hundredths of a core, from 15 s of the trial's profiles.

| | Young | Old |
|---|---|---|
| Workers' threads | 404 | 560 |
| Of that, clearing new pages | 41 | under 1 |
| The join's hash tables (`Table::guess`) | 32 | 45 |
| Finding and reading the rows under a changed job or machine, and their reminders | about 25 | about 100 |
| The gateway's HTTP threads | 105 | 115 |
| Its other threads | 61 | 128 |

The profile is otherwise flat. [Resting HTTP threads](cost-of-an-event.md#the-changes) could save a quarter of one core at most, so we did not build them again.
In the old view, the slowest versions are now those that the last cell applies 130 ms late, and those in which a busy machine's panel is published. The late ones came in a run whose cores waited for their host, so we cannot say
whether ready memory would cure them, and we did not build that again either.
