# Kafka without the guard

**Decision.** The guard adds `skewproof.guarded` to each description of a log's topic. Without it, nodes need `--kafka-durable`, and then take messages of 1 MiB.

Plain Kafka lost 480 of 720 acknowledged entries to one old disk, and yet was accepted without a word. Services that lack `flush.messages` or 33 MiB messages were refused.

## Knowing the guard

| option | why not |
|---|---|
| Connect to its port | Nodes do not know it, and it should be behind a firewall. |
| Read a broker's settings | That needs a right on the cluster, and brokers that run unguarded have the same ones. |
| Ask to weaken a topic, only for validation | It would recognise the guard of 36e11a6, but any broker with a policy may answer alike. |

The chosen way costs no request, since nodes describe the topics every two seconds anyway. Its price is that brokers must be restarted before the nodes are upgraded.

## Small messages

Cutting entries up inside the log's client would have served every caller. But offsets count entries with no gaps, and a reader may start, or a trim may end, between two fragments.
Input already had pieces, which live in the reader's state, so they now follow the log's limit. Control entries got the same. Refusing large ones would not do, because a decision that cannot be logged stops the cluster.

Throughput with small messages was not measured. No real service was tried, and the requests for a new topic with fewer settings have never met a broker that refuses the first.
