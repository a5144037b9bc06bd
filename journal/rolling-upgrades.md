# Rolling upgrades

**Decision.** Nodes advertise the newest version of the messages that they speak. The leader activates it for the whole cluster, in the control log, once all do.

## The problem

A node dropped every message of another version, so any change to a message needed every node stopped.

| option | against |
|---|---|
| Messages that name their fields, as control entries do | A cut grew 3.5 times [that way](stored-format.md), and frames and heartbeats are the hot path. It cannot change a protocol, only add to it. |
| Agree on a version for each connection | A frame or a layout is encoded once for many receivers, and a change to a protocol involves more than two nodes. |
| **One version for the cluster** | Each release must still write the one before. |

Workers do not read the log. They switch when a frame comes in the later version, which only a router that has read the activation sends. Until then they write the old one, which all can read.

## How it is tested

There is only one real version so far. A second build for the test would cost CI minutes, and a second version that differed only in its number would show little.
So `SKEWPROOF_TRIAL_MESSAGES` makes a process also speak a version whose bodies are MessagePack. A process without it cannot read a byte of those.
The rows inside a frame, the parts of a parcel and the inside of a layout's patch are the same in both. A real change to those must pass the version down to them.

The embedded log's own protocol has no such mechanism.
