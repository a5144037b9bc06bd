#!/usr/bin/env python3
"""late_swap_takes_later_write.py BIN [put|commit|insert] [control]: a reload that got 08007 still takes a later, confirmed write with it.
Promises K6k ("such a commit never replaces a later write") and I11 (after a wait=visible 200, every read sees the records).
The entry that decides the reload is 1.5 s late, so its statement_timeout gives 08007. After that answer, a key is written through the other gateway, and confirmed.
put: the reload renames t aside and makes a new t, and the write is an HTTP request with wait=visible.
commit: the reload drops t and makes it again, and the write is the COMMIT of a transaction that already held its INSERT. insert: the same with a lone INSERT.
The control delays nothing (and in `commit` is refused with 40001). Last line: 1 if the write was confirmed, and t lacks it."""

from lib_commits import *

kind = case("put", "commit", "insert")
c = Cluster("--no-restart", "--gateways", "2", workers=1)
MAKE = "CREATE TABLE t (k INT PRIMARY KEY, v TEXT)"
is_armed = False
behind_relay(c, "gateway-0", lambda data: is_armed and b"CREATE TABLE" in data and time.sleep(1.5))
time.sleep(3)
p, other = c.pg(), Pg(c.sqls[1])
other.q(f"{MAKE}; INSERT INTO t VALUES (1, 'first')")
p.q(f"SET statement_timeout = {0 if CONTROL else 600}")
is_armed = not CONTROL
if kind == "commit":
    other.q("BEGIN; INSERT INTO t VALUES (1, 'new')")
try:
    p.q(
        f"BEGIN; {'ALTER TABLE t RENAME TO aside' if kind == 'put' else 'DROP TABLE t'}; {MAKE}; INSERT INTO t VALUES (1, 'old'); COMMIT"
    )
    assert CONTROL
except PgError as error:
    assert str(error)[:5] == "08007", error
    say("the reload:", error)
try:
    if kind == "put":
        said = post(c.https[1], "t", [{"k": 1, "v": "new"}], "wait=visible")
        is_confirmed = said[0] == 200
    else:
        said = other.q("COMMIT" if kind == "commit" else "INSERT INTO t VALUES (1, 'new')")
        is_confirmed = True
except PgError as error:
    said, is_confirmed = error, False
say("the later write:", is_confirmed, said)
time.sleep(3)
now = other.q("SELECT v FROM t")
say("t has", now, kind == "put" and ("aside has", c.q("SELECT v FROM aside")) or "")
print(int(is_confirmed and now != [["new"]]))
