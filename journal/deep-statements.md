# Deep statements and bad definitions

**Decision.** The parser's own hooks bound a tree while it is being built: 100 levels of nesting, and 200 in a chain of
operators, measured on the tree itself. Backtracking is bounded by how often the parser returns to one place. A
definition is tried in full, with panics caught, before any node acts on it, and one that fails in the log leaves a
*broken view* that has a name and a reason and can be dropped. The deepest accepted statement takes about 4 MiB of
stack to parse, and is given at least 12.

## The problem

The old guard counted tokens between brackets and commas, to estimate the tree's height. Two statements got past it.
`INTERVAL INTERVAL ...` recurses in the parser with large frames, which the parser's own limit does not count, so 590
of them overflowed a gateway's stack. `1 OPERATOR(].,) 1 ...` hides a bracket and a comma in each link, which reset the
estimate. As a view's ignored `ORDER BY`, such a chain could be made shallow enough for the gateway's trial and too
deep for the coordinator, which then died at every replay of the log.

The estimate was a second, wrong grammar. Any such estimate fails wherever the real parser reads a token differently.

## Options

| | verdict |
|---|---|
| Parse, then measure the tree | Too late. The parser recurses while it builds, and drops its tree when it meets an error. |
| Parse on a stack in proportion to the text | It needs no knowledge of the grammar. But a level takes up to 40 kB, so a statement of 1 MB could touch gigabytes. |
| Fork the parser | Exact, and some 20,000 lines to maintain. |
| Hooks in the dialect, and a count of tokens only where each level needs that very token (chosen) | It needs a list of the ways to get deeper. |

The list came from the parser's call graph, with the functions that it guards removed. The cycles that remain are
operands, types, `JSON_TABLE` columns, option lists, row patterns and unbracketed joins; our dialect turns off the last
two. Loops that wrap their own result add operators, set operations, `PIVOT` and array types. A count of one keyword can
only be too high, where a count of brackets can be too low: `OPERATOR())` swallows a closing one. So `TABLE(` is counted
by its keyword. In case a later parser finds another way, a hook also checks the stack that is really left.

A limit unwinds the parser instead of returning an error, because the parser takes most errors as a reason to try another
reading. That also makes hooks usable that can only return a boolean.

## Time

The old bound was four attempts at an operand for each token. That is linear in attempts and not in work, since one
attempt can pass over a list of 100,000 names. And `FROM ((SELECT * FROM ((...` doubles at each level with no operand in
it at all. Now each token may begin an operand only so often, and SELECTs and tables are counted too. A longer statement
is allowed fewer passes.

## Long lists

People do write thousands of ORs, and the old limit was about 300. They are now read in one loop and built as a balanced
tree, so nothing downstream needs to know. Other operators are not associative in SQL, and keep the limit.

The compiler had two such faults of its own. A view that grouped by 20,000 expressions gave each a unique name, in cubic
time, before it counted them; we stopped it after four minutes. And filters were shared between every pair of joined
columns. The first now counts first, and the second, which only saves traffic, stops at a bound. Some steps are still
quadratic in a list's length, which the binder's limit on nodes keeps to seconds.

Constants are computed as they are bound, so 200 calls of `repeat`, in 5 kB of text, took a gateway to 4 GB before the
view was refused for its size. Their bytes now count towards the binder's limit, and an `INSERT` has a limit of its own.

## A log that always replays

A definition that failed in the log used to be skipped in silence, and one that panicked ended the node. Now:

- The trial covers all that depends on the definition alone: parsing, compiling, the cell's program, a first plan and its
  routes. It also bounds the size, since every snapshot and layout must fit in one message.
- A failed view takes the id that it would have had. Otherwise a build that refused an old definition would give the
  streams after it other ids, and their saved records would be read as another stream's.
- A `CREATE` that only lost a race, for example with the `DROP` of its stream, is reported to its client, whose gateway
  then drops the broken view.

Catching a panic is safe here only because the trial works on a copy of the catalog. A panic that depends on *records*
still ends its worker.

## Wrong guesses

We expected 2 MiB to be ample for walking a tree of 100 levels. A subquery nested 100 deep overflowed it, so gateways'
threads now have 16 MiB, and the test walks every accepted tree on 4. Deep JSON and nested Arrow schemas were already
refused without recursion, and now have a test. Trying every form over HTTP found that `/v1/sql` hung up on a body over
2 MB, so its client could see a broken pipe and no error. It now reads bodies as ingest does.
