# Whom to believe: other clusters, unheard gateways and late witnesses

**Decision.** Every message names its cluster. A gateway that the leader does not hear puts the versions that it holds in the
log. After a full outage, the first coordinator waits up to 30 s for the witnesses that the log lists. Without these three rules
the simulator failed 131 of 400 seeds (six with a wrong answer), 8 of 8, and 8 of 50.

## A stall that we saw once

At 1,000 workers, every round of subscriptions failed for 90 s with "a cell no longer has this version"
([separate-machines.md](separate-machines.md#not-explained)). Reading the code gave two ways to get there. We built a
simulator scenario for each, saw it fail, and fixed it. **We cannot say which one that run met**, if either.

### The leader does not hear the gateway

A version is kept for 16 cuts unasked, and for longer only if the gateway's heartbeats reach the leader. If they do not,
a round that takes more than 16 cuts fails. The next round opens every watch again, so it is slower still. In the
`unheard` scenario this gave the very message, with no record sent, for ever: 8 seeds of 8.

| option | why not, or why |
|---|---|
| Keep more versions unasked | Every cell pays in memory all the time, and a slower round still fails. |
| A cell keeps the version that it was last asked about | A round's later questions go to cells that were not asked at first. |
| Always send pins through the log | Every node would read four more entries a second from each gateway. |
| **Through the log, once a cut has ignored one** | A gateway that can read at all can append. It costs nothing while heartbeats arrive, and one failed round when they stop. |

### Another cluster on the same ports

That cluster had been started a second after another was killed, on 200 machines that did not act in the same
instant. `succession` does this. With strangers listened to, 131 of 400 seeds failed, and **6 of them gave a wrong
answer**, which is worse than we had thought possible. None of the 131 showed the message itself for long. By reading, it
needs the old coordinator to admit a new worker under the id that the new one then gives it too. The worker
then believes that it has applied versions that it has never seen.

Every message now names its cluster. A flag would have been simplest, but two clusters started by hand would share
its default, and that is just the case that we met. So the id is the checksum of the control log's first entry. Workers
have no log, and take the id of the first coordinator that answers their heartbeat. A worker never changes cluster,
since it could then return to the first as a member without its cells. If its own is silent while another invites it, it exits.

## A witness that starts last

A node that saw cuts which the log has lost halts the cluster, but only once it has read the log. Until then the others
published from the shortened one. A 300 ms pause in gateways had hidden this, and the test started the witness first.

Nothing in a log shows that it was once longer, so somebody has to wait. The questions were who, and for whom.

- **The log lists the witnesses.** A forgetful node has no other way to know of them. The leader adds each node that
  follows the log, and drops one after 30 s of silence.
- **Only a coordinator's first claim waits**, until every listed node reports the same chain of decisions as it has
  read. Merely being heard is not enough: a node that kept running may not have noticed the loss yet.
- **A gateway that starts waits for any decision** logged after it caught up. So the rule lives in one place, and a
  gateway's restart in a healthy cluster waits for one cut, where it had waited 300 ms.
- **A standby never waits**, because it has seen decisions made. Nor does a restarted coordinator, if any node that saw
  the last decision made is still running. Otherwise one dead gateway would add the whole wait to a coordinator's restart.
- **The wait ends after 30 s.** Waiting for an operator would be safer, but a destroyed gateway is far likelier than a
  shortened log, which the brokers' guard should prevent in the first place. It is a setting.

In the simulator the witness now starts up to 25 s late. Without the wait, 8 of 50 seeds fail. With it, all 300 that we
ran pass, 105 of them with a late witness. [What remains](../docs/using/guarantees.md#the-limits) is listed with the other limits.
