# Checking the promises again, with input trimmed

**Decision.** The history checker now covers trimmed input, `wait=visible`, writes without numbers, and several users on a
secured cluster. We ran it on separate machines with Kafka and S3, and under power loss with the embedded log.
In 118 faults on the first and 33 power losses on the second, **no history broke a promise**, and 997,720 answers were checked exactly.
One scenario failed, on memory: **the checkpoint store made the leading coordinator grow by 4 MiB a second**, past 1 GiB. That is fixed.

Someone who had written none of the code did this, after checkpoints had moved to [object storage](checkpoint-store.md).
[The first entry](checking.md) describes the checker.

## What is promised, and what checked it

| promise | where it is made | how it was checked |
|---|---|---|
| Saved, once, exact, forward, converges | README, guarantees | Every history below. Power loss tests the fsyncs. |
| Fresh | guarantees | p99 staleness before and after the faults of each long run, against 2 s. |
| Refuses, never drops | README, guarantees | `overload`, and every 429 in the other runs. |
| `wait=visible` holds its 200 until any gateway shows the records | README, http | New. The sender reads on the other gateway at once, over a connection that is already open. |
| A write without numbers counts once if acknowledged | http, guarantees | New, for requests and for `INSERT`. Neither is ever sent again, so a repeat would be the engine's own. |
| No user can use up another's numbers | http, security | New. Three users send the same producer's name and the same numbers. |
| Repeats of trimmed records are still dropped | sql | Producers' numbers were restored from checkpoints alone, while producers retried. Their retries are recent, so only `test_checkpoints.py` repeats a trimmed record. |
| One missing object in a stripe costs nothing | checkpoints | We deleted the first object of every blob, and cut every worker's power 0.2 s later. |
| Ingest and reads go on while the store is down | checkpoints | The store was killed, paused for 26 s, and cut off from some nodes. No standstill began with those faults alone. |
| A recovery waits for the store if input is trimmed | checkpoints | Workers were lost while it was paused, killed or moved away. |
| An emptied store is filled again | checkpoints | We emptied it in one run and put an old copy back in another. Every worker lost power 20 to 36 s later. |
| Kafka survives one empty or old disk, and power loss on all | kafka | A broker was destroyed and replaced. Another came back with an old disk after a full outage. |
| A shortened log halts the cluster | guarantees | The five `shortened-*` scenarios, and the simulator. |

Not checked here: damaged bytes in the log and the end of a halt on real nodes, which `test_damage.py` and `kafka_damage.rs` cover, and
power loss under the S3 server, since s3s-fs never fsyncs. Views are not yet isolated from each other, and the README says so.

`skewproof.producers` cannot vouch for a write without numbers. So each such write carries a *ticket* of its own, and a view counts the
records of each ticket (`tests/support/history/tickets.py`). No scenario had trimmed its input either, so CI has a new one, `trimmed-input`.

## The runs

All ran on AMD EPYC VMs joined by tunnels, on builds with debug assertions. In every long run faults began only once a new view had
been refused because its input was gone.

**Kafka and S3.** Fifteen machines: three 4-core brokers; two gateways, two routers, four workers and an s3s-fs server of 2 cores; two
coordinators of one; and a 6-core client. Nodes and clients used TLS and tokens. The load was 100,000 records a second, retention was
5 s, checkpoints were 4 s apart, and plans were shuffled every 20 s.

| commit | length | faults | records acknowledged | answers checked exactly | reads right after `wait=visible` | p99 before, after | violations |
|---|---|---|---|---|---|---|---|
| 67fbb39 | 960 s | 31 drawn, 16 chosen | 93.6 million | 247,759 | 29,904 | 0.39, 0.39 s | 0 |
| 7c38c8a | 448 s | 16 chosen | 43.4 million | 119,597 | 14,628 | 0.38, 0.38 s | 0 |
| 5eb5b48 | 350 s | 20 drawn, 18 on brokers | 32.9 million | 82,418 | 9,832 | 0.37, 0.39 s | 0 |
| c120603 | 880 s | 25 drawn, 10 chosen | 86.6 million | 227,377 | 24,041 | 0.39, 0.39 s | 0 |

The first two had the S3 client built in by hand, and the second also had the change of b7936fb. The drawn faults were power loss,
pauses, partitions (some one-way), lossy links, slow disks and kills of the store. The chosen ones added full outages, destroyed
machines, full disks on all brokers, moved clocks, and the harm to the store that is listed above.

The last run came after the last change to the engine. Its faults took 8.5 minutes, and the final one cut all power within two seconds of
starting a broker that had been replaced. The recorder did not act on our first SIGTERM, for a reason that we did not find, so its
closing p99 was measured almost five minutes after that.

No process ended by itself except brokers whose disks were full. A *standstill* here is a time when no subscriber saw a change. The longest, 25.7 and 28.9 s, were recoveries that waited
for a store which we kept away for 25 s. Power loss on all machines or all brokers cost 9.7 to 15.3 s, of which the power was off for 3 to 5.

**The embedded log**, under `skewproof up` on one 8-core machine, with its checkpoint folder on the same disk. Retention and the interval
between checkpoints were 1 s. Every fault was a power loss. The checker's views are small, so the later runs had the `lifecycle` feed
beside them, at 60,000 records a second. `skewproof reference` compared its two views with the same feed in files.

