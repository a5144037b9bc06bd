"""second_copies_keep_view_suspended.py BIN [control]. Promises C2, A4, A8: a second copy that does not fit "waits until there is room"; a suspended view comes back.
A view that does not freeze fills 2/3 of each worker, and is given replicas = 2. The copies do not fit, so they rightly wait, and the view stays live. It is then suspended
for a moment (here by its memory_limit, which is lifted at once). `control` leaves replicas at 1. Last line: 1 if it has not come back a minute later."""

import os, sys

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)))
from lib_finds import *

c = Rig(64, 3, worker=["--frozen-limit-mib", 0])
schema(c, "")
load = Loader(c)
c.narrate(every=10)
assert load.fill(220000, pause=0.15)
CONTROL or c.q("ALTER MATERIALIZED VIEW big SET (replicas = 2)")
time.sleep(5)
assert c.calm() and load.is_exact()
c.saved("big")
c.line()
seen = len(c.lines())
c.q("ALTER MATERIALIZED VIEW big SET (memory_limit = '1kB')")
until(lambda: c.q("SELECT 1 FROM skewproof.views WHERE state = 'suspended'"), 20, "it was not suspended")
c.q("ALTER MATERIALIZED VIEW big SET (memory_limit = 'none')")
say("RESUME:", c.attempt("ALTER MATERIALIZED VIEW big RESUME", 0, 60))
is_back = c.calm(60)
c.tell("big", seen)
if not is_back:
    c.q("ALTER MATERIALIZED VIEW big SET (replicas = 1)")
    say("with one copy it comes back:", c.calm(30))
assert load.is_exact()
c.verdict(int(not is_back))
