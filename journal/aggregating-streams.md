# Aggregating a stream on the routers

## The problem

`SELECT machine, count(*), avg(cpu), max(cpu) FROM s GROUP BY 1` over 10 million records took 10 to 18 CPU-seconds, most of them in the gateway, and could not read more than 20 million.
Each record became a row of values, was serialized, and was interpreted. With a filter that rejects everything, the same scan takes 0.34 s.

## The design

The planner already hands an aggregate over one view to the workers, as *buckets* of mergeable states. It now does so over a stream too, and a router's scan [adds whole Arrow batches](../crates/engine/serve/src/protocol/record_buckets.rs) to the same buckets.
So sums stay exact, and a stream and a view give the same digits. A scan that fails is begun again, so the gateway merges a stretch's buckets with the others only once that stretch has ended.

DataFusion's hash aggregate would have been shorter to call. But its sums of doubles round, its order of NaN and -0 is not PostgreSQL's, and the server does not link it.

## Measurements

CPU-seconds of all roles, for 10 million records, in builds with assertions on a host with a load of about 100. All answers were equal.

| Query | Before | Buckets on the routers |
|---|---|---|
| `count(*)` | 4.0 | 0.44 to 0.73 |
| `sum` by a text with 40 values | 8.5 | 1.1 to 1.9 |
| `count`, `avg` and `max` by an integer with 12,600 values | 18.0 | 3.1 to 7.2 |
| `max` by two integers with 3.5 million values | out of memory | 27 to 31 |

## What is left

**The aim of 1 CPU-second was seen only for `count(*)`**, and the host's load changed these figures twofold between runs. With thousands of groups, most of the time goes to cache misses on states.

A router sends its buckets once they take 12 MiB, so millions of groups are hardly combined before the gateway. Aggregates that workers cannot compute, such as percentiles, still fetch every record.
