#!/usr/bin/env python3
"""rename_breaks_debezium_fields.py BIN [lsn|source_lsn|ts_ms|source_ts_ms|path] [control]: Debezium's own fields get their meaning from the column's present name, so
an accepted RENAME COLUMN (or a path, in `path`) takes it away. The control leaves the name alone.
  lsn           the version column __lsn is renamed: an update that commits later with a lower LSN is dropped, with no reject
  path          the same with fields = 'lsn = __lsn', version_column = 'lsn'
  source_lsn    the version column __source_lsn is renamed: every later change is rejected
  ts_ms         __ts_ms is renamed beside epoch = 'us': later times are in January 1970, with no reject
  source_ts_ms  __source_ts_ms is renamed: new rows have NULL, with no reject, and updates of old rows are rejected
A refusal by name passes. Last line: rows that differ from what the topic says."""

from lib import *
from lib_formats import *

case, control = arguments("lsn", "source_lsn", "ts_ms", "source_ts_ms", "path")
k = Kafka()
c = Follower(k)
t = k.topic("orders")
MS = 1799488800000
old = "__lsn" if case == "path" else "__" + case
is_version = "lsn" in old
name = "x" if case == "path" and not control else old


def put(op, i, v, lsn):
    row = {"id": i, "v": v}
    k.put(
        t,
        {"id": i},
        {"op": op, "before": None, "after": row, "source": {"connector": "postgresql", "ts_ms": MS, "lsn": lsn}}
        if "source" in case
        else {**row, "__op": op, "__lsn": lsn, "__ts_ms": MS, "__source_ts_ms": MS},
    )


def run(sql):
    r = c.q(sql)
    say(sql[:70], r)
    if isinstance(r, str):
        assert r.split()[2][:2] in ("0A", "22", "55", "2B"), r
        print(0)
        sys.exit()


run(
    f"CREATE TABLE t (id INT PRIMARY KEY, v INT, {name} {'BIGINT NOT NULL' if is_version else 'TIMESTAMPTZ'}) WITH (kafka_topic = '{t}', kafka_brokers = '{k.boot}'"
    + (f", version_column = '{name}'" if is_version else ", epoch = 'us'")
    + (", fields = 'x = __lsn'" if name == "x" else "")
    + ")"
)
for i in range(5):
    put("c", i, 1, 100 + i)
c.copied("t", t)
if not control and case != "path":
    run(f"ALTER TABLE t RENAME COLUMN {old} TO x")
    name = "x"
# The LSNs fall, as they do when a transaction that began earlier commits later (journal/bug-lsn-order.md).
for i in range(10):
    put("u" if i < 5 else "c", i, 2, 300 + i)
    put("u", i, 3, 200 + i)
c.copied("t", t)
got = c.must(f"SELECT id, v, {name} FROM t ORDER BY id")
say(got[0], got[-1], "rejects:", {it[:90] for it in c.rejects("t")})
print(10 - sum(v == "3" and (is_version or x == "2027-01-09 10:00:00+00") for _, v, x in got))
