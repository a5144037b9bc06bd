# Sharing among views that differ in constants

**Decision.** Views that differ only in conditions like `owner = 'search'` are read from one hidden view that groups by those columns too.
Sharing starts with the third such view, or with the eighth if the conditions narrow every stream. The earlier ones then change over without a gap.
[The measurements](#measurements) are at the end.

## The problem

Ten copies of `peaks`, each filtered to one owner, took seven times the state of `peaks`, and thirty left it 45 s stale. The filter is on job events, which
are a tiny part of the feed. So each copy still receives and stores every task and every reading.

## When to share

These were compared on paper, and only the last was built.

| Choice | What is wrong with it |
|---|---|
| Lift the constants of every view at once | No view ever changes over, so it is by far the simplest. But one view of `job_id = 5` would then keep every job, and a lone `event_type = 1` would cost up to nine times what it should. |
| Leave the first views as they are, and share only the later ones | No change-over either. But a private copy costs nearly as much as the shared view, so a template would cost three times the unfiltered view. The goal is 1.5. |
| Let the coordinator decide from measured rates | It would know which filters are selective. But engineers create views faster than rates can be measured, and 300 private backfills would run before the first decision. |
| A fixed count, and a change-over | It can be wrong in both directions, by a bounded amount: the shared view costs about what the template would without filters. |

The count is part of the control state's function, so sharing needs no decision in the log and no leader.

Only the constants that differ are lifted. If thirty views all say `event_type = 1`, the shared view says so too. A later view with another value
starts a wider shared view, and the others move to that one by the same change-over.

## Changing over

A view has a list of providers, each from some version on. The old deployment is kept, and fed, until no reader holds one of its versions. So a
transaction that began before the change reads the old cells to its end.

Subscriptions were the hard part. The first idea was a relay in the gateway that keeps each subscriber's rows and resubscribes. That would have cost a copy and a hop
for every subscription to any view with a constant, shared or not. Instead a subscriber is moved: the old result gives it the rows that it has been sent, and its first update from the new
result is the difference. That costs nothing until a move. The same move serves a change of `on_error`, which is how two views of one template can differ in it.

## Errors

A shared view holds records that a given view never selects, and an error in those must not reach it. Failing combinations were already safe, because they lie in their groups.
Failing *records* were not: a join key or a range that fails on one record fails the whole view.

The first version refused to share any view in which such a record could fail. That turned out to exclude the main case, because
`to_timestamp(ts / 1e6)` can fail, and tasks have both a range and a `priority`. Going back to private views at the first bad record was rejected, since one record
would then start 300 backfills. So a failed record is now counted under the values of the lifted columns of its own stream, and fails only the readers who fix those values.

A filter that can fail beside a parameter still prevents sharing. Whether it fails depends on the order of the conditions, which lifting changes.

## What is not shared

- Views with one join graph but other groups or aggregates each have their own routing and leaves.
- Filters other than equalities are each evaluated over the whole stream.
- A shared view that is suspended sends its views back to cells of their own, and that needs the log. If the log has been trimmed by then, rows that a view never
  selected have cost it its state. Checkpointing each view's slice would close that gap.

## Measurements

One run of each, on one 32-core host, with `peaks` and `task_peaks` beside the team views at 2 million events a second. Every answer that was checked was exact.

| Team views | State of the cluster | p99 staleness |
|---|---|---|
| the 300 views from templates (`--team-mix templates`) | 23.2 GB | 13.7 s |
| the ten templates without their filters (`--team-mix unfiltered`) | 19.9 GB | 6.3 s |

The memory is 1.17 times that of the templates, against a goal of 1.5. **These runs say nothing about CPU**, because the host was saturated in both: ten
unfiltered templates are already more than 32 cores can keep fresh at this rate. Our mistake was to size the run by the main job alone. The same holds
for all 400 team views, which saturated that host as well. The main views were not yet made critical in that run, so they lagged with the rest.

We ran the pair again at a rate that leaves the host idle time, at 445b035, once each. Both were exact.

    skewproof bench --workers 16 --rate 400000 --seconds 60 --shift-every 18 --retention 2m --check-rows 5000 \
      --team-views 400 --check-team-views 5 --team-mix MIX

| `--team-mix` | cores: all; workers; gateway | state | resident memory | p99 of the worst team view |
|---|---|---|---|---|
| `templates` | 8.80; 4.18; 3.15 | 3.98 GB | 6.45 GB | 169 ms |
| `unfiltered` | 6.06; 2.50; 2.32 | 3.30 GB | 5.82 GB | 114 ms |

The whole cluster took 1.45 times the CPU time and 1.21 times the state. But both runs include ingest, `peaks` and its dashboards, and the workers alone took 1.67 times.
So **the views themselves miss the goal of 1.5 for CPU**, counting their 300 subscribers against ten. The five-minute range had not filled.
