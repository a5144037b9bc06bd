# Chosen keys

**Decision.** A value's fingerprint is keyed by a seed that belongs to the cluster, and every index and map in memory
draws a secret of its own. In the fast hash both the first state and the multiplier are secret. It costs one more
multiplication for each routed integer, and one more for each key that an index looks up.

## The problem

Every hash was fixed, and the source is public. One request of 600,000 integers, found by lattice reduction to share a
hash in the workers' index, stopped every view and all ingest for over 90 s, and again after each restart, since the
request is in the log. An engine for skew has a second such weakness: many *different* keys that go to one cell. No key
is hot, so the planner has nothing to spread.

Reading every use of a hash found more ways in, and the last four would have survived a seed:

| where | how keys could be made to collide |
|---|---|
| the dictionary of texts, and the maps of `serve` | foldhash with its fixed state |
| texts' fingerprints, which were also their `Hash` | XXH3 with no seed, so even the standard library's seeded maps were open |
| NULL | It had the fingerprint of one particular integer. A key of n columns collides 2^n ways. |
| decimals' `Hash` | It dropped all trailing zeros, so 1, 10 and 100 collided, and n columns 38^n ways. |
| the router's combiner | It added rotated columns before it hashed them. |

## Where the seed goes in

- **In each plan**, as the salt of its axes. This leaves integers as their own fingerprints, and saves a
  multiplication. But texts need the seed anyway, and the sampler, the planner's maps, and the digests and Bloom
  filters of `serve` would each have to be given it, as would whatever is written next.
- **In the fingerprint** (chosen). All of those see only fingerprints, so they stay fixed functions, of numbers that
  nobody can predict. `hypercube` needed no seed at all, and no code can get a fingerprint without naming one.

A view carries its catalog's seed, so a worker learns it with its layout. Each node draws 256 bits as it starts and
logs them as its first marker, and the first in the log count. The cluster's id could not serve: it has 32 bits, and
is in every message. Nor could a node's incarnation, which users could see in the name of an `INSERT`'s producer.

Indexes do not use the cluster's seed. They need not agree, and their timing is the easiest thing to observe from
outside. Their secrets come from a generator on each thread, which the simulator sets from its own seed.

## Which function

| | verdict |
|---|---|
| the old mixer, with a secret first state | Enough for one column. With several, a difference in one word has a predictable effect that the next can undo, whatever the state. |
| foldhash's `RandomState` | Its shared secret is drawn once for the process, and the simulator cannot set it. With that part fixed, one known word zeroes a product. |
| XXH3 with a seed, for texts | Collisions that hold under every seed have been published. |
| SipHash everywhere | About twenty times the operations of one multiplication, on the hottest path. Not built. |
| a folded product with a secret multiplier (chosen for words) | The argument is in `crates/engine/hash/src/mixer.rs`. |
| SipHash-1-3 (chosen for the fingerprints of texts, and for producers) | A producer is shown 16 bits of its hash as its affinity, so that must be a pseudorandom function. |

A secret multiplier may be an unlucky one for a run of integers, where the old golden ratio was the best possible. So
the index finishes with one more product, by that ratio.

## What was seen

The tests choose keys with full knowledge of one seed, and count instead of timing. Ten thousand keys that lie over 100
buckets from home in one index lie under 0.5 from home in each of 20 others, as random keys do. Sixteen thousand keys that
share one of 16 cells in one cluster leave the busiest cell of another within 15% of the mean, for integers, doubles,
texts and wide decimals.

## What it costs

Nothing that we can measure. We ran `skewproof bench --workers 200 --seconds 18 --shift-every 5` on a quiet 32-core host, the commits
before (d29e265) and after (c55f748) in turn, each run on a new seed. All were exact. These are thousands of events per CPU-second:

| view | before | after |
|---|---|---|
| `peaks` | 188 · 220 · 216 | 220 · 211 · 219 |
| `task_peaks` | 159 · 157 · 160 | 160 · 147 · 163 |

The medians differ by under 2%. The worst run after, 147, is 7% under the median before; its host was waiting for processors ten times as long as in any other run.
The join is a small part of this cluster's time, so a cost of a few percent inside it would not show here.

## What still shows

`skewproof.heavy_hitters` printed the fingerprint of a value that no sample had named, and now prints `(unknown)`. Rows
were already ordered by their keys, though [only where a read sorts or limits them](second-attack.md). The counters of `skewproof.workers`, and the console's map of hot keys, show where a
key went. That is their purpose, and it gives away one key at a time, for routing only.
