# A bare name meant `public`, whatever the `search_path`

**How it showed.** A tester of the clients found that the setting was ignored. [The first fix](bug-session-leftovers.md) refused only paths that name no schema of ours.
Under `skewproof, public`, `workers` was still a user's table. Under `pg_catalog`, a `DELETE` still found its table, and `current_schema` said `public`.

**The cause.** Nothing read the setting.

**The fix.** Reads, `current_schema`, `current_schemas`, `regclass` and `pg_table_is_visible` [follow the path](../crates/front/postgres/src/search_path.rs). The names inside a plain view still mean `public`, as postgres_fdw needs.
Writes, subscriptions and definitions are refused by name where the path would give a name another meaning. No logged definition is affected, since the session checks first.

A path that does not name `pg_catalog` still searches it last, and not first. Otherwise a user's view with a catalog's name could no longer be read by the name that definitions know it by.

**The tests.** The last three in [`test_declared_strings.py`](../tests/sql/test_declared_strings.py).

**The cost.** A client that sets a path without `public` must qualify its names, as in PostgreSQL. It can define nothing, and cannot use `COPY FROM`, even with qualified names.
