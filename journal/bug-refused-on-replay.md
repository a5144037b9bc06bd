# Tables came back empty, because an old definition was now refused

**How it showed.** An earlier build had accepted [a replacement under `TABLE(TUMBLE(...))`, and a plain view with `TABLESAMPLE` after `TUMBLE`](bug-time-window-sources.md). Two tables were made after them.
The build that refused those statements started on the same log, and both tables were empty. That build was never released.

**The cause.** A start applies every logged definition again, and each takes the next ids. Only a materialized view keeps [one id](../crates/language/query/src/catalog/broken.rs) when it fails.
So every later stream had another id than its records.

**The fix.** Entries are applied [as they were logged](../crates/language/query/src/logged.rs), which leaves out the new refusals. A gateway still makes them before it logs anything.
One of them, of a double as the range of a `NUMERIC`, came with [another fix](bug-numeric-frames.md).

**The test.** [`old_definitions.rs`](../crates/cluster/control/tests/old_definitions.rs).

**The cost.** No format changes. What an old log holds is not mended: its materialized view still ignores its sample, and its replacement stands. Reading such a plain view is refused.
A plain view that renames the columns of a window of time is refused with 55000 while those columns are being replaced.

**Still open.** Only the gateway checks such a reader, so one that is created while the replacement is on its way to the log takes the other columns ([test](../tests/test_known_issues_replacing.py)).
The log would have to tell new replacements from old ones, as it does for [drops](bug-delayed-drop.md). That has not been tried.

An old rename is applied by the new rule, which takes no other ids. So a plain view whose `TUMBLE` had been left with the old name now follows the rename, and so does a materialized view that was built from it afterwards. Drop that one and create it again.
