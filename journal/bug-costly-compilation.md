# One EXPLAIN or CREATE ended a gateway, and definitions stalled every node

## How it showed

- 40 `WITH` queries that each read the one before, in 20 kB of SQL, overflowed a gateway's stack. A reader needed only `EXPLAIN`.
- `ORDER BY 1, 1, ...` or `GROUP BY 1, 1, ...` over a large output took a gateway past 2.5 GB in two seconds.
- A natural join of 64 wide streams, an `INSERT` of 50,000 `*`, or 1,000 costly constants after `EXPLAIN`, held one of its threads until it was killed.
- A read could compute 300 times the limit on constants, by naming a plain view between them.
- One owner who sent definitions on 16 connections kept another user's `INSERT` waiting for 17 s.

## The cause

The parser limits the depth of what it reads, but a view's `WITH` queries are then written out inside one another. Each pass limits its own work, but a term that names an output
copied it uncounted, and some passes compare every pair. `EXPLAIN` compiled outside `contain`, so it had neither the large stack nor one count of constants. Parsing a plain view's text started
that count again. Every node compiles the log's definitions in turn, and nothing limited how many were waiting there.

## The fix

[`effort.rs`](../crates/language/query/src/effort.rs) counts the steps that all passes share, and checks the depth of each query that is written out. It covers a gateway's trial of a definition,
`EXPLAIN`, and the checking of a write. It reads no clock, so a busy host refuses nothing more. Entries of the log are applied without it, so stored definitions keep their meaning.

A gateway takes the definitions of users who are not administrators one at a time, each until it has read it back from the log.

## The test

The first tests of [`test_hostile_statements.py`](../tests/security/test_hostile_statements.py), and `test_an_owners_definitions_do_not_queue_up_in_the_log` in [`test_hostile_owners.py`](../tests/security/test_hostile_owners.py).

## The cost

Some very large definitions are refused with `54001`. Owners' definitions wait for one another.

## What remained

An accepted definition still delayed versions while each node compiled it. Beside 16 connections that kept sending costly ones, on a host with
ten times more work than cores, an `INSERT` waited for 13.6 s before the fix, and for 3.1 and 7.7 s after it. [Only one gateway compiles a definition](compiled-definitions.md) now.
