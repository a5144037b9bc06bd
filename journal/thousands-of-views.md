# Thousands of views, measured

[Strides](strides.md) had never been run at scale in a release build. This page says what the first such runs showed. Its figures are single runs, so trust only the large ratios.

## What went wrong, and what was done

| what showed | cause | change |
|---|---|---|
| With 600 views on a busy host, views were suspended because their "routers could not keep up". | A worker reported the version after its last as the one that it awaited, but under strides the router held a later one. So any deferral of 3 s counted as lost rows. | Workers name the version. |
| A pass that ran out of time made more work, not less. | Each view that it left out decoded the stride again, and had calls of its own. | Those views are *owed* the stride, and get it together. |
| Half of the workers' time went to the views of `peaks`. | Each found, sorted and tested all of a cell's changed rows. | One *survey* serves them all, with the routers' sieve as its index. |
| A quarter of a gateway's time went to deciding whether to refuse input. | Each request looked at every lagging view. | It looks at the prompt ones. |
| 4,000 views were not created in 130 s, on a busy host. | Every node cloned, compared and adopted the whole layout at each step of each build. | Layouts share pages of 32 ids. On a quiet host it then took 45 s, and they idled on 0.68 cores. |
| At the full feed with 400 views, both routers were full and 304 views were 31 s behind, with 24 cores idle. | A router had one thread. | Long passes run on up to six more, at a low priority. |
| Each new view read the log by itself. | | Replays ride in convoys. |
| A put under one view cost workers 4.8 µs. | Each entry became two partial aggregates and two rows, on the heap. | Values that are stored as they are shown go straight into columns: 0.6 to 1.1 µs. |

## Sharing a replay

| design | verdict |
|---|---|
| Limit how many replays run at once | It bounds memory, but 400 views still take 400 passes. |
| A cache of decoded steps | Views that arrive a second apart never meet in it, and each miss would reopen a Kafka consumer. |
| One job that routes for a fixed set of views | One slow or cancelled view would hold up the rest, and every failure would need sorting out by view. |
| Replays stay separate, and ask a common reader for each step | Chosen. A replay's place is a value, so one that is left behind simply asks again. |

## Why threads, and not more routers

More routers would also spread the work. But a cluster has at most one for each input partition, each adds a frame for every process and version, and the critical view would still wait for its router's thread.

## Wrong guesses

- The layout first used `OrdMap::diff`, which in imbl 6.1 skips the entry after a shared leaf. Two other files already said so. With 3,200 views, workers missed changes and one aborted. A test now compares the difference with a full comparison.
- A fan-out on starved nodes was blamed on finding the changed groups again for each page. The survey removed that, and the test still failed. Linking 400,000 rows and indexing a heavy key could not be paused either.

## What is still missed

These are single runs that were cut short, with no p99 and no check of their answers. They had a quiet host with 32 cores, four processes of four workers, and two routers.

| run | aim | result |
|---|---|---|
| 4,000 varied views, a tenth of the feed | 16 cores, and 99% within 2 s | 26 cores: workers 17.4, routers 5.1, the gateway 2.4 and the coordinator 0.7. At 55 s, 886 of 3,523 lagged. |
| 400 views, the full feed | All within 2 s | Three shared views, which answer for 90, were 15 s behind. All 16 workers were full. |
| 4,000 varied views, the full feed | The critical view within 500 ms | It was 13 s behind at 41 s. Workers took 32 GB, and routers 5.7. [Several causes were mended later](critical-under-overload.md). |

The first had 26 GB of state, and clearing fresh pages took 16% of workers' time. Its costliest views were unshared joins with `IN` lists, at 280 MB each.

## What was not done

`IN` lists and thresholds are still not lifted, and no view is answered from a finer one. Each worker of a process still keeps its own layout.
