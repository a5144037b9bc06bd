# Readers took names from one version and rows from another

**Who found it.** A tester (a model), in four forms.

**How it showed.** A job filled one table, pointed a plain view at it and emptied the other, in one commit. No node had a fault.

| Reader | What it saw | Names | Rows |
|---|---|---|---|
| a plain `count(*)` | 0, in 3% of its answers | old | new |
| a polled panel | an older load | new | old |
| a new subscription | an empty table | new | old |
| a sink created in the commit | rows that the commit deleted | new | old |

**The cause.** A statement is bound in its marker's catalog, and reads a later version. A commit's definitions are in the catalog at once, and its records enter some versions later. Only plain reads waited for those records, and no reader noticed that the catalog had moved on. A join had the same fault, since it chooses its version after it is bound.

**The fix.** [`binding.rs`](../crates/cluster/gateway/src/reads/binding.rs) has one rule for each direction, and every reader goes through them.

- `Marker::first_version` is the oldest version that a reader may take.
- `Marker::holds_in` says whether the statement still means the same. If not, it is bound again at a snapshot, which has its own catalog, so there is never a third attempt. A subscription has no such snapshot. It already ended when its plain view was replaced, and now also ends, with `40001`, if its name passes to another relation before its first version.

Binding again after any change of the catalog would be simpler. But a snapshot waits for a version of every view, and a deployment would send all the reads that it overlaps that way. So only a change to the relation, or to some plain view, counts. An export is checked before its first row leaves, and any other read at its end, which covers kept and shared answers without a word in their code.

**The test.** [`test_names_and_rows.py`](../tests/reads/test_names_and_rows.py), which fails on 7deaab8c.

**The cost.** A comparison of two pointers for each read. One that overlaps a change to its names runs twice.
