# Checking commits, pages and sick nodes

A tester who had written none of the engine recorded clients' traffic under faults, and checked it against the promises. The tester was a model.

**On the release, 1689766b, 44 minutes of histories had no lost record, no wrong answer, no partial commit and no version that went backward.** One run on Kafka passed whole at 131,000 records a second. The other five were not fresh, on a host that was overloaded.

## What was found

Each was shown on real processes of 82c89c89, and passed with its trigger left out.

| Find | How it was found | Cause |
|---|---|---|
| **A view that read a range was wrong for good after a worker's SIGTERM.** Its sums went below zero, while the range itself stayed right. | Drawn views were compared with DuckDB, with rows freezing and workers restarting. Two of the first five seeds failed. | A cell that was attached kept its checkpoint's time until its next version. If that was its first readable one, its baseline still had the rows that had left since, and readers removed them twice. Fixed in 40fe87ee. |
| **An alert never paged** if its gateway's clock was ten minutes behind, and the sink said `live`. With the clock ahead, it was not resolved. | The recorded check, when every clock was a year ahead. | `endsAt` came from the gateway's own clock. Fixed in bc050ac5, and [after this check](alertmanager.md) for a cluster whose clocks are all wrong. |
| **Two `SERIALIZABLE` transactions both went off call**, if each had read before `SET TRANSACTION`. | 77 ways to read and then write, each against a rival commit. | The level could change after a query, which PostgreSQL refuses. Fixed in e4655b84. |
| A commit with `08007` took effect after another session had waited the documented 10 s, and read without it. | Reading `commits.rs`, and pausing the only coordinator. | The deadline is in running time. Nothing can enter without a cut, but reads go on. It is a known issue. |

The first took three wrong guesses. Shadows were blamed, since the failing run had hundreds, but a second run had none of that view. A small script with no faults then passed, and so did one with kills and a checkpoint every second.
It failed once checkpoints were six seconds apart, so that a step of the range fell between a checkpoint and a move. Keys that were spread evenly hid it again, perhaps because their replay is slow enough for a version to come between.

These found nothing:

- 12 backups under transfers, restored with as many partitions and with more.
- Transfers beside cancellations, timeouts, `ALTER`s and faults. Of 4,700 commits, 262 ended with `08007`.
- A table that read its topic again while gateways failed, with a sink whose receiver kept refusing rows.
- Rows that last for one version, sent to sinks while their views were replaced, or joined and left a shared view.
- On developers' builds from just before the release: renames that race a channel on Kafka, shared views of a table whose columns change, and subscriptions of which 26,000 rows change at once.

With checkpoints 300 ms apart on an overloaded host, workers reported a lost segment four times although no disk had failed. That cost only recoveries. We suppose that the store dropped a segment before it had been copied.

## The promises, and how each was checked

[`ailing`](../tests/support/faults/ailing.py) adds clients and faults to [`assorted`](checking-every-mechanism.md), and runs on either log. The ids are those of [the list](../docs/changing/promises.md).

| Promise | Clients | What the record must show |
|---|---|---|
| Saved and once (B1, B2, I2, I11b, I13) | Producers that split, repeat and abandon requests, a channel, and `INSERT`s | The last version has every acknowledged record once, and no refused one. |
| Exact (B3, R1, R4, P1, S1, H1, G1, V13) | Reads, transactions, kept reads and subscriptions, of joins, top-Ns, shared views, windows and ranges | Each answer equals a reference over the records that its version names. |
| Forward and converges (B4, B5, R2, R3, S2) | The same, on both gateways | No version falls, and every client reaches the last. |
| Fresh, and refuses but never drops (B6, B7) | Subscribers, in 20 calm seconds before the faults and 20 after | The p99 is under 2 s. A record that is refused and given up counts as stale for ever. |
| A commit is atomic, and loses no update (K6) | Transfers that write to three kinds of table and a stream. Loads that empty one table and make another again. | The transfers that a version lists explain every balance. A sink shows equal sums in every version, read or not. |
| `SERIALIZABLE` | Transactions that read the last turn through a view, and write the next to a table or a stream | No turn is taken twice. |
| A stream's aggregate (R15) | The routers' sum of the transfers | It equals the views' in the same transaction. |
| Sinks (S8) | Two webhooks and a topic | Changes are in order, have no gap, and add up to the view at each version. |
| Pages (S9) | Rows that come and go, and a real Alertmanager | Each fires once and is resolved once. One that stays is never resolved. |
| Scrapes and metrics (S10, S11) | A scraper. Remote write and OTLP, with repeats that have lesser values. | A scrape lies between the answers around it, and each sample counts once. |
| A table follows its topic (K8) | Debezium's events, while `ALTER TABLE SET` reads the topic again | The table is always a prefix of each partition, and never goes back. |
| Hedging (I17) | The Python client's producer and subscriber | Saved, exact and forward, across its moves. |
| Frozen rows, patches and handover (F7a, O3, O14) | All of the above, with 8 MiB of hot rows and input kept for 2 s | The same answers, also in a restored backup. |

