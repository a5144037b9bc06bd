# Measuring staleness, and checking a billion events

**Decision.** Every record is a function of its index, so any prefix of the feed can be made again. Staleness is computed for
every record from `skewproof.producers`, without sampling. Answers are checked by DataFusion, which shares only names and scalar
expressions with the cluster. That reference computed `peaks` over 1.2 billion events in 2.5 GB. Sharing the expressions took
its verdicts on 282 right answers from 236 exact to 281.

Every figure here is from a 32-core host that was busy with compilers (load average 50 to 170), and
from a build with `opt-level = 2` and assertions. They show that the tools work, not how fast the
engine is. Only the chosen option was built in each case below; the others were rejected on paper.

## A feed with no state

The reference must make any prefix again, so a record can depend on nothing but its index. Yet tasks
have to end, be replaced and move. A job's live tasks are therefore a window of task numbers that
slides with time, and a task's machine is a permutation of its number. A window as long as the list
of machines covers all of them, which is how the hot job gets a task on each.

A fixed pool of wide jobs taking turns would have been simpler, but a planner could then win by
remembering them. Instead one of 32 ordinary jobs grows when it becomes hot.

A record's time comes from its index in the stream, and producers take indexes in turn. Giving each
producer a contiguous block of time would have removed the wait for its next request from the
staleness. Real producers do wait, so that wait (up to 25 ms with 256 of them) is counted.

## Staleness without a timestamp in the result

A maximum does not say which records it includes, and marker records would measure only themselves.
So one more subscriber follows `skewproof.producers`, and turns each version's new sequence numbers
into counts by scheduled millisecond. Dashboards note only when each version came. The two are
joined after the run, which covers every pair of a record and a subscriber without sampling.

## Checking what subscribers hold

Keeping 350 dashboards' rows at every version is too much, and the version to check is not known
until the reference can be run. Each keeps a sum of row hashes instead, and notes it at every version.

We expected subscribers to have seen the version that a concurrent read returned. Under overload
they skip most versions: one of three readings in the first full-rate run matched no subscriber at
all. The prefixes of the next dozen versions are now kept, and the one that most of them saw is checked too.

## The reference at scale

DataFusion reads the feed as it is made, and aggregates each stream before the join. For `peaks`:

| events | rows | CPU | peak memory | elapsed |
|---|---|---|---|---|
| 120 million | 2,326,232 | 29 s | 0.9 GB | 13 s |
| 1.2 billion | 6,953,287 | 432 s | 2.5 GB | 7 min, at low priority, so on about one core |

Memory follows the view and not the input, so the whole view is compared at the end of a full run,
in slices. Versions during the run are only sampled: reading millions of rows then would change what
is being measured. In the first seconds few machines have reported, and such a sample can be empty;
the table says how many rows each compared.

## A reference that disputed right answers

The reference gave a view's text to DataFusion, whose SQL is not PostgreSQL's. It cuts averages and quotients short,
rounds halves another way, and wraps a sum of integers. Its grouped `MAX` of doubles starts from the least *finite*
double and lets the next value replace a NaN, so even `peaks` could be disputed.

| option | why not, or why |
|---|---|
| Mend DataFusion's functions one at a time | [Tried for ad hoc reads](sql-sessions.md#a-third-path-for-aggregates-over-one-view). It does not reach the coercions. |
| Refuse whatever might differ | That is every quotient, average of decimals and sum of doubles. |
| Run the compiled view in DataFusion | It would repeat any mistake in how the compiler finds the join and moves filters. |
| **Share names and scalar expressions only** | DataFusion joins and groups, calling our evaluator. The reference finds the join itself. |

So the reference can no longer catch a wrong scalar function. The recorded cases and DuckDB do that. Sums are its own
unbounded integers, and the tolerance for doubles is gone: it could not cover a sum that cancels, or a `HAVING` on one.

| verdicts on a right cluster | exact | disputed | failed |
|---|---|---|---|
| the 282 recorded cases that have rows, before | 236 | 16 | 30 |
| after | 281 | 0 | 1, which lists a date BC |
| 400 of the tests' random views, before and after | 400 | 0 | 0 |

The random views avoid whatever DuckDB does differently, which is why they had shown nothing. They did find a bug in our
first plan, which let DataFusion name computed join keys, and two got one name. Exact sums cost: 1.5 million groups
from 3.5 million records took 9.8 CPU-seconds in a development build, against 0.9 in the old release build. The
benchmark's views have no such sum, and `peaks` took 0.95 in both.

## Several senders that give up

With other load machines, `bench` waited for every scheduled record, and so failed after 90 s if one had been dropped.
The senders could report what was acknowledged, but they have no channel to `bench`. It now stops waiting when versions
have brought nothing new for 5 s. If that is too soon, the last check notices the late records and fails the run.

## What the benchmark costs

With 400 dashboards it used 1.1 cores at 2M events/s from 256 producers (7,000 requests a second,
because slow answers made requests grow), and 1.3 cores at 100,000 events/s from 10,000 producers
(17,000 requests a second). Requests cost more than records. This has not been profiled.
