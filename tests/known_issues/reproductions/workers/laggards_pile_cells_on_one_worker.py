"""laggards_pile_cells_on_one_worker.py BIN [ordinary|critical] [control]. Promises C2, O3, F7: a copy that does not fit waits for room, and a drain waits while the views would not fit.
Three workers are 3/4 full with both copies of a view that does not freeze. One is slow for a few seconds, and another is then restarted by SIGTERM.
`control` has replicas = 1 and the same faults. Last line: the seconds in which the view was suspended or its input refused for memory, in the next 45."""

import os, sys

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)))
from lib_finds import *

c = Rig(64, 3, worker=["--frozen-limit-mib", 0])
schema(c, f"replicas = {1 if CONTROL else 2}" + ", priority = 'critical'" * (case("ordinary") == "critical"))
load = Loader(c)
c.narrate()
assert load.fill(knob("ROWS", 126000), pause=0.25)
assert c.calm()
c.line()
c.tell("big")
end, bad = time.time() + 300, set()


def feed():
    while time.time() < end:
        load.send(random.sample(range(load.keys), 400))
        time.sleep(0.1)


feeder = threading.Thread(target=feed, daemon=True)
feeder.start()
seen = len(c.lines())
load.refusals.clear()


def slow_down(name):
    """One spell, which ends as soon as the worker has lost its copies. Says whether it is then kept without any."""
    start, since = time.time(), len(c.lines())
    while time.time() < start + 5 and not c.events(f"big: dropped the copies on {name}", since):
        for _ in range(3):
            c.signal([name], signal.SIGSTOP)
            time.sleep(0.04 + (time.time() - start) * 0.04)
            c.signal([name], signal.SIGCONT)
            woke = time.time()
            while time.time() < woke + 0.001:
                pass
    time.sleep(3)
    return CONTROL or not c.rows(f"SELECT 1 FROM skewproof.workers WHERE view = 'big' AND worker = '{name}' AND cells > 0")


assert any(slow_down("worker-1") for _ in range(6)), "set-up failed: worker-1 was not left behind"
say("worker-1 is well again; worker-2 gets SIGTERM")
c.signal(["worker-2"], signal.SIGTERM)
c.own["worker-2"].wait(70)
c.run("worker-2")
end = time.time() + 45
while time.time() < end:
    if c.rows("SELECT 1 FROM skewproof.views WHERE state = 'suspended' OR reason LIKE '%memory%'"):
        bad.add(int(time.time()))
    time.sleep(0.3)
feeder.join(70)
c.tell(".", seen, most=30)
c.calm(40)
load.is_exact(20)
c.verdict(len(bad | {int(at) for at, _, why in load.refusals if "memory" in why}))
