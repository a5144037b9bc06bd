"""second_copy_on_full_disk.py BIN [control]. Promises F7d, C2: a full worker disk "costs only time".
One worker of three has a full disk. A critical view with replicas = 2 grows to several times memory. `control` has replicas = 1, on the same full disk.
Last line: 1 if its input is refused for 40 s on end, or if it is suspended or loses all its cells."""

import os, sys

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)))
from lib_finds import *

private_mounts()
c = Rig(knob("LIMIT", 64), 3, small_disks={"worker-0": "8m"})
schema(c, f"replicas = {1 if CONTROL else 2}" + ", priority = 'critical'")
load = Loader(c)
c.narrate(lambda: [load.keys], 10)
is_filled = load.fill(knob("ROWS", 700000), 40, 0.12)
say("the last refusal:", load.refusals[-1:])
c.tell("suspend|detach|dropped the copies|refusing|second copies|evict", most=25)
c.verdict(int(not is_filled or bool(c.events("suspended|detached"))))
