# A subscriber to millions of rows kept starting again

**How it showed.** Nexmark's q0 lists 4.6 million rows. In two runs of three, its subscriber had 5% of them or less after a minute, with no error.
The gateway was discarding its rows and scanning the view again.

**How it was found.** Five runs of 36e11a6 on a busy host, with debug logs. All had rounds that grew, since each brings the changes that were made during the one before:
1.2, 4.5, 12.9 and 22.6 s in one run. One run restarted. At the instant at which a round of 16.8 s ended, the gateway noticed a closed connection, found that
the leader had let its version go, and asked the cells about version 359 when the newest was 415. So the whole gateway had been asleep.

**The cause.** A round merges its rows in one poll. If the thread that Tokio has watching sockets and timers takes that poll, the idle threads stay parked, and nothing else runs.
Heartbeats stop too, and after 10 s of silence the leader releases the gateway's versions. The cells can then no longer say what has changed, so the search is opened again.
That ends in a longer poll still. Whether it happens depends on which thread takes the poll, which is why only some runs showed it.

**The fix.** Lanes apart run on threads of their own, and so do a gateway's heartbeats. Three more ways to the same restart were found by reading, and closed:

| What | Why it was near | Now |
|---|---|---|
| A worker forgot a subscription that had asked nothing for 30 s. | One round took 30.4 s. | It remembers for as long as the gateway holds the version. |
| A reply of 128 MiB or more was dropped if anything else was queued, and dropped all that followed it. | Three runs logged 23 or more dropped messages. | A message counts as at most three quarters of the queue. |
| A scan got 0.5 s of each version, however long that version's changes took. | After the restart, seven rounds took 30 s. | It gets as long as they took. |

**Options that were not taken.**

- *A longer silence before versions are released.* It only moves the limit, and the gateway's other clients still wait.
- *Threads for the shared lanes too.* Every reply to the main job's dashboards would then cross threads. A selection leaves a shared lane after one large round.
- *Changes in pages.* It would bound a reply, but the sorting and encoding of one version would still be a long poll.

**Wrong guesses.** First, that the search was retrying a cheaper way of reporting parts: a plain listing never does. Then, that it was the worker's 30 s, which no run quite reached.

**The tests.** Each fails without its fix: two in `node/src/lib.rs`, and one each in `worker/src/hosted.rs`, `net/src/tcp.rs` and `serve/tests/reads/lanes.rs`.

**The result.** Three runs of three delivered everything, in 41 to 46 s, with rounds of 17 s and no restart. That was a development build on a busy host. The four runs of 36e11a6 that did not restart took 35 to 56 s.

**The cost.** Nine more threads in a gateway, of which eight sleep unless a subscription is costly.

**What remains.** A delivered row still costs about 12 µs, so a subscriber to a faster feed gets ever larger updates, ever later.
