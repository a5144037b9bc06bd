# One open request for all of a producer's batches

## The problem

The full feed comes as 35,000 requests a second, from 256 producers that each write to four streams. [Earlier work](ingest-cost.md) had left the gateway the dearest role, with a flat profile.
Each request paid for two system calls, HTTP's parsing, a wait for a marker in the control log, and a wake-up when its entry was durable.

## Options

| option | for | against |
|---|---|---|
| One request with several streams' batches | No new kind of connection. | Still one answer and one marker for each of 10,000 ticks a second. |
| WebSocket | Clients in every language. | The libraries buffer a whole message before we see it, outside the gateway's budget for bodies. Any web page may open one, so it needs a guard of its own. Masking is another pass. |
| **One chunked request, answered while it goes on** | No new dependency. The guards, tokens and limits are those of a request, and `curl -T -` is a client. | A proxy must not buffer it. |
| Merging different producers in the load generator | Cheapest of all. | It would only make the benchmark kinder. |

A failed batch does not end the channel. That would be easier for clients to get right, but one stream's 429 would then stop a producer's other streams, and overload would bring a storm of handshakes.
A producer still sends each stream to the gateway of its affinity, so it may have a connection to each of several.

## What each step gained

    skewproof bench --workers 8 --feed lifecycle --view peaks --seconds 12 --shift-every 3 --dashboards 16

These are single runs at 2M events/s, with the log in memory, on a 32-core host at a load of 40 to 80. All were exact. Load moved the same run by a quarter, so compare only rows of one group.

| group | build | gateway's cores | log's cores | log at the end |
|---|---|---|---|---|
| 1 | requests | 1.38 | 0.21 | 606 MB |
| 1 | channels, answered every 100 ms (two runs) | 1.10, 1.17 | 0.22, 0.21 | 608 MB |
| 2 | requests, with the four changes below | 1.13 | 0.15 | 433 MB |
| 2 | channels, with the four changes | 0.82 | 0.11 | 434 MB |
| 2 | the same on one HTTP thread instead of four | 0.59 | 0.14 | 430 MB |

The four changes were measured only together, but each shows in a column of its own. Entries are packed on the threads that receive them, and a tick's batches share a chunk (the gateway).
The log reuses an entry's memory, where clearing fresh pages had been a third of its time (the log's cores). Doubles that are short decimals are packed as integers, if every bit comes back (the log's size).

## Entries and partitions

On a quiet host with the log on a disk, the log took 0.65 cores with eight partitions and 0.33 with four, so it pays for appends and not for bytes. Each partition gathered for longer the more bytes it had,
which by calculation is 7 ms with eight and 12 ms with four at the full feed. It is now 12 ms with any number. That makes two fifths fewer appends with eight, for up to 5 ms of staleness. We did not time this change by itself.

## A wrong guess

We expected channels alone to remove two thirds of the cost, because they remove two thirds of the system calls. They removed a sixth. Most of it is cache misses: a batch is some forty small allocations,
made on one core, packed on a second and freed on a third. The last row shows what is left of that.

## What failed

To get that last row without giving up the other threads, we wrote a pool whose spare threads sleep in Tokio's parking hook until the first is overworked. We dropped it after reading the scheduler, without running it.
A thread in that hook may still count as searching for work, which stops others from being woken, and `block_in_place` moves a worker to another thread.

## One buffer for a batch

We had meant to decode a small batch only when its entry is packed. But a bad batch would then be found after it had been queued, and all decoding would move to the one task that packs.
So a batch is still decoded at once, and then [copied into one buffer](../crates/storage/input/src/flat.rs) while it is in the cache. Its arrays and its body are freed on the core that made them.
Each batch also took two locks fewer, and no longer searched the cuts for the backlog's age. The entry's format is unchanged.

In one pair of runs of the command above, side by side at a load of 80, the gateway went from 1.17 to 1.04 cores. The other roles were 6 to 13% cheaper too, after changes of their own, so the gain is at most a tenth.
