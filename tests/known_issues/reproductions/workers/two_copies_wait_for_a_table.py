"""two_copies_wait_for_a_table.py BIN [kill|stop] [control]. Promise C2: "a view with two copies does not wait for a worker that is lost, paused or slow", and "a transaction keeps its version".
A critical view with replicas = 2 joins a stream to a table. A table cannot have replicas. One worker of three is killed or paused. `control` has a stream in the table's place.
Last line: how many of these fail: an open transaction still reads the view; the view never leaves `live`; no new record takes over 2 s to show."""

import os, sys

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)))
from lib_finds import *

c = Rig(1024, 3)
JOBS = knob("JOBS", 1500000)
c.q(
    "CREATE STREAM chatter (k INT); CREATE STREAM pings (k INT); "
    + ("CREATE STREAM jobs (job INT, team INT)" if CONTROL else "CREATE TABLE jobs (job INT PRIMARY KEY, team INT)")
)
c.q(
    "CREATE MATERIALIZED VIEW small WITH (replicas = 2, priority = 'critical') AS SELECT j.job, j.team, count(*) AS n FROM pings p JOIN jobs j ON j.job = p.k GROUP BY 1, 2",
    timeout=60,
)
if not CONTROL:
    say("replicas for the table:", c.attempt("ALTER TABLE jobs SET (replicas = 2)"))
for first in range(0, JOBS, 50000):
    until(
        lambda: (
            c.post(
                "jobs",
                "job,team\n" + "".join(f"{j},{j % 7}\n" for j in range(first, first + 50000)),
                f"producer=p&sequence={first}&wait=visible",
            )[0]
            == 200
        ),
        60,
        "input was refused",
    )
probe = Probe(c)
c.saved("small")
cells = lambda: int(c.q("SELECT sum(cells) FROM skewproof.workers WHERE view = 'small'")[0][0])
until(lambda: c.calm() and cells() == 6, 70, "no second copies")
c.line()
seen, began = len(c.lines()), time.time()
held = c.pg()
held.q("BEGIN READ ONLY")
before = held.q("SELECT sum(n) FROM small")
c.signal(["worker-1"], signal.SIGKILL if case("kill") == "kill" else signal.SIGSTOP)
time.sleep(4)
try:
    after = held.q("SELECT sum(n) FROM small")
except PgError as e:
    after = str(e)
time.sleep(8)
c.tell(".", seen)
stalls = probe.stalls(began, 0.5)
say("the transaction read", before, "and then", after, "; records took", stalls, "s")
c.verdict((after != before) + bool(c.events("small: lagging", seen)) + (max(stalls, default=0) > 2))
