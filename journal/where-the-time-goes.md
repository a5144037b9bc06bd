# Where the time goes

## The questions

One host cannot answer these. Its brokers share a disk, its network has no delay, and its machines cannot differ.

| question | the smallest cluster that we expect to answer it |
|---|---|
| At 2M events a second on 200 workers, with Kafka and S3, which phase has the median and the p99, and what were its machines doing? | The 104 cores of [the last visit](machines-and-kafka.md#the-machines), so that the two can be compared. |
| What stops 10M and 20M events a second, 1,000 workers, and hotter keys? | About 310 cores, as then, for a few minutes. |

## The first table

This is `task_peaks` at 82c89c89, for 120 s with three moves of the hot job, on 30 machines with Kafka and S3. It was exact on 148,576 rows.
Staleness had **a median of 211 ms and a p99 of 863 ms**. The limit is 25 and 37 ms: a producer's wait to send, eight crossings of the network at 1.2 ms, two fsyncs, and 0.5 ms of computing.

| ms after the cut: median, p99 | half the machines | 90% | the last |
| --- | --- | --- | --- |
| A router has the cut and its records | 14, 51 | 16, 58 | 16, 58 |
| It has routed them | 19, 54 | 23, 69 | 23, 69 |
| A machine's first cell has applied them | 27, 75 | 28, 79 | 30, 83 |
| All its cells have | 34, 86 | 39, 95 | 43, 112 |
| A gateway has the first round's answers | 46, 130 | 49, 178 | 49, 178 |
| It has published | 63, 194 | 70, 288 | 70, 288 |

| whole run | cores | it used | computing | in the kernel | other processes and interrupts | waiting for the disk | stolen | idle | busiest machine | MB/s sent | disk MB/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| bench | 1 x 8 | 0.9 | 8% | 3% | 10% | 0% | 4% | 74% | 26% | 26 | 0 |
| broker | 3 x 4 | 3.9 | 14% | 19% | 20% | 8% | 3% | 35% | 70% | 53 | 56 |
| coordinator | 2 x 2 | 0.3 | 6% | 2% | 9% | 0% | 5% | 77% | 27% | 0 | 0 |
| gateway | 3 x 4 | 2.8 | 17% | 6% | 19% | 0% | 6% | 50% | 57% | 22 | 0 |
| router | 4 x 2 | 1.4 | 13% | 4% | 14% | 0% | 6% | 60% | 53% | 15 | 0 |
| sender | 4 x 2 | 1.6 | 15% | 6% | 16% | 0% | 8% | 55% | 53% | 25 | 0 |
| store | 3 x 4 | 0.1 | 1% | 0% | 1% | 0% | 1% | 97% | 4% | 4 | 3 |
| worker | 10 x 4 | 7.5 | 17% | 2% | 3% | 0% | 3% | 75% | 33% | 3 | 0 |

| workers' machines, until 90% have applied | of the time | computing | in the kernel | other processes and interrupts | waiting for the disk | stolen | idle |
| --- | --- | --- | --- | --- | --- | --- | --- |
| for the cut to cross the log | 42% | 9% | 1% | 2% | 0% | 2% | 84% |
| for routing | 20% | 10% | 1% | 7% | -0% | 3% | 78% |
| for frames, and one cell | 10% | 24% | 2% | 10% | 0% | 5% | 57% |
| applying | 18% | 47% | 3% | 2% | 0% | 4% | 42% |
| for other workers | 10% | 26% | 2% | -4% | 0% | 1% | 74% |

| the slowest 10%, by phase | versions | ms: usual, here | far behind its peers | the last | computing | in the kernel | other processes and interrupts | waiting for the disk | stolen | idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A router has the cut and its records | 12 | 16, 90 | 0 | router-15: 4, router-14: 4 | 5% | 1% | 4% | 0% | 2% | 85% |
| It has routed them | 4 | 7, 65 | 4 | router-15: 4 | 5% | 20% | 12% | 0% | 56% | 4% |
| A machine's first cell has applied them | 4 | 6, 96 | 2 | worker-42: 2, worker-43: 1 | 3% | 0% | 1% | 0% | 0% | 94% |
| All its cells have | 9 | 12, 59 | 8 | worker-20: 5, worker-43: 3 | 36% | 7% | -0% | 0% | 46% | 10% |
| A gateway has the first round's answers | 38 | 4, 106 | 28 | gateway-38: 33, gateway-37: 4 | 13% | 8% | 7% | 0% | 49% | 21% |
| It has published | 165 | 19, 112 | 128 | gateway-38: 140, gateway-37: 17 | 15% | 8% | 8% | 0% | 42% | 24% |

| the slowest 1%, by phase | versions | ms: usual, here | far behind its peers | the last | computing | in the kernel | other processes and interrupts | waiting for the disk | stolen | idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A router has the cut and its records | 1 | 16, 162 | 0 | router-13: 1 | 2% | 3% | 1% | -0% | 0% | 90% |
| A gateway has the first round's answers | 6 | 4, 270 | 3 | gateway-38: 5, gateway-37: 1 | 14% | 10% | -1% | 0% | 56% | 20% |
| It has published | 18 | 19, 235 | 13 | gateway-38: 14, gateway-37: 3 | 17% | 10% | 5% | 0% | 47% | 19% |

| machine | was last in | cost of fixed work | cores used | threads queued | others' cores | stolen |
| --- | --- | --- | --- | --- | --- | --- |
| router-15 | 39% | 1.01 | 0.39 | 0.28 | 0.32 | 0.26 |
| router-13 | 36% | 1.11 | 0.35 | 0.12 | 0.23 | 0.06 |
| router-14 | 20% | 0.99 | 0.39 | 0.23 | 0.35 | 0.09 |
| router-45 | 5% | 0.89 | 0.24 | 0.06 | 0.17 | 0.04 |
| worker-42 | 28% | 1.03 | 0.87 | 0.19 | 0.17 | 0.24 |
| worker-26 | 15% | 1.11 | 0.91 | 0.16 | 0.15 | 0.09 |
| worker-43 | 14% | 0.86 | 0.68 | 0.15 | 0.10 | 0.24 |
| worker-20 | 14% | 1.11 | 0.84 | 0.20 | 0.12 | 0.13 |
| gateway-38 | 54% | 1.04 | 0.89 | 1.25 | 0.65 | 0.61 |
| gateway-37 | 33% | 1.00 | 1.07 | 1.14 | 0.84 | 0.08 |
| gateway-39 | 12% | 0.76 | 0.80 | 0.54 | 0.74 | 0.03 |

