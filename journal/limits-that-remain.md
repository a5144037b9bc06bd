# Stated limits of stored state, and why they remain

A reader of the manual (a model) listed these as faults. Each was weighed by reading the code. None of the rejected options was built.

| Limit | What would remove it | Why that was not done |
|---|---|---|
| Once input is trimmed, losing the store and any worker loses views and tables. So can two damaged objects in one stripe. | Trimming only what a second store or a backup also holds. | That is a second store, and so a new feature. [No copy is left otherwise](bug-deferred-only-copy.md#why-no-fix-is-possible-for-a-store-that-is-lost-for-good). What could be mended was: [a move](bug-move-evicts-its-receiver.md) no longer throws away the workers' good copies. |
| The log can lose entries unseen, if its only witness is over 30 s late or has lost its disk. | Waiting for every witness for ever. | One machine that never returns would then stop the cluster after each outage. `--witness-wait-ms` chooses between the two. With no witness left, nothing differs from a log that never had those entries. |
| A copy of a running cluster that shares its store loses its checkpoints unless it runs at once. | Never deleting a checkpoint. | [The original cannot know of a copy that has never run](bug-shared-store.md#what-remains). `skewproof backup` is the way to tell it. |
| The embedded log has one copy. With `--kafka-durable`, the brokers are taken at their word. | Replicating the embedded log. | That is a new feature, and Kafka with the guard is that log. |
| `node.key` is an administrator's login, and cannot be revoked. | A list of revoked certificates on every node. | A node can already append anything to the log, so withholding the login would protect nothing. The list is a new feature. A new authority does the same, at the cost of one stop. |
| An error's example shows a reader the values that a view only filters by. | Leaving them out. | They may be the very values that failed, and the example is how the owner finds the record. Showing them only to some users is still open. |
| An unreadable checkpoint of a table, or an archive's index, stops all trimming. | Trimming regardless. | The log is one sequence, and [a table's changes are never archived](pins.md#unreadable-checkpoints). So that would turn a store's passing misread into a loss. Archiving those changes could mend it, and is still open. |
| Without the macros, `dbt run` deploys no edit. A hand-written foreign table can miss rows in a merge join. | A change in dbt or in `postgres_fdw`. | dbt then sends only `REFRESH`, and the foreign server sorts by a collation that it never names. The cluster sees nothing wrong in either. |

A record that comes after `remember_deletions` is [in the page on eras](bug-eras-end-too-soon.md#why-a-record-that-is-later-than-remember_deletions-still-revives-its-row).
