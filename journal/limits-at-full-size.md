# The limits of the faster system, at full size

**The question.** With full memory and the full feed, does the main job stay exact and within 2 s for twenty minutes, through a killed worker, beside 400 team views, and with everything at once? Only a quiet host with 32 cores can answer that.

Each row is one run on a virtual machine with 32 cores and the embedded log. The commands are those of [the full-size tests](../tests/known_issues/test_known_issues_full_size.py) and [the manual](../docs/performance.md#with-full-memory).
The runs of affd8ffb with full memory had one more core busy beside them.

| Case | Build | Exact | p99, ms | Worst second, ms | Notes |
|---|---|---|---|---|---|
| Full memory | affd8ffb | yes | 238 | 775 | 12.1 cores |
| Full, and a worker's process is killed | 4063d60d | yes | 489 | 3,279 | Three seconds were over 2 s. |
| Full, and each worker's process is restarted | affd8ffb | yes | 1,967 | 3,695 | Nothing was refused. The last second over 2 s was at the last restart. |
| 400 team views | 4063d60d | yes | 10,943 | 11,647 | A healthy worker was evicted. |
| | affd8ffb | **no** | | | [Two team views counted too little](bug-team-views-count-too-little.md). |
| | affd8ffb | yes | 643 | 771 | 183 team views were over 2 s. |

The run of twenty minutes with full memory was not made, since that machine's disk is too small for it.

## A healthy worker was evicted

Twenty seconds into the feed, most shared views were lagging. The leader evicted `worker-2` because its link to `worker-1` was broken, and no version came for 10 s. Nothing had been done to that link.
A link counts as broken after 3 s of silence while both ends read their messages. Our guess is that the threads which carry messages, or the queue between those two, were that far behind. It was not traced.

## Everything at once

At 200,000 events a second, 4063d60d kept up for all twenty minutes: through the new column, the backup, the restart of every node and the kill. No view was suspended, and at no report was the feed 2 s ahead of what was visible.
It gave no p99 and no verdict, because the benchmark's own report had not ended after half an hour. For each step of the range it went through every receipt of 10,000 subscriptions. It now takes only those near the step. The run has not been repeated.
