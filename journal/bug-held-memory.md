# Many connections could fill a gateway's memory, or keep it from other users

## How it showed

Testers of hostile statements found three ways, which were known issues:

- Eight connections each sent `COPY s FROM STDIN; SELECT 1 IN (...)` with 900,000 items, and never ended the `COPY`. The gateway passed 2 GB.
- Each different subscription to a large `COUNT(DISTINCT)` took about 160 bytes for each value, with no limit on their sum.
- Two users' unfinished `COPY`s held all the memory for writes, and every other user's statement of over 4 MiB was refused.

Reading the code showed relatives. Nothing limited the sum of half-received messages, of prepared texts, or of subscriptions' rows. A connection kept the buffer of its largest message.
Fifty portals with a parameter of 30 kB, used a thousand times, took 1.5 GB on one connection.

## The cause

Limits were for one request or one connection. Where there was a pool, a client could hold its part for as long as it liked.

## The fix

One mechanism, a [`FairPool`](../crates/engine/serve/src/gateway/fair_pool.rs), counts [four kinds of memory](../docs/using/limits.md#memory-that-users-share) by user. One user may hold all but a reserve.
A user who asks for no more than the reserve gets it, if need be by evicting the largest holding of the user who has the most. A time limit on `COPY` would have ended honest slow loads,
and a share that shrinks with each further user would still leave the last one nothing.

- A request's tree is [estimated from its tokens](../crates/front/postgres/src/tree_size.rs) before it is parsed, over HTTP too. On lists, calls and `INSERT`s the measured peak was from half to 1.3 times the estimate, and twice it for a list of outputs.
  A request without room waits, so that a load on many connections takes turns and does not fail.
- A subscription's rows and values are [counted as they come and go](../crates/engine/serve/src/gateway/held.rs). So are those of a read that is kept for polls.
  At first 59 that began together still took 1.4 GB under a limit of 200 MiB, since all their values came in one round. Now, in a view without `GROUP BY`, one version opens only as many as could bring a million values.
- A `COPY` can now end in the middle of a message, so [the socket](../crates/front/postgres/src/wire/socket.rs) consumes nothing until a message is whole. A cancellation there used to lose its place in the stream.

## Checked again

A tester of this fix's first form found that it stalled ordinary use in these ways, so that form was never released. Each has a test in the first file below.

- What a subscription keeps of its query counted as a running statement, so 750 long ones had their user's `SELECT 1` refused. It now counts among the subscriptions.
- A large `Parse` or `Bind` held its message's room while it waited for as much again, so 100 connections with a parameter of 12 MB all waited 10 s, and a third were closed.
  A message now hands its room to the statement or portal. A portal shares its statement's room for the text, and gives back that of its parameters when it runs.
- Subscriptions to every view with distinct counts opened in turn, even those that moved to a replacement, so 400 dashboards of one small group each froze for up to 8.5 s.
  Now only first answers take turns, and only in a view without `GROUP BY`.
- Any newcomer that fitted went ahead of those that waited, so among 32 connections' `INSERT`s a larger one failed after 120 s. Now a request leaves room for its user's earlier ones.
  It passes them only once that user has given nothing back for a second, since they may be waiting for a `COPY`.
- A long string after a comment or a `$1` counted as if it were a list, and waited for other large statements. Now it does so only if the comment is nested or has a quote in it.

A later tester found that a pool's idle connections each kept the room of their last unnamed statement, so the 81st of 10 MB was refused. A large one without parameters now ends with its transaction.
A statement that waited for room was also listed as idle in `pg_stat_activity`.

The first tester also found that a connection that was evicted, or terminated, did not say that earlier statements of its string had taken effect. Now it does, as other errors do.

## The tests

[`test_gateway_memory.py`](../tests/isolation/test_gateway_memory.py), the last two of [`test_write_shares.py`](../tests/tables/test_write_shares.py), and [the pool's own](../crates/engine/serve/src/gateway/fair_pool/tests.rs).
With assertions on, the count of each small subscription is compared with a fresh one at every version, so the randomised tests of reads check it.

## The cost

No format has changed.

- One user's statements with the longest lists run one at a time on a gateway, and `INSERT`s of a megabyte of short values about four at a time.
- One user's subscriptions end with `53200` beyond 3 GiB, unless the gateway has a higher `--memory-limit-mib`.
- Many different subscriptions that begin together on a view with a large `COUNT(DISTINCT)` and no `GROUP BY` get their first answers in turn, a million values to a version.
- While one of a user's large statements waits, each later one can be delayed by a second.
- With three or more users at a full pool, an honest one that holds the most can lose a `COPY`, a subscription or a connection.
- Each statement is scanned once more, and takes a lock a few times. With the other fixes of that time, [the gateways took 2% more CPU time](checking-the-list-a-fifth-time.md#what-the-fixes-cost) at full size.

## What is left

Different subscriptions still [do not share their distinct values](bug-distinct-watch.md). A subscription is counted once a round's answers have come, so the limit can be passed by those of one round.
Without `GROUP BY` that is up to eight large ones in a lane. With it, it is all that begin together, since the gateway does not know a group's size before it comes. Guessing it from the view's size
stalled ordinary dashboards, and was undone. [Measuring the first few](one-gateway-limit.md) has since replaced the guess.
Equal subscriptions count for the user who was first, so all of them end if that user has no more room. A subscriber who then comes back is counted for itself.
After a comment with a quote, an escaped quote or a dollar quote, the estimate counts a string as if it were tokens, so such a request may wait needlessly, and is refused if the user's other large statements keep their room for 10 s. Without logins, a client can claim any user's name.
