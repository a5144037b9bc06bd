# The data of a cancelled COPY could be run as a statement

**How it showed.** A tester of the clients cancelled a `COPY FROM STDIN` while a message of its data had only partly arrived. The session then hung or was closed. Data that looked like a query was run: it deleted a table's rows.

**The cause.** The [socket](../crates/front/postgres/src/wire/socket.rs) took a message's tag and length out of its buffer, and then waited for the body. A cancel ends that wait, so the body was next read as a message.

**The fix.** Nothing leaves the buffer until the whole message is there. The rest of the data is then passed over, as in PostgreSQL.

**The test.** The last in [`test_wire.py`](../tests/clients/test_wire.py).

**The cost.** None.
