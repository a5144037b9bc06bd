# What stock drivers need

**Each driver is run for real against both the cluster and PostgreSQL, and the two results must be equal.** We began from a list of seven statements that
ADBC, connectorx, Sequelize, Rails, Django and asyncpg were seen to send. With all seven accepted, two of the five drivers that we ran still failed.

| driver | what the list had | what only running it showed |
|---|---|---|
| ADBC, connectorx | `pg_type.typreceive`, and `COPY TO` in binary | Nothing. |
| Django | Cursors `WITH HOLD`, and `pg_cursors` | `inspectdb` adds `db_collation='C'`, which is true. |
| asyncpg | `MOVE` | It moves a portal that Bind has made and that has not run. Such a portal's rows may also flow, and by our reading `FETCH` would then have found none. |
| Sequelize | A time zone as an interval | `sync` parses a `name[]` and an `int2vector` from their text, and fails if its driver makes lists of them. |

## Decisions

- **`CREATE INDEX` is checked, warns, and makes nothing.** pandas sends one by default, and so does a Django model with `db_index`. An index changes no answer.
  Refusing it made the default `to_sql` fail. Keeping it in the catalog would list something that speeds up nothing. A unique index is a constraint, and is still refused.
- **`RETURNING` gives columns of the records.** Sequelize adds it to every `INSERT`. Expressions would need a second plan over the records, and none of these drivers sends one.
- **`IntervalStyle` travels with the session's zone.** Changing only what is sent would have left `span::text` and `'in ' || span` in the other style, which is a wrong answer.
  The zone already rewrites exactly those calls.
- **A held cursor costs nothing new**, because `DECLARE` already runs the whole query.
