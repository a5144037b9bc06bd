# Rules in the log

**The eleven adjustable numbers that nodes use while they apply the control log are now part of the control state, and the leader logs its own.**

After [definitions were compiled once](compiled-definitions.md), some policy still ran in replay: which checkpoints become trim points, when the input's origin
moves, when a dependent is outrun, how long a hold lasts and how long a stride may be. A release that changed one of those numbers would have read an old log
into another state. During a rolling upgrade, two nodes could then have disagreed on what may be trimmed. We knew this by reading; no release has changed one.

| option | what it frees | what it costs |
|---|---|---|
| The leader decides, and logs each result | The numbers and the methods | Each move of the origin is checked against the state at the very cut where it happens. A decision made earlier would need that whole check again in replay, so most of the code would stay. Not built. |
| The leader logs the numbers | The numbers | One entry when they change. Chosen. |
| Raise the stored format for each change | Nothing | A migration for each adjustment. |

A new method can be brought in the same way: add a field whose default means the old one, and have the leader set it once all nodes speak the new messages.
The steps of time, the eras of tables and the two kept checkpoints stay constants, since answers and stored deletions depend on them.
