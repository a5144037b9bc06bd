# Security

**Decision.** Each user has one random token, which serves for HTTP and for SQL. Nodes trust any certificate from the cluster's
authority, and whatever has not been classified is refused. These choices were made by argument. In the last side-by-side runs
on 200 workers, security cost 11 and 14% more CPU for each event, which misses the target of 5%.

The aim was to close every port, with two commands for the operator and no work added when it is off.
[docs/operating/security.md](../docs/operating/security.md) says how to use it. Only the cost below was measured; the
other choices were argued, and their alternatives were not built.

## Choices

**One random secret for each user.** Passwords that people choose need a slow hash, which tens of
thousands of requests a second cannot pay, and so a second kind of secret for HTTP. A token of 192
random bits needs neither: it is the bearer token and the SCRAM password, and a request costs one
SHA-256. That hash has a prefix, because HMAC replaces a key of over 64 bytes by its bare SHA-256:
without one, the users' file would have held a working SCRAM password for every user with a long name.

**Nodes check for the cluster's authority, not for a host's name.** Any node can already write any
message, so a name would protect nothing, and would need a certificate for each new worker. The price
is that one leaked key opens the cluster. For the same reason an administrator's token is derived from
that key, which lets `up` and the tools in with no secret in `cluster.json`.

**Refuse by default.** HTTP's check is a layer over the router and its fallback, and SQL's is in the
three ways into a session: run, describe and infer. A route or command that nobody has classified needs
an administrator (or a reader, for a GET), so forgetting one closes it.

**rustls with ring, but OpenSSL for Kafka, as a feature.** The demo must need only Rust and a C
compiler, and librdkafka can use nothing else for TLS. So `kafka-tls` was off by default, [until there were packages](packaging.md).

**Off means absent.** There is no HTTP layer, a connection is the bare socket behind one branch, and
the embedded log still uses `sendfile`. This was not timed against the commit before it: on a shared
host, runs differ from each other by far more than a branch could.

## What it costs when on

`skewproof bench --workers 8 --rate 200000 --seconds 15 --dashboards 40 [-- --credentials keys]`,
alternately off and on. It is a development build, on the embedded log, on 32 cores shared with other
work (load average 65 to 110), so these are hints. Every run was exact.

| requests in flight | security | events per CPU-second | p99 staleness, ms |
|---|---|---|---|
| 2,048 (the default) | off | 105,129 · 90,708 · 89,546 | 377 · 253 · 196 |
| | on | 86,726 · 74,501 · 83,265 | 3,375 · 1,383 · 1,263 |
| 512 | off | 91,767 · 75,212 · 86,556 | 215 · 164 · 143 |
| | on | 82,632 · 77,608 · 85,424 | 297 · 244 · 305 |

I expected the cost to be in encrypting frames between nodes. Routers and workers hardly moved; the
gateway went from 1.3–1.5 cores to 1.6–1.9. The bad p99 comes from the first few seconds. A producer's
pool opens a connection for each request that finds none idle, handshakes slow the answers, and so more
requests find none. A further run of 20 s (p99 3,967 ms) reached 3,260 open files in the load generator
within five seconds, and then stayed there. With fewer requests in flight the storm is over in a second.

### The producers' storm is gone, and the rest is not

The producer library now opens at most four connections to a gateway at a time. And a profile showed that each
handshake used P-384, which was the libraries' default for both certificates and key exchange. New certificates
use P-256, and keys are agreed with X25519. That is 128 bits of strength instead of 192, as on most of the web.
Folders made earlier keep their P-384 keys.

These pairs ran side by side, in release builds on the same shared host. All were exact.

| run | security | events per CPU-second | p99 staleness, ms |
|---|---|---|---|
| the command above, load about 30 | off | 101,554 · 94,441 | 57 · 64 |
| | on | 87,404 · 81,916 | 106 · 162 |
| 2M events/s in large requests, 4 workers, load about 125 | off | 1,063,918 · 1,139,333 | overloaded |
| | on | 924,797 · 979,486 | overloaded |

