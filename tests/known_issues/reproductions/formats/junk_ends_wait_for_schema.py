#!/usr/bin/env python3
"""junk_ends_wait_for_schema.py BIN [control]: T2 says that a bad message affects no other. A copier waits 3 s for a new schema that has not reached its server of the registry.
But one message with an unknown number turns that wait off for a minute, so valid messages are then rejected, and a stream cannot read them again. The server here is 1 s late.
The control has no such message. Last line: valid messages that the stream lacks."""

from lib import *
from lib_formats import *

k = Kafka()
r = Registry()
c = Follower(k)
t = k.topic("clicks")
put = lambda i, **more: k.put(t, None, avro_bytes(r, t + "-value", record("Click", id="int", **more), {"id": i, "page": "/"}))
put(0)
CONTROL or k.put(t, None, struct.pack(">BI", 0, 9999) + b"from another registry")
c.follow("STREAM", "s", "id INT", t, r.options("avro"))
known_at = time.time() + 1
r.hook = lambda path: (404, {"error_code": 40403}) if path == ["schemas", "ids", "2"] and time.time() < known_at else None
for i in range(1, 100):
    put(i, page="string")
    time.sleep(0.05)
c.copied("s", t)
say(len(c.rows("s")), "records; rejects:", set(c.rejects("s")))
print(100 - len(c.rows("s")))