| commit | length | power losses | records acknowledged | answers checked exactly | `peaks` and `task_peaks` | violations |
|---|---|---|---|---|---|---|
| 67fbb39 | 542 s | 10, two with a slow disk | 54.2 million | 156,603 | not fed | 0 |
| e37cb90 | 274 s | 13 | 11.0 and 14.4 million | 63,000 | exact, from 845 MB of state | 0 |
| c120603 | 377 s | 10 | 15.1 and 18.0 million | 100,966 | exact, from 828 MB of state | 0 |

A power loss stopped answers for about 5 s, though the power was off for about one. We did not find out what takes the rest.
Once, `up` exited as it restarted because a gateway's port was in use, and it worked a second later. These machines give outgoing
connections the ports from 16,384 to 32,767, which is where `up` takes its own, so that is the likely cause.

**CI's scenarios**, two at a time on 8-core machines.

| commit | passed | records acknowledged | answers checked exactly | violations |
|---|---|---|---|---|
| 5e761f0 | 32 of 33: `overload` failed on memory | 16.4 million | 211,913 | 0 |
| 7c38c8a, with b7936fb | 34 of 34 | 17.7 million | 214,582 | 0 |
| 5eb5b48 | 34 of 34 | 17.0 million | 222,807 | 0 |
| c120603 | 34 of 34 | 17.3 million | 226,189 | 0 |

**The simulator** passed 12,000 fresh seeds of six scenarios from seed 1799112000, shortly after bf42eff, and 8,100 of eight from
1799113000, at e37cb90.

## The coordinator's memory

`overload` requires that no node grow by much from its first minute to its second. The leader went from 424 to 689 MiB, on a store of
13 MB. We repeated the run on two machines with a sampler beside it, and ran the build from before the store on a third. That one stayed
at 60 MiB with 22 threads. The new one had 75 threads, and nearly all of its growth was in huge pages.

Nothing leaked. The janitor reads 16 blobs at once, and a folder's objects are read on the runtime's pool of 64 blocking threads. Passes are
under 10 s apart, so no thread was ever idle long enough to end. mimalloc keeps pages of each size for each thread, and objects have every
size up to 512 KiB. A test that saves and reads 128 blobs (`crates/storage/checkpoint/tests/memory.rs`) showed the same in a second.

| option | that test grows by | the leader in `overload` | a worker there |
|---|---|---|---|
| before there was a store | | 66 MiB | 72 to 77 MiB |
| 64 threads | 1,761 MiB | 830 MiB and rising | not measured |
| 64 threads, with read buffers allocated by the caller | 1,408 MiB | | |
| a runtime of the store's own, with 8, 4 or 2 threads | 363, 219, 141 MiB | 165 MiB with 4 | 154 to 182 MiB |
| **4 threads, which end after 200 ms without work** | | 57 to 70 MiB, with peaks of 105 | peaks of 83 to 120 MiB |

We first blamed the buffers that one thread allocates and another frees, and that guess was wrong: moving them gained little. Four threads
match the four writes that a blob has in flight. Ending idle threads matters because 200 workers may share a host. The store's own runtime
also keeps a hung disk from using up the threads that Kafka's admin calls and a node's own file need. We did not measure what four threads
cost a large checkpoint or recovery.

## A sentence that was untrue

The page on checkpoints said that a store which is not mounted "counts as being down". That holds for a recovery. But while every worker is
alive, the cluster takes it for an emptied store, saves into it, marks it, and goes on trimming. Mounting the disk afterwards hides those
checkpoints until they are saved again, which took 9 s when we put an old copy back. Losing a worker in that time could cost its views.
The page now says so.

## Are the changed tests as strict as before?

| change | verdict |
|---|---|
| The checker keeps four columns of `skewproof.producers` | As strict for reads. But a subscriber could have been told to remove a row that differed in the new columns. **Restored:** subscriptions are followed with whole rows. |
| `shortened-log` restarts forgetfully in half its seeds | That left about 150 such runs of 200. **Restored** with 400 seeds. A halt must still last, and now must also end. |
| Three new kinds of fault among 19 | The old kinds lost a sixth of their draws. **Restored** with a fifth more seeds of `faults` and `expiry`. Old seeds mean other runs now, but no test names one seed. |
| A halt can now end by itself | A needless halt that had ended would have passed the simulator. We missed this, and 6c81730 restored it. |
| `debut` became `first-plan` | Weaker by design: the promise that no row moves went with the mechanism. It now allows one move within a second, and checks the late view's plan too. Exactness is checked as before. |
| The join's model leaves out failed rows | Stricter: it compares counts and examples as well as the least error. Only the example of a failed combination is not compared there, and the serving model compares it with a single cell's. |
| The serving model skips failed rows | As strict. The old 480 seeds still run with `on_error = 'fail'`, where any failed read fails the test. |
| The log's conformance and full-disk tests | As strict. Only the topic for checkpoints went. `embedded-disk-full` now fills the checkpoints' disk too. |
| `test_ranges.py` | As strict. It measures the checkpoints' new folder against the same bounds. |
| The differential judge | The test is new, so nothing was lost, and the last widening covers one message. But it accepts any two SQLSTATEs of one class, so a wrong code within class 22 would pass. |
| The planner's test of state against gain | It now uses a change of shape, since a hot key no longer rebuilds every cell. The factor of two is the same. |
| A Kafka message `{}`, and two statements in `test_sql_sessions.py` | They follow intended changes of behaviour. `{}` has a test of its own. |