After the first second, most seconds had the same p99 with security as without. But **it costs 13 to 14% of CPU
efficiency, against a target of 5%**. With small requests most of that is the gateway's, about 6 µs a request. With
large ones it is spread over every hop, and the log's share nearly doubles because it cannot use `sendfile`.
A buffer under rustls, so that it reads the socket less often, is untried, and so is TLS in the kernel.

**On 200 workers a storm remains.** In one pair of 12 s at 2M events/s and a load of 50 to 60, p99 was 2,767 ms with security
and 515 without, and a CPU-second did 24% less. All of the delay was in the first four seconds, and workers used
8.2 cores instead of 5.4. We suspect the first migration, in which every worker shakes hands with every other, but did not
profile it. Links close after 20 idle seconds, so a later migration may pay again. At loads above 100, two runs with
security had a p99 of 14 and 27 s.

### The storm was still P-384

The first migration does open some 31,000 connections. A profile of those seconds put about 60% of the whole host in P-384
arithmetic, although the certificates were P-256 and X25519 came first in the list of groups. We did not find out why the
library used it. Nodes now offer each other X25519 alone, and P-384 is gone from the profile. Clients may still use all three groups.

These are runs of `skewproof bench --workers 200 --view task_peaks`, at 2M events/s, on the same host at loads of 33 to 83. All were exact.

| security | first migration, s | p99 in the first second, s | the cluster's cores from 12 to 20 s |
|---|---|---|---|
| off | 0.6 · 0.4 · 0.3 | 1.7 · 0.8 · 0.5 | 11.73 · 11.85 · 11.81 |
| on, three groups | 5.5 · 7.2 · 5.0 · 4.1 | 10.0 · 15.7 · 7.6 · 5.0 | 13.94 · 13.00 (the first two were still catching up) |
| on, X25519 alone | 2.6 · 2.0 · 1.8 | 6.6 · 3.0 · 3.8 | 12.62 (the first two were shorter) |

So **the steady cost is 7 to 18% more CPU, 12% on average**, and about half of it is the gateway's. The storm is halved and not gone:
each of those connections still signs and verifies with P-256, and here 200 workers share 32 cores.

### The steady cost

A profile of 200 workers at 2M events/s, with 400 dashboards, had 8.7% of the cluster's samples in ring, rustls and our
wrapper. That leaves out their copies and allocations. About a quarter of it was **handshakes, long after the start**:

- A read appends a marker and stops waiting once it has read the marker back. That cancelled the append, which closed its
  connection to the embedded log, and the next read opened another. Without TLS it cost a thread each time. Now the next caller
  reads the reply that is owed, and uses the connection.
- Producers' new connections still used P-384. This time we read the library: a rustls server ranks the groups itself, whatever
  the order on either side, and puts P-384 first. Our own clients now offer only X25519 and P-256. Others may still use all three.

rustls also reads its socket 4 KiB at a time. A long message is now read 64 KiB at a time, into a buffer that lasts only as long as it does.

Afterwards the profile showed no handshakes, and the same functions had 7.0%. These are ns an event at 06a794f, from second 10 on, with a
secured and a plain cluster of that size **side by side**, at loads of 65 and 80:

| security | workers | gateway | routers | log | all |
|---|---|---|---|---|---|
| off | 1,529 · 1,555 | 867 · 888 | 484 · 476 | 205 · 188 | 3,137 · 3,158 |
| on | 1,665 · 1,728 | 994 · 1,043 | 517 · 537 | 238 · 243 | 3,469 · 3,608 |

Two pairs that took turns gave 23% more and the same, which says only that the host was noisy.

**The 5% is still missed, at 11 and 14%**, and these runs cannot show that the changes lowered it. The cipher's own loops are about 2%.
Most of the rest is paid for each message: tens of thousands of small ones a second, each
on a connection whose state has left the cache. This kernel has no TLS of its own to try. A record layer of ours, on keys from
rustls's handshake, might save a few percent, but we will not write our own cryptographic framing for that. Nor did we change AES-256 for AES-128.
