"""BIN [table|top] [control]. O3, O3c, D1. Three workers are half full, so two could hold everything. One gets SIGTERM, and exits at once with its cells.

Two objects of each large stripe of the checkpoints have a wrong bit, which nobody has read yet. The stopped worker has the only
good copy. Prints how many of the table's rows cannot be read 40 s later. `table` has --frozen-limit-mib 0. `top` has default freezing,
and a top-N view, and holds so far. The control has twice the memory limit.
"""

from lib_ops import *

LIMIT = 24
is_top = case("table") == "top"
c = Of(
    "--checkpoint-interval-ms",
    "3000",
    "--memory-limit-mib",
    str(LIMIT * (1 + IS_CONTROL)),
    *["--frozen-limit-mib", "0"] * (not is_top),
    "--worker-threads",
    "1",
    "--input-partitions",
    "1",
    workers=3,
)
must(c, "CREATE STREAM s (k BIGINT, v BIGINT) WITH (retention = '1 second')")
must(
    c,
    "CREATE MATERIALIZED VIEW t WITH (priority = 'critical') AS SELECT k, v FROM (SELECT k, sum(v) AS v, row_number() OVER (PARTITION BY k % 1000 ORDER BY sum(v) DESC) AS r FROM s GROUP BY k) x WHERE r <= 1"
    if is_top
    else "CREATE TABLE t (k BIGINT PRIMARY KEY, v BIGINT)",
)
sizes = lambda: [int(it) / 2**20 for (it,) in must(c, "SELECT sum(state_bytes) FROM skewproof.workers GROUP BY worker")]
ROWS = 0
while sum(sizes()) < 3 * LIMIT * float(os.environ.get("FULL", 0.52)):
    until(
        lambda: (
            c.post(
                "s" if is_top else "t",
                "p",
                f"{ROWS}&wait=visible",
                "k,v\n" + "".join(f"{k},{k}\n" for k in range(ROWS, ROWS + 10000)),
            )[0]
            == 200
        )
    )
    ROWS += 10000
    time.sleep(0.1)
count = lambda: c.q("SELECT count(*) FROM t", 20)
must(c, "INSERT INTO s VALUES (1, 1)")
until(lambda: is_trimmed(c, "s"), 90, "trimming")
time.sleep(7)
say(ROWS, "rows, MiB", sizes(), count())
packs = {}
for at, _, names in os.walk(c.dir + "/checkpoints"):
    for name in names:
        if os.path.getsize(f"{at}/{name}") > 20000:
            packs.setdefault(name.split(".")[0], []).append(f"{at}/{name}")
for path in [it for files in packs.values() for it in sorted(files)[:2]]:
    with open(path, "r+b") as file:
        middle = os.path.getsize(path) // 2
        file.seek(middle)
        byte = file.read(1)[0]
        file.seek(middle)
        file.write(bytes([byte ^ 1]))
output = lambda: open(c.dir + "/output/coordinator-0.log").read()
mark, pid = len(output()), c.pids()["worker-0"]
say("SIGTERM")
os.kill(pid, signal.SIGTERM)
until(lambda: c.pids().get("worker-0") != pid, 70)
say("it has exited")
is_whole = soon(lambda: count() == [[str(1000 if is_top else ROWS)]], 40)
say(count())
print("".join(it[11:220] + "\n" for it in output()[mark:].splitlines()[:14]), end="")
print(0 if is_whole else 1000 if is_top else ROWS)
