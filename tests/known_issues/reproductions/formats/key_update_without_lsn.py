#!/usr/bin/env python3
"""key_update_without_lsn.py BIN [control]: K8h says that if the insertion of a key's update is rejected, so is its deletion. The halves are paired only by a numeric
source.lsn, which MySQL's and SQL Server's events lack, so their rows vanish. Events by hand, with Debezium's headers. The insertion has a column's default, which the table doubts.
The control has PostgreSQL's source. Last line: rows that are under neither key."""

from lib import *
from lib_formats import *

k = Kafka()
c = Follower(k)
t = k.topic("orders")
row = {
    "type": "struct",
    "optional": True,
    "fields": [{"type": "int32", "field": "id"}, {"type": "int32", "field": "v", "optional": True, "default": 5}],
}


def put(op, i, v, place, header=None):
    source = (
        {"connector": "postgresql", "lsn": place}
        if CONTROL
        else {"connector": "mysql", "file": "binlog.000003", "pos": place, "row": 0}
    )
    it = {"id": i, "v": v}
    schema = {
        "type": "struct",
        "fields": [{**row, "field": "before"}, {**row, "field": "after"}, {"type": "string", "field": "op"}],
    }
    k.put(
        t,
        {"id": i},
        {
            "schema": schema,
            "payload": {
                "before": it if op == "d" else None,
                "after": None if op == "d" else it,
                "op": op,
                "source": {**source, "ts_ms": 1799488800000 + place},
            },
        },
        False,
        headers=header and [header],
    )


for i in range(10):
    put("c", i, 1, 100 + i)
k.flush()
assert len(c.follow("TABLE", "t", "id INT PRIMARY KEY, v INT", t)) == 10
for i in range(10):
    put("d", i, 1, 200 + i, ("__debezium.newkey", json.dumps({"id": i + 100})))
    k.put(t, {"id": i}, None, False)
    put("c", i + 100, 5, 200 + i, ("__debezium.oldkey", json.dumps({"id": i})))
k.flush()
c.copied("t", t)
say(len(c.rows("t")), "rows; rejects:", {it[:70] for it in c.rejects("t")})
print(10 - len(c.rows("t")))
