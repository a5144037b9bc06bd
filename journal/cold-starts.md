# Every cold start may be a clone

Each leader has a reservation of its own. After a cold start the previous one is kept until an operator deletes it.

## The problem

[Reservations](bug-shared-store.md) were named after the log's place, and a restart replaced its own. A clone of a whole disk has the same place. One that ran for 40 s deleted
the only copy of the original's views.

No test can tell that clone from a restart: the log, the place and the store are the same bytes. So one of two things has to give. Either restarts keep checkpoints for ever, or
a stopped original is safe only for a time.

## Options

| rule | a stopped original | the store after n restarts |
|---|---|---|
| Replace at once, as before | lost in two intervals | 1 set of checkpoints |
| Add the host's name or the machine's id to the place | still lost to a clone on the same host | n sets, wherever a container gets a new name |
| **Keep for ever** | safe | n sets |
| Keep for 7 days | safe for 7 days | a week's restarts: 10,000 sets for a crash every minute |
| The same, newest eight only | lost to a clone that crashes nine times | 9 sets |
| The same, and the shortest run gives way | safe for 7 days, unless the clone has many runs that are each longer than the original's last | 9 sets |

The last was built first, and [a review](review-of-losses.md) lost an original to it with nine restarts. Any cold start may be the clone's, so no cap is safe.

Seven days came next, and went for the same reason: a clone that ran for eight deleted the only copy of a stopped original's views, under default settings and without a word.
Keeping for ever costs room at each restart of the whole cluster, which rolling upgrades have made rare. The sets share the segments that the restarted cells [attach](attaching.md), and the leader names the object to delete.

Releasing them when the store is full was rejected too. A full store costs time and an operator can mend it, and the coordinator names the objects. A deleted checkpoint cannot be mended.

A crash loop therefore adds a set for each run that lives long enough to save one. Reserving nothing for a run that saved nothing would not bound that, since such a run names the blobs of the run before it.

## How a leader knows whose a reservation is

The old code guessed from versions, and two clones wrote to one name in turn. Now names never collide, and the control state lists the past leaders with the version at which each ended.

- A reservation from a listed leader, in this place, and for no later version, is a predecessor's. Any other is a copy's, and never expires. So once the original has run again, or if it never stopped, it is safe for good.
- If the predecessor names a node that this leader has heard, the cluster never stopped. The reservation goes at once, so a failover costs no room.
- The default folder of `up` is cloned with the log, so nothing is kept there.

## Wrong guesses

- **Capping the reservations seemed to cap the store.** It does not by itself: the oldest reservation also covers every later blob of an unknown writer, and so all later runs' garbage. A leader
  therefore takes over the writers of each reservation that it releases. It must not take over those of one that it keeps, since they may be a running original's.
- **The wall clock seemed fit for the 7 days.** A clone of a cluster that stopped a month ago would release it at once. They were counted in running time.

## The tests

`test_shared_store.py`, and the unit tests of `predecessors.rs`.
