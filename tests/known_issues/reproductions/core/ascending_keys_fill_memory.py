"""ascending_keys_fill_memory.py BIN [control]

Promise F7e: a frozen row keeps under one byte in memory, or four if new keys fall among the old ones at random.
A worker of 32 MiB holds one view, whose key is a single number that only rises, as a serial id does. One request is in flight.
Each frozen row keeps about four bytes all the same. So at about 9 million rows the worker is full, and refuses input for good.
Last line: 1 if input is refused for 40 s on end before 14 million rows are in, which should take under 14 MB.
The control writes the same keys as two columns, k / 1000 and k % 1000."""

import os, sys

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)))
from lib_core import *

KEYS, BATCH = 14_000_000, 50_000
c = Cluster("--memory-limit-mib", "32", workers=1)
key = "k / 1000 AS high, k % 1000 AS low" if CONTROL else "k"
must(
    c,
    f"CREATE STREAM s (k INT); CREATE MATERIALIZED VIEW v WITH (priority = 'critical') AS SELECT {key}, count(*) AS n FROM s GROUP BY {'1, 2' if CONTROL else '1'}",
)
held = lambda: c.q("SELECT state_bytes, frozen_bytes FROM skewproof.workers")
for first in range(0, KEYS, BATCH):
    body, began = "k\n" + "\n".join(map(str, range(first, first + BATCH))) + "\n", time.time()
    while (answer := c.post("s", "p&wait=visible", first, body, timeout=70))[0] != 200:
        assert time.time() < T0 + 280, f"the set-up failed: the host is too slow, at {first} rows"
        if time.time() > began + 40 and "memory limit" in answer[1]:
            say(f"at {first} rows:", answer, "state and frozen bytes:", held())
            print(1)
            sys.exit()
        time.sleep(0.2)
    assert time.time() < T0 + 280, f"the set-up failed: the host is too slow, at {first} rows"
say("all rows are in. State and frozen bytes:", held())
print(0)
