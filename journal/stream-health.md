# The health of a stream's input

**Decision.** A stream's counts are computed from the log, by the duplicate filter, and are asked of the routers at a version. Only what a
gateway alone can know travels in heartbeats. So every gateway gives the same figures, and they survive a restart of everything.
With all three brokers of a topic killed, the console's badge left "Live" after 1.4 s, and the stream was live again 1.8 s after they
were back (one run of a development build, on a 32-core host at a load of about 70). Before, the badge stayed green.

## The problem

Versions are cut even when no input comes, so a cluster whose topic was absent or unreachable looked perfectly fresh. A producer
that started again at sequence 0 got 200 while its records were discarded, and nothing counted them.

## Where the counts live

We weighed three places, and built only the last.

| option | what is wrong with it |
|---|---|
| Gateways count what they save | A gateway does not know which records are duplicates, and its counts go with it. |
| Routers report totals in heartbeats | While a partition moves between routers it is counted twice or not at all. Prometheus takes the dip for a restart, and then reports a huge increase. |
| **The filter counts, and a gateway asks each partition's router about one version** | The counts are NULL while a router does not answer. |

The age of the last record needs a time. Taking the router's clock would make every stream look busy after a restart, as the log is
read again. So the gateway stamps each entry, and the rate is kept as ten one-second buckets of those stamps. A bucket is replaced
by whichever second next falls on it, so a clock that once ran ahead does no lasting harm.

## Topics

The gateway that copies a partition reports on it, and the one that is asked adds up the reports. A topic is `live` only if the
reports cover every partition, so silence is `unknown` and never health.

Lag is measured on a thread of its own. On the copier's thread it would stop being measured exactly when it grows, which is while
the copier is retrying records that the cluster refuses. One request to each broker gives the ends of all its partitions. No number
of records means "behind" for every topic, so a copier is behind if it has not reached where the topic ended two measurements ago.

## Duplicates cannot be told from retries

A retry and a restarted producer look alike: the same numbers come again. Telling them apart would take a hash of every record,
because a retry may be batched differently. So both are counted, the badge warns for a minute after either, and the alerts look for
what retries rarely do: repeating over 1% of a stream, or repeating for ten minutes on end.

## What an attacker might try next

| attempt | what we found |
|---|---|
| A stream of the cluster's own log | `CREATE STREAM` accepted any topic, and read it with the log's own credentials. Entries that are not JSON become bad records, whose first 400 bytes any reader can see. The log's topics are now refused by name, whatever brokers are given. So are another cluster's, which are known by having both a control and an input topic, and Kafka's own. |
| Kafka passwords in logs | A setting that the client does not know, such as Java's `sasl.jaas.config` or a misspelt `sasl.pasword`, was printed with its value. Settings are now tried one by one as the file is read, and the error gives the line's number. Our first version dropped the client's reason too, and so hid "OpenSSL not available"; an existing test caught that. |
| Kafka passwords in catalogs | SQL has no option for one, so none reaches the catalog. But the error for an unknown option quoted its value. It now gives only the name. |
| Guessing a cancel key | Nothing needed fixing. The key is 63 bits from a cryptographic generator, and no part of it is shown to other sessions. A test now keeps it so. |
