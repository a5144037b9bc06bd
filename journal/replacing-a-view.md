# Replacing a view

**Decision.** `CREATE OR REPLACE` makes a second view with its own id, and the control state gives it the name in the same step as a cut.
Subscribers are moved by the mechanism that moves them to a shared view. In 24 seeds of the simulator's `isolation` scenario, 42 replacements
ran, many under faults, and every version that a reader saw was exact.

Changing the definition under the same id was the alternative. Layouts, checkpoints, routers' caches and readers all assume that an id has one
definition, and each would have needed a second key. With a new id, they see only one view being created and another being dropped.

A gateway could have switched the name with a second statement once the build ended. But a version would then mean one view to a reader who
pinned it just before that statement, and another to one who pinned it just after. The gateway might also die between the two.

Views that read the replaced one are compiled again and switched with it. Refusing would have been less code, but would make a view
impossible to mend once anybody depended on it. The cost is that their own input must still be in the log.

**`DROP ... FORCE`.** Whether a view could be built again is known exactly only to a backfill, which reads the trimmed log's high-water marks.
`DROP` uses an estimate from the control state instead: some records of one of its streams have passed their retention and been trimmed, and no
range of the view lies within that retention. `CASCADE` was not reused as the word, because tools such as dbt always send it.
