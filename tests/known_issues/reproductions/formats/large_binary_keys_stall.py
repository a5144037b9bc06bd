#!/usr/bin/env python3
"""large_binary_keys_stall.py BIN [control]: topics/binary_keys_stall_a_table with a key above 2^24. The fix passes over only schema 0, so the copier again sleeps 3 s in
every minute, for a key that the table ignores. The control has the key 7. Last line: 1 if p99 staleness on an idle, healthy cluster is over 2 s."""

from lib import *
from lib_formats import *

k = Kafka()
r = Registry()
c = Follower(k)
t = k.topic("hosts")
value = r.avro(record("Host", id="long", sent="double"))
key = 7 if CONTROL else 123456789
put = lambda: k.put(t, struct.pack("!q", key), value({"id": key, "sent": time.time()}, of_value(t)))
put()
c.follow("TABLE", "hosts", "id BIGINT PRIMARY KEY, sent DOUBLE PRECISION", t, r.options("avro") + ", message_key = 'other'")
put()
c.copied("hosts", t)
p, stale, end = c.pg(), [], time.time() + 135
while time.time() < end:
    put()
    time.sleep(0.04)
    sent = float(p.q("SELECT sent FROM hosts")[0][0])
    stale.append(time.time() - sent)
stale.sort()
p99 = stale[len(stale) * 99 // 100]
say(f"p50 {stale[len(stale) // 2]:.2f} p99 {p99:.2f} max {stale[-1]:.2f} s;", len(r.asked), "requests to the registry")
assert not c.rejects("hosts")
print(int(p99 > 2))
