#!/usr/bin/env python3
"""protobuf_nulls_become_zeros.py BIN [control]: by default, Confluent's ProtobufConverter declares a nullable column as a plain proto3 field, and leaves a NULL out.
A table that follows such Debezium events has 0, '', false and 1970-01-01 for NULL, with no reject or warning. Bytes by hand, after ProtobufData.
The control has the schema of optional.for.nullables=true. Last line: rows that differ from the source's, if the rejects say nothing."""

from lib import *
from lib_formats import *

k = Kafka()
r = Registry()
c = Follower(k)
t = k.topic("orders")
o = "optional " * CONTROL
number = r.add(
    t + "-value",
    f"""syntax = "proto3"; package shop.public.orders;
message Envelope {{ Value before = 1; Value after = 2; Source source = 3; string op = 4;
  message Value {{ int32 id = 1; {o}int32 discount = 2; {o}string note = 3; {o}bool paid = 4; {o}int32 shipped_on = 5; {o}int64 cancelled_at = 6; }}
  message Source {{ string connector = 1; }} }}""",
    "PROTOBUF",
)
field = lambda n, b: bytes([n << 3 | 2, len(b)]) + b
for i in range(1, 11):
    k.put(
        t,
        {"id": i},
        struct.pack(">BIB", 0, number, 0) + field(2, bytes([8, i])) + field(3, field(1, b"postgresql")) + field(4, b"c"),
    )
got = c.follow(
    "TABLE",
    "t",
    "id INT PRIMARY KEY, discount INT, note TEXT, paid BOOLEAN, shipped_on DATE, cancelled_at TIMESTAMP",
    t,
    r.options("protobuf"),
)
why = c.rejects("t")
say(got[:1], "rejects:", set(why))
assert got or why
print(0 if why else sum(it[1:] != [None] * 5 for it in got))
