# A session's time zone was ignored

**How it showed.** From Berlin, `'2024-01-01 23:30+00'::timestamptz::date` was the 1st, and in PostgreSQL the 2nd. The driver got only a warning. Through PgBouncer, which passes the zone on as `SET TimeZone`, such a client could not connect at all.

**The cause.** Every operator worked in UTC. Refusing other zones would have locked out JDBC, which always sends its machine's.

## Where the zone goes

| Option | Verdict |
|---|---|
| Give the evaluator a zone | Workers evaluate reads, and gateways share equal subscriptions and kept reads. Every message and every key would need the zone, and one that was forgotten would give one session another's dates. |
| Rewrite the bound plan | Too late: the binder has already folded constants, and cancelled a cast to `TIMESTAMP` and back. |
| Pass the zone through the binder | About sixty places add a cast, and most have no binder at hand. |
| **Put the zone in the expression as it is built** | Chosen. Every call is made by `Expr::call`. While a thread binds in a zone, that turns a call which depends on it into `Operator::Zoned`, with the zone's name as an argument. |

Two shortcuts assumed UTC, and are now taken only there: `AT TIME ZONE 'UTC'` as a cast, and giving a constant its column's type in a comparison.
A binary `TIMESTAMPTZ` parameter became a text without an offset, which would now have been read as local time.

`AT TIME ZONE` refuses times before 1970 and after 2099. A session cannot do so, or a JDBC client could no longer read `9999-12-31`. So later years borrow the rules of a listed year with the same calendar,
and earlier ones use the database as it is. Builds of it differ before 1970 for some zones, such as Amsterdam's.

## Definitions

In PostgreSQL a materialized view takes the zone of whichever session refreshes it. Here no session does, so the choice was ours:

- *Keep the definer's zone.* A Java program with `WHERE at > now() - INTERVAL '1 hour'`, over a `TIMESTAMP` that HTTP stores in UTC, would silently get another hour than before.
- *Use UTC.* The same program in New York would write local times with `INSERT`, and its view would silently stay empty.
- **Refuse what depends on the zone**, by name. Chosen, since the remedy is one statement. The query is bound as a read, to see whether the zone is used.

Adding hours never depends on the zone. The start of a minute or an hour is accepted if the zone's offsets have been multiples of it since 1973.
A plain view is bound at each use, so it follows its reader. Only its constants must be fixed, as they are in PostgreSQL.

**The test.** [`test_session_zones.py`](../tests/sql/test_session_zones.py) compares nine zones with PostgreSQL.
