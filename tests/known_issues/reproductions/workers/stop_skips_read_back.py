"""stop_skips_read_back.py BIN [damaged|undamaged] [control]. Promise O3: a rolling restart loses nothing.
Two objects of one stripe of a full worker's saved segments have a wrong bit, which nobody has read yet. The worker gets SIGTERM, and the store is so slow
that reading its cells back is given up. `control` has a quick store. Last line: how many rows cannot be read."""

import os, sys

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)))
from lib_finds import *

kind, ROWS = case("damaged"), knob("ROWS", 200000)
b = Bucket()
c = Rig(16, 3, bucket=b)
c.q(
    "CREATE STREAM chatter (k INT) WITH (retention = '1 second'); CREATE STREAM s (k BIGINT, note TEXT) WITH (retention = '1 second')"
)
c.q("CREATE MATERIALIZED VIEW big WITH (priority = 'critical') AS SELECT k, count(*) AS n, max(note) AS note FROM s GROUP BY k")
written = {}
b.before = lambda node, method, key, _: written.update({key: node}) if method == "PUT" else None
l = Loader(c)
assert l.fill(ROWS, pause=0.03)
for _ in range(4):
    c.saved("big")
c.line()
mark = len(c.lines())


def damage():
    """One wrong bit in two objects of the stripe of worker-0's saved segments that it wrote last."""
    own = b"".join(
        open(f"{c.nodes['worker-0']['dir']}/{it}", "rb").read()
        for it in os.listdir(c.nodes["worker-0"]["dir"])
        if it.startswith("segments-")
    )
    stripes = {}
    for key, (data, _) in list(b.objects.items()):
        if written.get(key) == "worker-0" and len(data) > 50000 and data[len(data) // 2 :][:200] in own:
            stripes.setdefault(key.rsplit(".", 1)[0], []).append(key)
    keys = [it for it in stripes.values() if it[1:]][knob("AT", -1)][:2]
    say("damaging", keys, "of", len(stripes), "stripes")
    for key in keys:
        data, at = b.objects[key]
        m = len(data) // 2
        b.objects[key] = data[:m] + bytes([data[m] ^ 1]) + data[m + 1 :], at


if not CONTROL:
    line = threading.Lock()

    def before(node, method, key, size):
        if method == "GET":
            with line:
                time.sleep((size or len(b.objects.get(key, [b""])[0])) / knob("RATE", 400e3))

    b.before = before
if kind != "undamaged":
    damage()
say("SIGTERM")
c.signal(["worker-0"], 15)
c.own["worker-0"].wait()
say("worker-0 exited with", c.own["worker-0"].returncode)
b.before = lambda *a: None
c.run("worker-0")
end = time.time() + knob("PAT", 12)
while not (ok := l.is_exact(10)) and time.time() < end:
    time.sleep(5)
c.tell(".", mark, most=16)
c.line()
c.verdict(0 if ok else ROWS)
