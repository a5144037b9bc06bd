# Planned stops

**The problem.** SIGTERM was just an exit. A rolling restart therefore cost a recovery for each worker, and a reading of the log from the last checkpoint for each router.
With tiny state that was 0.9 s of staleness, and it grows with the state. The runbook had operators drain each worker by hand, and offered nothing for the other roles.

**The design.** A node that is told to stop says so in its heartbeats, and goes on working. It asks the leader every 50 ms where it stands, and exits when the answer is that
it may. The leader only reuses what it had: a worker is drained, a router's partitions go to [standbys](standby-routers.md), and a leader falls quiet so that its heir's claim counts.
No answer depends on any of it, so every doubt ends in a plain exit: no leader for 2 s, nowhere for the work to go, a second signal, or a minute.

The same question is the readiness check of workers, routers and coordinators. Its answer passes through the role's own thread, so a stuck role is not ready.

| Choice | Why |
|---|---|
| The wish is in heartbeats, and not in the log. | Workers cannot append, and it ends with the process, as it should. |
| An empty worker is evicted before it exits. | As a member it would hold the frontier back for the 0.3 s that a hang-up takes to be believed. |
| A leaving worker's grid is not reshaped, though a drained one's is. | It is expected back. Reshaping would move nearly all the state twice for each restart. |
| The leader falls quiet instead of naming its heir in the log. | A claim counts only if no decision came between. Silence gets that with no new kind of entry. |
| A gateway stays for a fixed 2 s. | It holds nothing that the leader moves. Subscriptions end at random moments, so that they do not all open elsewhere together. |
| Health checks have a port of their own, which is off by default. | The nodes' port speaks mutual TLS, and a thousand workers on a host cannot share a default. |

**What remains.** A gateway's SQL connections are simply closed when it exits. A worker waits for transactions that read its old cells, up to its minute.
Stopping a whole cluster one machine at a time moves state for nothing; SIGINT avoids that.
