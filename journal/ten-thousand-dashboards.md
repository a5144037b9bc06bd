# Ten thousand dashboards

10,000 dashboards send 14,000 polls a second, about some 25,000 machines and jobs. [They waited 50 s](many-readers.md#measurements), and most were never answered.
A gateway remembered only 2,048 reads of a user, so nearly nothing was kept. A young view also got a hidden view of 44 MB for its top jobs, which lagged.

## What changed

Except for the last, these were measured only together.

- **A popular shape is kept at its first asking**, so one round opens all the new keys. Reading them in batches each time looked about as cheap on paper, but grows with the view. It was not built.
- **Only the aggregates that are shown are kept**, and cells pass over a change that leaves those maxima the same.
- **Searches survive a split in place.** Margins and packed rows used to be opened again.
- **Plans have typed slots**, and subscriptions use them too. The binder asks for a parameter's value, which no longer enters the tree. A slot is an operator that cannot be folded: a marked literal could have been folded unseen.
- **Single rows are read in batches.** Yielding once to gather a batch gained nothing: 303 µs against 257 on a busy host. Gathering while the last batch is under way gave the figure below.

## Measurements

These are single runs on an idle host with 32 cores, of `bench --feed lifecycle --workers 10 --worker-threads 20`. All were exact. The first three are of `peaks`, with two gateways.

| Flags | Seconds | The crowd's p99 | The 400 dashboards' p99 | Cores |
|---|---|---|---|---|
| `--pollers 0` | 25 | | 148 ms | 6.2 |
| `--pollers 10000` | 55 | **20 s, against 250 ms** | 252 ms | 17.9 |
| `--subscribers 100000` | 40 | 1,935 ms | 189 ms | 9.0 |
| `--view task_peaks --head-start 15m` | 32 | | **7.9 s**, and 453 ms late in the run | 14.3 |

A point read took 145 µs, or 158 µs prepared, against 253 and 266 before. PostgreSQL took 110 and 65 in the same run, so that aim is missed too.

## What remains

A poll waits for the newest version, and its pool has 400 connections. We infer that a round of the kept reads takes longer than the 50 ms between versions, so that only about 400 polls are answered for each.
The next thing to try is to leave a kept read's reports unread until it is polled. Commit 8f482bbe, on the branch `readers-dozing`, does that. It was never measured or merged.
