# Four pages left out what a user must know

Testers followed these pages as written. In each case the page was mended, and the code was not changed.

| page | who found it | what happened | what it says now |
|---|---|---|---|
| [Ending a halt](../docs/operating/runbook.md#ending-a-halt) | A tester of the operator's tools | A good partition that was put on one broker was set aside. One that was put beside older metadata had later leader epochs than Kafka knew, so its followers never caught up. The cluster stayed halted. | Put it on every broker, and with its metadata. The tester saw that work. |
| [postgres_fdw](../docs/using/tools.md#postgres_fdw) | A tester of the clients | From a database with an English collation, `name < 'b'` counted 15,000 rows for 5,000. Skewproof's answers were right for the collation `C`, which it reports, but postgres_fdw never asks. | Use a database in `C`, where the tester found every answer equal. |
| [PgBouncer](../docs/using/tools.md#pgbouncer) | The same | A client in another time zone than UTC could not connect. A direct connection gets only a warning. | Give the client UTC. Accepting the `SET` would print times in another zone than it says. |
| [Sending records](../docs/using/http.md#sending-records) | The same | `"abc   "` was saved in a `VARCHAR(3)` as `abc`, although a value must fit exactly. | That is SQL's rule, which `test_column_types.py` has always asked for. The page now names it. |

The first three have no test of their own.
