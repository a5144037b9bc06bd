# Reminders that wait until they matter

**Decision.** A cell used to look again at every tallied part whenever one of its sides or heavy keys changed. A reminder now carries the count at which
it is due. At 80 s into the `lifecycle` feed, the top 50 by `matches` costs the cells 120 ms of CPU time a version, where it cost 387.
On 200 workers, `task_peaks` took 9% less CPU time. **Its p99 of 201 to 375 ms still misses the target of 200.**

## Had the main job slowed down?

Signed rows, expiry, tables, slices, lanes and second copies had all landed without the main job being timed across them, and one run on a loaded host
suggested 25 to 60% more CPU time. So we ran 399ebe7 and f09ffc2 in turn, three times each, in release builds on an otherwise idle 32-core EPYC virtual machine.

    skewproof bench --workers 200 --feed lifecycle --retention 2m --check-rows 5000 --view peaks --seconds 30 --shift-every 10
    skewproof bench --workers 200 --feed lifecycle --retention 2m --check-rows 5000 --view task_peaks --seconds 65 --shift-every 20

| | `peaks`, 399ebe7 | `peaks`, f09ffc2 | `task_peaks`, 399ebe7 | `task_peaks`, f09ffc2 |
|---|---|---|---|---|
| p50, ms | 67\*, 57, 62 | 57, 56, 59\* | 93\*, 74, 88 | 68, 70, 124\* |
| p99, ms | 999\*, 301, 122 | 103, 102, 136\* | 763\*, 267, 439 | 244, 281, 527\* |
| p99 in the worst 10 s | 1,127\*, 417, 129 | 113, 128, 184\* | 1,023\*, 453, 651 | 439, 491, 711\* |
| cores, all roles | 12.1\*, 10.5, 11.6 | 10.6, 10.4, 11.4\* | 15.1\*, 14.0, 15.8 | 15.3, 15.8, 17.0\* |
| of them, workers | 6.1\*, 4.9, 5.4 | 5.0, 5.0, 5.6\* | 8.6\*, 8.0, 9.0 | 8.8, 9.1, 9.7\* |
| state at the end, GB | 1.38 | 1.40 | 3.97 | 4.15 |

All were exact. In the runs with a star, the machine's processors waited 245 and 137 s for their host, against 1 to 3 s in the others.
**There was no such regression.** The medians of CPU time differ by -9% for `peaks` and +4% for `task_peaks`, and the ranges overlap, so these runs cannot
show or rule out a change of 5%. They are also too short to quote as figures. The nodes of f09ffc2 held a median of 9 and 12.5 GB for that state.

## Where the time goes

We profiled 12 workers at a sixteenth of the feed, which gives each worker its usual load. The profile was flat. A quarter of a worker's thread was the kernel,
mostly waking it and reading its sockets, and no function of ours had over 4%. A third of the gateway was the kernel too. Reading `/proc` at each heartbeat was
about 1% of a worker, and checkpoints' threads about as much. None of those was worth changing by itself. A profile of 200 workers on the same busy host was useless,
since the cluster fell behind and merged its versions.

But `task_peaks` takes nearly four more cores in workers than `peaks` does, and the `dashboards` example put four fifths of its serving on one query, the top 50 by `matches`.
So we added counters to its pass. These are the entries for each version of 28 ms, in all 200 cells, as means of 90 versions:

    dashboards --feed lifecycle --shift-every 50 --loaded 10 --versions 90 --version-ms 28 --repeats 3 --gap 20 --only matches

| second | root rows changed | side reminders | offered under heavy keys | shown | of those, lacking a side | ceilings announced |
|---|---|---|---|---|---|---|
| 12 | 37,849 | 14,000 | 9,399 | 56,968 | 32,493 | 14,042 |
| 35, with a change of precision | 41,520 | 39,059 | 5,783 | 45,552 | 795 | 21,183 |
| 57 | 41,490 | 29,993 | 62,071 | 76,709 | 0 | 5,575 |
| 80 | 41,532 | 19,014 | 96,296 | 103,146 | 0 | 2,388 |