Every second fault is a node that is unwell. It runs a tenth of the time, keeps pausing or crashing, has a flapping, lossy or narrow link, or gets SIGTERM, perhaps while its heir is killed. The others are those of `assorted`, but for the loss of the store, whose archive the audits read.

## The histories

The engine was 1689766b, in release. Other tests shared the 32 cores, and the load average was 140 to 180, until it fell to about 60 near the end. The first four ran side by side, and then the last two.

    cd tests
    SKEWPROOF_TRIAL_RATE=115000 SKEWPROOF_TRIAL_SEED=10 SKEWPROOF_TRIAL_SECONDS=490 python -m support.faults ailing /tmp/run

| Log | Seed | Seconds | Offered a second | Accepted a second | Rounds of faults | Answers compared exactly | Audits | Calm p99s, s |
|---|---|---|---|---|---|---|---|---|
| Kafka | 10 | 502 | 115,000 | 87,000 | 13 | 20,397 | 172 | 5.4, refusals |
| embedded | 15 | 491 | 115,000 | 89,000 | 12 | 14,094 | 121 | refusals in both |
| Kafka | 17 | 499 | 5,000 | 4,500 | 21 | 28,418 | 238 | 3.4, 3.4 |
| embedded | 16 | 499 | 5,000 | 4,800 | 25 | 25,808 | 214 | 2.7, 2.3 |
| Kafka | 19 | 381 | 150,000 | 131,000 | 8 | 26,793 | 115 | 1.8, 0.8 |
| embedded | 20 | 296 | 150,000 | 127,000 | 6 | 14,833 | 150 | 5.5, refusals |

The accepted rate is over the whole run, which includes the faults and up to a minute at a twentieth of the rate.

| Promise | Result |
|---|---|
| Fresh | **Missed in ten calm periods of twelve.** The scenario itself allows 60 s, so it failed only where records were refused. Two rehearsals on f238dde0 at 4,000 a second, with less else running, had 1.0 to 1.5 s. |
| No read fails before a fault | With seeds 10 and 15, 12 scrapes got 503 while the views were over 3 s behind. The manual allows that, and the checker does not. |
| Every other row of the table above | Held, for 180 million records. One backup was restored exactly, and no node panicked or ended by itself. |

So seeds 16, 17 and 19 passed, and the others reported failure. With seed 19, new records took 121 s to reach both gateways' readers after a worker's SIGTERM. Why was not found.
The finds' scripts pass on this build, except the one about 10 s, which is a known issue.

## Falsified histories

Eighteen lies were put into a real history, one at a time, and the checker objected to each. [A test](../tests/project/test_history_of_commits.py) does the same to a small one.

| Lie | Objection |
|---|---|
| Half a transfer in a table or in the sink, a stream's sum off by one, a load with a row too many | atomic |
| A lost transfer called committed, a batch of metrics lost, a record of the Python client lost | saved |
| A saved transfer called refused | nothing saved |
| One turn taken twice | serializable |
| A sample counted twice | once |
| A page repeated, a page missing, the lasting alert resolved | pages once |
| A top-N's change left out, a record counted twice in the frozen view | exact |
| An old scrape, a Python subscriber that goes back | forward |
| A change missing from the topic | in order |

Rehearsals showed two mistakes of the checker's own. It waited for the Python subscriber to report a version that changed nothing. And it objected when a version had a sample's lesser repeat without the original, which is allowed, since they lie in different partitions.

## What this does not show

The histories have no TLS, S3, power cuts, upgrade or limit on a worker's memory. They do not use the Rust producer, `rate`, `dump` or a receiver that refuses single rows.
A top-N is over 4,096 groups, and nothing shows whether the gateway mirrored any. A restored backup's transfers are not audited. The other rows of the list rest on their tests.
