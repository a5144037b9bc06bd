# Several workers in one process

**Decision.** A process runs several workers, and is the unit of the network and of failure. Each worker stays a member of its own, with its own cells, calls and memory limit.
Workers beyond the number of cores share threads. [What a version costs](cost-of-a-version.md) has the figures.

## The problem

With 200 single-worker processes and four routers, a version took 800 frames and up to 400 calls with their replies. Each was a packet, two system calls and a wake-up.
`peaks` at 2M events a second used 11.4 cores on 200 workers, and 4.5 on eight.

## Options

| Option | Outcome |
|---|---|
| One member for each process, whose cells are spread over a pool of threads | Not built. Placement, loads, limits, lag and hedging all reason about a worker that does one thing at a time, and each would need a second level. |
| Let the transport join the messages that happen to be queued together | Not built. It joins a router's frames, but no replies, since those come from different threads. Each worker would still wake for every router. |
| **Members as before, and parcels underneath** | Built. By itself it took the cluster from 11.4 to 9.4 cores: routers from 1.59 to 1.01, the gateway from 3.54 to 3.03, and workers from 5.27 to 4.27. |
| Workers that move between threads with the load | Not built. A paused task has a stack that may hold its thread's caches, so moving one would be unsound. |
| Cells that push their changes | Not built. A gateway's call is sent as it reads the cut, so it arrives with the frames and shares their wake-up. Pushing would save one packet in six or eight. It would pay most where each worker is a process. |

A process's first worker keeps the process's name and address, so a cluster of single workers is as it was, and nothing stored has changed.

## What had to follow

- **Links.** The coordinator leaves out the node with most broken links. A process of twenty workers that lost four routers would have given each router twenty, and each worker four.
  So links are judged between processes.
- **Second copies** on one machine only had to be on another worker. The planted bug `twins-in-one-process` restores that rule.
- **Memory.** A long task was charged whatever its process gained meanwhile, which would now include its neighbours' growth. In a shared process the allocator counts each worker's bytes instead.
- **Lost calls.** A worker that is asked about a call which it no longer has says that it was lost. A reply that waits for its parcel's others must therefore be sent first.

## What it costs

Two busy workers that share a thread slow each other while other cores may be idle. A worker's panic, or the kernel's choice of a process to kill, takes all its neighbours too.
Each worker still decodes and keeps a layout of its own, which will matter with thousands of views.

## Faults and planted bugs

Every fault scenario has a producer that uses a [channel](ingest-channels.md). Those that shuffle plans [split in place](splits-in-place.md) from 1,000 rows in a cell, and `worker-threads` has processes of three workers too.
The simulator caught a planted bug in each of the three, and passes the same seeds without it.

| planted bug | scenario and seed | what broke |
|---|---|---|
| `twins-in-one-process` | `worker-threads`, 6 | A read was not answered in time. |
| `batches-acknowledged-together` | `faults`, 0 | An acknowledged record was not in the log. |
| `shed-result-kept` | `calm`, 3 | A row was wrong. |
