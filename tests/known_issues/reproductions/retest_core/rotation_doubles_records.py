#!/usr/bin/env python3
"""rotation_doubles_records.py BIN [two|one|paused] [control]: the Rust producer's records count twice when their stream is rotated while it runs.
Promises B2 and I10f (a numbered record counts once). `skewproof generate` feeds two gateways, or one, and task_usage is renamed aside and made again twelve times.
paused: two gateways, of which one is paused for 0.4 s before each rotation. The control rotates nothing. Last line: stored records less acknowledged ones."""

from lib_commits import *

kind = case("two", "one", "paused")
c = Cluster("--gateways", "1" if kind == "one" else "2", workers=1)
p = Pg(c.sqls[-1], 60)
ok(c, SCHEMA.replace("@", "").rsplit(";", 1)[0])
names = ["task_usage"]
feed = subprocess.Popen(
    [BIN, "generate", "--cluster", c.dir + "/cluster.json", "--rate", "10000", "--seconds", "9", "--producers", "8"],
    stdout=subprocess.PIPE,
    stderr=subprocess.STDOUT,
    text=True,
)
c.kids.append(feed)
time.sleep(1)
for i in range(12):
    with Paused(node(c, "gateway") if kind == "paused" and i % 2 else None):
        time.sleep(0.4)
        if not CONTROL:
            names.append(f"y{i}")
            p.q(
                f"ALTER STREAM task_usage RENAME TO y{i}; CREATE STREAM task_usage (ts BIGINT NOT NULL, job_id BIGINT NOT NULL, task_index INT NOT NULL, machine_id BIGINT NOT NULL, cpu FLOAT8, memory FLOAT8)"
            )
said = feed.communicate(timeout=100)[0]
assert "90000 of 90000 records were acknowledged" in said, said
time.sleep(3)
stored = sum(int(p.q(f"SELECT count(*) FROM {it}")[0][0]) for it in [*names, "job_events", "task_events", "machine_events"])
rows = " UNION ALL ".join(f"SELECT '{it}' s, * FROM {it}" for it in names)
say(
    "stored",
    stored,
    "of 90000. In two streams:",
    p.q(
        f"SELECT a, b, count(*) FROM (SELECT min(s) a, max(s) b FROM ({rows}) u GROUP BY ts, job_id, task_index, machine_id, cpu, memory HAVING min(s) <> max(s)) q GROUP BY 1, 2"
    ),
)
print(stored - 90000)