At second 80, **43 entries were multiplied out for each one that had any news.** A ceiling at the finest precision is 6% above its part, and a band is up to 25% wide.
So nearly every part with a ceiling could pass it unnoticed, and asked to be reminded of any change. The crashing job's tasks are heavy keys that change at every version,
and each has more groups as it ages. This fits the lane that took 200 to 300 ms for a version from 70 s on, which [we could not explain](lanes.md#at-full-size).

## The options

| option | verdict |
|---|---|
| Narrower bands | On paper only. Leaving a band offers every entry under the key, announced or not. |
| More headroom in a ceiling | On paper only. It makes suspects of the near ties that the fine precision is there to tell apart. |
| Slack for the sides alone | Built first, and **a wrong guess**: we had only seen seconds 12 and 35. Side reminders halved, but second 80 still showed 97,214 entries. |
| **Slack for heavy keys too** | Kept. |

| mean CPU ms in all cells, for a version | second 12 | 35 | 57 | 80 |
|---|---|---|---|---|
| before | 118 | 150 | 295 | 387 |
| slack for the sides | 94 | 94 | 235 | 296 |
| and for heavy keys | 128 | 128 | 136 | 120 |

These are single runs in a build with assertions, on a shared 32-core host. Its load was about 60 for the second row and 100 to 200 for the others, which alone moves
CPU time by a third. The last two rows sent the gateway the same number of bytes, to the nearest ten a version.

The join's model test now asks for its reminders through the same function, so it checks that no entry reaches a threshold unseen.

## At full size

f09ffc2 and 445b035 took turns on the same kind of machine, with the commands above, but `--seconds 120 --shift-every 35` for `task_peaks`. All runs were exact.
Much else landed between the two commits, so not every difference is due to slack.

| | `peaks`, f09ffc2 | `peaks`, 445b035 | `task_peaks`, f09ffc2 | `task_peaks`, 445b035 |
|---|---|---|---|---|
| p50, ms | 66, 57, 60 | 57, 58, 58 | 91, 72, 107 | 69, 68, 80 |
| p99, ms | 791, 115, 120 | 103, 108, 114 | 425, 234, 603 | 201, 223, 375 |
| p99 in the worst 10 s | 883, 160, 154 | 112, 123, 128 | 1,135, 999, 1,359 | 651, 715, 723 |
| cores, all roles | 13.2, 10.9, 11.9 | 10.8, 11.3, 11.0 | 17.4, 16.5, 16.8 | 15.3, 14.9, 15.8 |
| of them, workers | 6.8, 5.3, 5.8 | 5.3, 5.7, 5.4 | 10.2, 9.7, 9.7 | 8.9, 8.7, 9.0 |
| of them, the gateway | 3.5, 3.1, 3.4 | 3.1, 3.2, 3.2 | 4.4, 4.1, 4.3 | 3.9, 3.9, 4.2 |

The processors waited 74, 3 and 255 s for their host in the old commit's turns, and 6, 107 and 188 s in the new one's. The CPU times of `task_peaks` do not overlap, but its p99s do:
the two quiet runs gave 234 and 201 ms. `peaks` has no tally and did not change.

In every run of `task_peaks`, seconds 0, 20 and 33 stood out, at about 400, 500 and 950 ms in the new commit. None of them has a new hot job after the first.
The example changes its tally's precision between seconds 33 and 35, so we suspect that, and have not shown it.

## A crowd of subscribers

**The target of 500 ms for 20,000 different subscriptions is missed by far.** These are first measurements, at 445b035, one run each. Both were exact.
The host allowed a process 20,000 open files, so the crowd was 18,000. The two gateways had eight threads in all.

    SKEWPROOF_THREADS=2 skewproof bench --workers 200 --feed lifecycle --retention 2m --check-rows 5000 --view VIEW \
      --seconds 45 --shift-every 14 --gateways 2 --subscribers 18000

| | `peaks` | `task_peaks` |
|---|---|---|
| p50; p99 of the crowd that stays | 435; 1,583 ms | 903; 3,391 ms |
| the same for the crowd that reconnects | 351; 1,887 ms | 727; 3,631 ms |
| p99 of those who follow the hot job | 2,847 ms | 10,687 ms |
| the longest resubscription, of any subscriber | 4.8 s | 12.4 s |
| cores: gateways; workers | 5.3; 6.6 | 4.9; 11.1 |
| failed reads, which were tried again | 8,441 | 6,234 |

The crowd that reconnected was served within 6 s, but the others did not stay under 1 s. We have not profiled this, nor looked at why reads failed.
A gateway writes to every subscriber at every version, so spacing a lane's rounds by its number of subscribers is the first thing to try.
The second is the subscription to a new hot job, whose scan shares its pages with the crowd's rounds.

## What is left

- A top-N by a `SUM`, or by a `COUNT` of a column, has slack for its sides but not for heavy keys, whose terms may be negative or have other counters.
- In a feed's first half minute, over half of the entries that are shown still lack a side. A mark for those could skip them.
- Opening a tally, or changing its precision, costs what it did.
