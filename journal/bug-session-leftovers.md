# A session could run what PostgreSQL would have refused

**How it showed.** A tester of the clients sent the same bytes to us and to PostgreSQL 15.

| what was sent | what happened | the cause |
|---|---|---|
| A Parse of the unnamed statement that fails, then a Bind | The statement before it ran again, with the new arguments | Only a Parse that succeeded replaced it |
| `SET search_path = other`, then a `DELETE` | It deleted from `public`. `SET role = x` was ignored too | Unknown settings are kept without effect |
| `SET TRANSACTION READ WRITE` after a read-only `REPEATABLE READ` had read | It could write | Only letting go of the version was refused |
| Execute of a suspended portal in a failed transaction | More rows | Only a portal's start was checked |
| `DEALLOCATE "all"` | Every statement went | The quotes were lost |
| A `COPY FROM STDIN` that outlasts `statement_timeout` | It was saved | Its rows arrive after the part that was timed |
| `SHOW app.x` | No such setting | Its parts were joined by a space |

**The fix.** Each now does what PostgreSQL does, except that such a `search_path` or `role` is refused. Other paths were [mended later](bug-search-path.md).

Two other differences stay, since neither gives an untrue answer. A portal reads the version of its first Execute, which may be later than that of its Bind.
And `SET default_transaction_read_only = off` applies to the rest of its own string, because each statement outside `BEGIN` is its own transaction here.

**The tests.** [`test_wire.py`](../tests/clients/test_wire.py).

**The cost.** A client that connects with only a schema that does not exist, as JDBC's `currentSchema` can, is now refused.
