# Keys that fan out: applying their changes on reading

**Decision.** When a dimension's key has 512 fact rows or more and changes often, a cell stops joining its changes and
multiplies them in when a row is read. For the `lifecycle` feed's crashing job at 15 minutes, one version of `task_peaks` then costs its
cell **0.15 ms to join instead of 24**, and **4.5 ms of subscriptions instead of 81**. A version is 25 ms, so the cell was four times overloaded.
At full size the busiest worker's CPU time fell from 7.1 to 2.5 times the mean. **The full-size run still missed its p99 by far**, with and
without this change, because of stalls that we [explained later](near-ties.md).

## The problem

Each of the job's 20 tasks has been on 50,000 machines, and reports 70 times a second. So nearly every version rewrote a million
rows of the root factor, and every subscription's pass then looked at the 150,000 distinct ones.

## The options

`crates/engine/serve/examples/crashing_job.rs` makes only that job, at its real rates, with the benchmark's subscriptions. The table gives thread CPU
time in ms for a version, from one run each of a build with assertions, on a host with a load average of 30 to 80. The job is alone in the view,
so it fills every top 50, which is the worst case.

| at 15 minutes | join, mean | subscriptions: mean, p99 | cells that pay it | state in each |
|---|---|---|---|---|
| as it was | 24 | 81, 87 | 1 | 176 MB |
| only ruling out ties early (below) | 27 | 12, 27 | 1 | 176 MB |
| that, and spread by machine over 16 cells | 1.5 | 0.9, 2.0 | 16 | 9 MB |
| that, and spread over 200 cells | 0.22 | 0.4, 0.7 | 200 | under 1 MB |
| **that, and heavy keys** | **0.15** | **4.5, 43** | 1 | 231 MB |

Spreading was modelled by giving one cell its share of the machines and all the readings. It has the better tail, but the work stays at
39 ms a version over 16 cells, and it needs a move. It also does nothing for a thousand such jobs. Heavy keys need no plan and no stored state,
and the planner can still spread a job that has them. Their worst versions are those in which a key leaves a band or enters a top 50, and
all its rows are looked at once.

We rejected one design on paper: folding a key's changes into its rows whenever its maximum rises. It is simpler, but `MAX(ts)` rises with every record.

## How it works

The argument is in `crates/engine/join/src/heavy/mod.rs`. A heavy key keeps one coefficient for each root row under it, and the changes that are pending.
Its counts and sums have bands of 3%, and every bound on a score allows for that drift. A new maximum is compared with the watches' thresholds
before any row is visited. The dimension's table still holds the whole payload, so checkpoints and moves are unchanged. Nothing subtracts, and the
join does not rely on counts that only grow. The bounds in a top-N still do.

Deferring is a loss if the rows are read more often than the key changes. So each key has a credit, which changes earn and reads use up, and a key
in debt is made light again.

## Wrong guesses

- **We began with a credit of four walks, and every key was made light again.** The tasks share root rows and become heavy one by one. Until
  the last has, its changes cause reads of all the others. A key now starts with 128.
- **Most of the subscriptions' cost was ties, not fan-out.** All 50,000 rows of a task have one maximum, so all tied with the threshold of a top 50, and each was
  built and ranked at every version. We first only stopped reminding of them ("Apply the changes to a key that fans out far on reading, not on arrival").
  Comparing their keys with the threshold before an entry is made is simpler, and helps without heavy keys too.
- **That test is needed twice.** With it only in the prefilter, the rows that the top 50 by `matches` wanted were shown to the other watches, which
  asked for reminders. That cost 17 ms a version, against 4.5.

## At full size

One 32-core EPYC host, 200 workers, 2M events/s, 400 dashboards, `--feed lifecycle --retention 2m --seconds 370`. One run each, both exact, and both
before [reliefs](cold-hot-keys.md).

| | before | after |
|---|---|---|
| the workers' cores | 11.6 | 8.8 |
| the busiest worker over the mean: CPU time; state | 7.1; 2.57 | 2.5; 1.51 |
| imbalance once settled | 40.8 | 1.70 |
| seconds to rebalance | 35, never, never | 3, 0, never |
| the median second's p99, in each 30 s from 210 s to 360 s | 273 to 483 ms | 152 to 194 ms |
| p50 | 273 ms | 216 ms |
| p99 in the last minute | 1,135 ms | 2,767 ms |
| **p99** | **63 s** | **79 s** |
| the longest pause between versions | 53 s | 82 s |

In both runs subscriptions stalled for over half a minute, starting between 80 and 90 s. The second run stalled again after the move at 120 s.
No poll waited more than 5 s, so workers were applying versions, and the stall seems to lie in a gateway's rounds. One suspect is the top 50 by `matches`,
once the crashing job is split and has very many spanning groups with nearly equal counts. Another is the benchmark's own first sample, which is read at about that time.
The `dashboards` example, which keeps its first plan, served that top 50 from 70 s to 101 s of this feed without a stall.
**We have not tested either suspect on a cluster, nor shown that heavy keys had no part in the second stall.**

## Tests

The join's and the reads' random tests also run with keys that become heavy at one to three rows. We planted five bugs: a new fact row joined with the
key's whole payload, no drift, no reminders for rows near a threshold, every tie lost, and a new maximum ignored. The random tests found the first four.
The fifth now has a test of its own.

## What is not covered

- Only the star join that makes the root factor has heavy keys. Its dimension may be a whole subtree, but a fan-out in a lower node, in a side factor's node,
  or in a node with a cycle or an expression across aliases is still joined on arrival.
- The heavy keys of a cell all belong to one operand at a time.
- A subscription to a whole view, a ranking by `AVG`, and a key with a failed record all visit the key's rows at each change.
- The cost to views without such keys is one comparison for each changed dimension row and one for each row read. In three pairs of runs of
  `one_core task_peaks` on the loaded host, an insert took 118 to 137 ns before and 126 to 158 after, while projection, which did not change, was 4 to 9% slower too.
  So a cost of a few percent cannot be ruled out.
