# One producer can have every other's requests refused, or held up

**This is still open.**

**How it shows.** A tester of the clients left 32 uploads of 16 MiB one byte short. Every other request to that gateway got 429, however small, for 30 s, and the uploads could be renewed.
Bodies of 56 kB that listed `1e1999` in a `JSONB` value, from 32 clients, raised another producer's median from 0.01 s to 1 s.

**The cause.** All [bodies](../crates/front/http/src/body.rs) share 512 MiB, with no share for a user. And one of up to 64 KiB is decoded on the threads that serve HTTP, though such a number swells to 2,000 digits.

**What was tried.** We counted by user all that a gateway holds: bodies, messages, syntax trees, unsaved records and subscriptions. A request without room waited, and the largest holder in a full pool was evicted.
That cured this bug, [large requests](bug-parsed-statements.md) and [two users' copies](bug-unbounded-writes.md), and bounded [distinct subscriptions](bug-distinct-watch.md). But another tester then found seven ways in which it harmed ordinary use, so **we undid it**:

- A user's subscriptions filled the ledger of its small statements, so that `SELECT 1` was refused.
- Large Bind messages each held one claim while they waited for a second, and all stood still.
- A small request to a stream with a `NUMERIC` waited a second behind other streams' uploads.
- 400 dashboards took 7 to 10 s to open, and froze as long when their view was replaced.
- The wait for room was no queue, so a larger `INSERT` never got its turn.
- An evicted connection did not say that its earlier statements had been saved.
- A comment before a long literal had it counted as a gigabyte.

A second form passes those seven cases, but nobody has attacked it yet.

**The tests.** Both in [`test_known_issues_uploads.py`](../tests/test_known_issues_uploads.py) are expected to fail.
