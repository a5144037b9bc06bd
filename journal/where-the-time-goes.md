# Where the time goes

## The questions

One host cannot answer these. Its brokers share a disk, its network has no delay, and its machines cannot differ.

| question | the smallest cluster that we expect to answer it |
|---|---|
| At 2M events a second on 200 workers, with Kafka and S3, which phase has the median and the p99, and what were its machines doing? | The 104 cores of [the last visit](machines-and-kafka.md#the-machines), so that the two can be compared. |
| What stops 10M and 20M events a second, 1,000 workers, and hotter keys? | About 310 cores, as then, for a few minutes. |
