# Logging compiled definitions

**Decision.** A gateway compiles a statement once, and logs the difference between two catalogs. Replay reads no SQL.

## The problem

A definition was logged as text, and every node compiled it as it replayed the log. So the compiler had to give the same ids and plans for ever, and so did the rules that
chose shared and kept views. Each node also stopped following the log while it compiled, so [one costly statement delayed every view](bug-costly-compilation.md).

## What is logged

| option | for | against |
|---|---|---|
| The text, and a compiler's version | Small entries | Every old compiler must be kept, and every node still compiles. |
| One kind of entry for each kind of statement | Readable, and only related statements conflict | Each new statement is a new stored type, with rules that are then frozen. |
| **The difference between the catalogs** | A new statement needs no new stored type. | Any two statements conflict. |

## Conflicts

One epoch covers the whole catalog, so names, ids, dependencies and quotas need no rules of their own. But then only one entry counts in each round trip to the log.

- Premises for each name would let unrelated statements pass each other. Ids and quotas are common to all, so replay would have to choose them again. Rejected.
- Sending entries without waiting needs the log to keep their order through retries, which it does not. Rejected.
- **Batches.** The statements that arrive while one entry is on its way are compiled one after another, and go in the next. An error that depends on an earlier statement of the batch is
  reported only once the batch has taken effect.

A slow statement could lose to quick ones for ever. A gateway that has lost twice therefore joins a queue in the control state, and the others wait for it for 1 to 10 s.

## Work that grew with the number of views

For each change of the layout, every coordinator encoded all views, the leader did so twice more and compressed them, and every worker decoded and checked them all.
A patch now holds only the views that changed, and only those are checked. The catalog's maps are persistent, since the compiler copies a catalog many times for one statement.

Then 64 connections to two gateways created 4,000 views that share one, in a test build on a host with twice as much work as cores. These are single runs:

| | seconds | CPU seconds of a coordinator | of both gateways |
|---|---|---|---|
| with batches and small patches | 41.8 | 8.4 | 56.8 |
| and a new view checked and deployed by itself | 14.7 | 1.7 | 23.6 |

The guess that a few passes over 4,000 pointers would cost nothing was wrong: each looked every view up by name. A gateway still makes such passes, to find the difference and to choose what is shared.

## What failed

`imbl` 6.1 has `OrdMap::diff`, which passes over shared nodes. Reading it showed that it also passes over the first entry after one, without comparing it. That would have left a change out of the log.
The difference is found by a plain merge of the two maps instead, which compares addresses.
