#!/usr/bin/env python3
"""avro_keeps_stand_ins.py BIN [bytes|bytes_array|default|default_time|bits|infinity] [control]: a table that follows Debezium in Avro stores what Debezium or the
converter wrote in place of a value, with no reject. The control sends the same events in JSON with schemas, where each is rejected.
  bytes, bytes_array  an UPDATE of another column replaces a large BYTEA with the placeholder __debezium_unavailable_value
  bits                it replaces a large VARBIT with NULL
  default, default_time  NULL in a column with DEFAULT 5, or DEFAULT now(), becomes 5, or 1970-01-01
  infinity            infinity in nanoseconds becomes a time in 2262
Last line: rows that were changed to a value which the source never had."""

from lib import *
from lib_formats import *

LEFT_OUT = b"__debezium_unavailable_value"
LARGE = os.urandom(4000)
NOON = 1799488800
CASES = {  # The column here, its Connect schema, its first value, and what the update has for it.
    "bytes": ("TEXT", {"type": "bytes"}, LARGE, LEFT_OUT),
    "bytes_array": ("JSONB", {"type": "array", "items": {"type": "bytes", "optional": True}}, [LARGE], [LEFT_OUT]),
    "bits": ("TEXT", {"type": "bytes", "name": "io.debezium.data.Bits", "parameters": {"length": "2147483647"}}, LARGE, None),
    "default": ("INT", {"type": "int32", "default": 5}, 7, 5),
    "default_time": ("TIMESTAMP", {"type": "int64", "name": "io.debezium.time.MicroTimestamp", "default": 0}, NOON * 10**6, 0),
    "infinity": ("TIMESTAMP", {"type": "int64", "name": "io.debezium.time.NanoTimestamp"}, NOON * 10**9, 2**63 - 1),
}
case, control = arguments(*CASES)
ty, schema, first, later = CASES[case]
k = Kafka()
r = Registry()
c = Follower(k)
e = Events(k, r, schema, not control)
for i in range(10):
    e.put("c", id=i, n=0, v=first)
before = c.follow(
    "TABLE",
    "t",
    f"id INT PRIMARY KEY, n INT, v {ty}",
    e.topic,
    e.options + (", arrays = 'flat'" if case == "bytes_array" else ""),
)
assert len(before) == 10, c.rejects("t")
for i in range(10):
    e.put("u", id=i, n=1, v=later)
c.copied("t", e.topic)
after = c.rows("t")
say("before:", str(before[0])[:70], "after:", str(after[0])[:70], "rejects:", set(c.rejects("t")))
is_true = lambda old, new: new[2] == old[2] or (new[2] is None and case.startswith("default"))
print(sum(not is_true(*it) for it in zip(before, after)))
