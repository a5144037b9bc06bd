# What stock clients lost when reads moved

**Decision.** asyncpg's recursive lookup of types is recognised by the SHA-256 of its text, and a plain query of
`pg_type` runs in its place. It takes about 45 lines, and arrays of all 11 types now travel both ways. Recursive
queries are still refused. Of about 340 probes of psql, psycopg, asyncpg and JDBC, 116 failed with DataFusion and 80
with our executor, but 14 of those 80 had worked before. Ten of the 14 are mended.

## asyncpg's arrays

Arrays used to reach clients as text. Once they had their real types, asyncpg asked the catalog about each, and failed.

| option | verdict |
|---|---|
| Implement WITH RECURSIVE | Not enough. The lookup's parameter and one of its columns must be described as `oid[]`. As `int8[]` they would need a lookup themselves. |
| That, and a real `oid` type | The general answer, but a new type in every table of casts, signatures and formats, for one query. Not built. |
| Send arrays as text to asyncpg alone | Needs a guess at the driver, and leaves `= ANY($1)` broken, as it was before. |
| Recognise the lookup by its opening words | Could answer some other query wrongly. |
| Recognise it by the digest of its whole text | Chosen. Versions 0.29, 0.30 and 0.32 send the same bytes. A changed text is refused by name. |

This is an exception to the rule that clients' queries run as written, and should go if an `oid` type ever comes.

We first thought that the lookup was all. Before it, asyncpg reads the setting `jit` and tolerates an error. Inside a
transaction that error aborted everything after it. So `jit` now exists, and `set_config` may repeat a setting's value.

## The other probes

They were psql's describing commands with and without `+`, 13 completions through a terminal, every method of JDBC's
`DatabaseMetaData`, and common queries of the Python drivers. Mostly they compared success, and not rows.

| lost | now |
|---|---|
| three reads of arrays by asyncpg | Mended. |
| psql's `\des`, `\dew`, `\dRs` and `\dRs+` | Mended, with two empty tables. |
| JDBC's `getSQLKeywords`, and `pg_get_keywords()` | Mended, but only with the words that need quotes. |
| `pg_backend_pid()`, which was always 1 | Mended, with the session's real number. |
| `REAL`, `CHAR`, `random()` and `pg_stat_user_tables` | Left. Each is an error that names it. |

asyncpg's pool had never worked, because it resets a session with `CLOSE ALL` and `UNLISTEN`. It does now. JDBC's
`getPrimaryKeys`, `getIndexInfo` and `getBestRowIdentifier`, and psql's `\sv`, failed before and still do.

## Does the comparison notice a new function?

We added a variadic function to the binder, and no way to draw it. The test of every accepted expression failed with a
`KeyError` that named it.

## Dashboards and build tools

Each tool was run as installed, and what stopped it was built in general and not for that tool.

| tool | what it needed | the choice |
|---|---|---|
| postgres_fdw | cursors, and `ABORT` | A cursor is a portal, as in PostgreSQL, and `DECLARE` runs the whole query. Fetching lazily from the workers would spare the gateway's memory, but would hold a version for as long as the client takes. That was not built. |
| PgBouncer | to be told `application_name` | It is reported whenever it changes. `DISCARD ALL` had kept prepared statements, and now forgets them. |
| Superset | `to_timestamp(text, format)` | Only a text that matches its format digit for digit is read. PostgreSQL forgives short fields, other separators and missing ends, each in its own way, and copying that was not worth a wrong date. |
| dbt | renaming a plain view, three-part names, `REFRESH`, and `pg_depend` | See below. |

dbt replaces a view by creating another, swapping their names, and dropping the old one with `CASCADE`. A plain view's readers knew it by name. So after
the swap they would have belonged to the new view, and the drop would have spared a materialized view that was built from the old query. dbt would then have skipped it, because it
creates with `IF NOT EXISTS`, and it would have shown the old logic for good. A materialized view now knows its plain views by id, and the test changes the view in the middle to show it.

Renaming a materialized view is refused. Its name is in its compiled form, in the texts of its readers and inner views, and in every layout, and we have not
worked out how to change all of those at one version. So dbt's `--full-refresh` does not work.
