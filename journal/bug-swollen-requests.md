# Small HTTP requests took a gateway or a worker past its limits

An independent tester (a model) found these.

| How it showed | The cause | The fix |
|---|---|---|
| 126 KB of gzip for 150 `JSONB` columns took 3.6 GB before its 413. | Each column had the whole limit on decoded records. | All columns share one count, in text and in Arrow. |
| A query of 80 bytes at `/v1/sql` took 6.5 GB. | The result lost its claim, and was then copied three times. | The JSON is written as the client takes it, and the rows keep their claim. |
| Unfinished bodies at `/v1/subscribe` took 2.5 GB. | They were in no pool. | They share the pool of queries' bodies, and its limit of 16 MiB each. |
| 10,000 subscriptions with `repeat('a', 1000000)` took 6.5 GB. | They were charged for their texts alone. | Folded constants are charged before a subscription starts. |
| 10,000 subscriptions to a top 2,000 ended a worker. | One scan kept candidates for them all. | One scan serves searches of about 256K rows in all. The others wait for the next. |

**The tests.** [`test_swollen_requests.py`](../tests/isolation/test_swollen_requests.py) has the first, the second and the fourth.

**The cost.** A slow client of `/v1/sql` keeps its rows' share of the pool. Very many deep subscriptions take several scans to start.

## What remains

- The pages of an export that waits for its client were in no pool. [Now they are](one-gateway-limit.md).
- A page of a read ended only after a whole stride of groups, however long their lists were. [Now it ends by bytes](bug-answers-without-a-bound.md).
- A worker did not count the keys of the rows that subscriptions follow. [Now it does](bug-watches-without-a-limit.md).
