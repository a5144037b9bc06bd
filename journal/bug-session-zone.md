# A client in another zone cannot connect through PgBouncer

**This is still open.** It is an error, and never a wrong answer.

**How it shows.** A tester of the clients connected through PgBouncer with the zone `Europe/Berlin`, as JDBC does on a machine there. The connection failed with "invalid server parameter".

**The cause.** A session's zone is always UTC. A zone in a greeting gets a warning, but PgBouncer passes it on as `SET TimeZone`, which is refused.

**What was tried.** We considered accepting that `SET` with a warning. A server cannot tell it from a user's own, whose casts, `date_trunc` and printed times would then be wrong. A real cure gives every such expression the session's zone,
and must decide what it means in a view that other sessions read. That was not attempted. Give the client the zone UTC.

**The test.** The second in [`test_known_issues_answers.py`](../tests/known_issues/test_known_issues_answers.py) is expected to fail.
