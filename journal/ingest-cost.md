# From a request to a frame

**Decision.** Ingest bypasses the HTTP router and has four threads of its own, and a producer keeps to the gateway that matches
its partition. With small requests, the gateway fell from 3.34 cores to 1.93. With six gateways, the log got 13,753 entries
instead of 39,739. Large requests gained little, so the aim of 250 ns an event was missed.

At the standard feed (2M events/s in 33,000 requests a second) the gateway was the dearest process of all.
At 10M events/s, gateways, routers and the log took 750 ns an event together, and we aimed for 250.
**We did not get near that.** Small requests became much cheaper, and large ones a little.
[A second attempt](fewer-passes.md) replaced the packing described here.

The 32-core host was shared, at a load average of 30 to 130. Load moves even CPU time by a third, since a busy
host batches wake-ups for free. So compare figures only within a table. Most are single runs. "Before" is 7b2c86c.

## Small requests

The profile was flat: no function had 6%. The kernel had 29%, the allocator 14%, axum, tower and `http` 8%,
and checking each request's Arrow metadata 3.5%. Cores that the gateway used, one run after another at a load near 38:

    skewproof bench --workers 8 --routers 2 --seconds 6 --dashboards 16

| | cores |
|---|---|
| before | 3.34 |
| ingest goes round axum's router; a repeated Arrow schema is read once; small entries are packed in place | 2.39 |
| and HTTP has **4 threads** of its own, which rest 1 ms when idle | 1.93 |
| the same with 2 threads | 1.65 |

We kept four, because two would leave little room for JSON, which is decoded on them. In the last two rows the
appender ran on those threads too. It does not as shipped: an earlier pair differed by 7%, within the noise.
The rest adds up to 1 ms to a request; the median staleness was 45 ms without it and 48 ms with it.
We had blamed wake-ups for most of the cost. But even on one thread a request cost tens of microseconds.

## Packing words

Nanoseconds a record to write and to read an entry of 12,500, best of twelve passes. The bytes are laid out as
before, and a record takes 23.9 of them in every row.

| | write | read |
|---|---|---|
| before | 50 | 19 |
| a loop without branches, and a dictionary without probing (499e460) | 53 | 18 |
| eight words at a time, by code compiled for each width | 45 | 12 |
| **and one test a word to find the range** | **41** | **12** |

Removing branches gained nothing. The last row's gain came from stopping the compiler: it had put a minimum
and a maximum into SSE2 vectors, which cannot compare 64 bits. Keeping each word in its dictionary slot saved
2 ns and cost 0.05 bytes, and was dropped. In a running gateway packing costs about 70 ns, since its memory is cold.

## At 10M events/s

    skewproof bench --workers 16 --gateways 2 --routers 4 --rate 10000000 --send-every-ms 100 --give-up --seconds 12

| ns an event, at a load near 36 | gateways | routers | log |
|---|---|---|---|
| before | 309 | 237 | 87 |
| after, in an incremental build | 305 | 196 | 78 |

The routers' gain includes work on the join's projection. Of the gateways' 305, HTTP is 87, half of it in the
kernel, and packing about 70. The other half serves dashboards, which had fresher versions in the second run
(a median of 125 ms against 183). The log is over 80% kernel: fsyncs, and three threads woken for each entry.

`MIMALLOC_PURGE_DELAY=-1` saved 3% of the cluster's CPU in a pair run side by side, but memory would never be
given back. `lto = "thin"` did 10% more and 1% less for a CPU-second, in two such pairs at a load of 125. Its cold
build took 79 CPU-minutes, and its last step alone over four minutes on that host. Neither was kept.

## Which gateway

A producer used to send to each gateway in turn, so every gateway wrote to every partition. That is dear on
Kafka: `strace` shows **five syncs for each append on each replica**, one for the data and two for each index.
Now an answer says where the producer falls among the partitions, and the library keeps to the matching gateway.
With six gateways and eight partitions on the embedded log, 8 s at 300,000 events/s made **13,753 entries instead
of 39,739**, and the log used 0.24 of a core instead of 0.57. The price is that gateways share the load only as
evenly as the hash does. The requests themselves are the same.

Taking turns also explains the 780 ms that stayed after a gateway died. Half of all tries failed, each cost
100 ms, and one request in a hundred failed seven times. Now a gateway that fails is passed over, and is probed
in the background. With one of two killed, 258 requests went unanswered instead of 64,500, and p99 in the last five
seconds was 170 to 208 ms instead of 843 to 999 (`--send-every-ms 100`, both clusters side by side).

## Kafka

**We could not show a shorter delay.** Three brokers shared this host's disk with builds, and the median went
168, 297, 477, 123 ms as old and new took turns. It needs measuring on separate machines. Two more ideas:

- A larger `index.interval.bytes` would leave the indexes clean at most syncs. The same five calls from a script
  took 0.60 ms with clean indexes, 0.84 with dirty ones, and 0.39 for the data alone. But every fetch scans
  from the last index entry, which would be thousands of entries at a low rate. Not done.
- Readers' markers share the control partition with cuts, and so make them wait. Not measured.

Routers reported their positions to every coordinator, up to a thousand times a second each. Now only the leader
is told, at most 2,000 times a second by all routers together, and the others four times a second by each.

## 10,000 producers

A subscription to `skewproof.producers` fetched and compared every row at every version, which would be 40,000
here. Routers now send only the producers that moved. (`imbl`'s own `diff` looked as if it could skip the first
entry after a shared leaf, so the two maps are walked side by side.) At 2M events/s on 8 workers, p99 was
1,031 ms, of which up to 1,000 is the wait for a producer's next request. On 200 workers, for 12 s at a load
near 50, it was **1,287 ms**. Two earlier runs at loads of 115 to 126 had 13 to 14 s, where the old build with 256
producers had 10 s. All were exact.
