#!/usr/bin/env python3
"""avro_forgets_its_types.py BIN [document|text|bytes|number_as_date|calendar|time_of_day] [control]: Avro is turned into JSON without its schema, so values are guessed by their
looks. The control sends the same Debezium events in JSON with schemas, where each value is kept or rejected.
  document        a stream's JSONB column gets the source's JSONB as one string, so ->> gives NULL
  text, bytes     a table's JSONB column gets the text '123', or bytes whose base 64 is 1234, as a number
  number_as_date  a plain INT of 20270108 fills a DATE, as 57467-09-03
  calendar        a TEXT column gets the words 'beyond the calendar' for infinity
  time_of_day     a TIME for a TEXT column has every event rejected, with no remedy
Last line: values that are silently wrong or, in time_of_day, valid events that are missing."""

from lib import *
from lib_formats import *

CASES = {  # The column here, its Connect schema, the value, and what it should be.
    "document": ("JSONB", {"type": "string", "name": "io.debezium.data.Json"}, '{"a":1}', '{"a": 1}'),
    "text": ("JSONB", {"type": "string"}, "123", '"123"'),
    "bytes": ("JSONB", {"type": "bytes"}, base64.b64decode("1234"), '"1234"'),
    "number_as_date": ("DATE", {"type": "int32"}, 20270108, "2027-01-08"),
    "calendar": ("TEXT", {"type": "int64", "name": "io.debezium.time.MicroTimestamp"}, 9223372036825200000, "infinity"),
    "time_of_day": ("TEXT", {"type": "int64", "name": "io.debezium.time.MicroTime"}, 36672000000, "10:11:12"),
}
case, control = arguments(*CASES)
ty, schema, value, want = CASES[case]
k = Kafka()
r = Registry()
c = Follower(k)
e = Events(k, r, schema, not control)
for i in range(10):
    e.put("c", id=i, n=0, v=value)
got = (
    c.follow("STREAM", "t", f"id INT, v {ty}", e.topic, e.options + ", fields = 'id = after.id, v = after.v'")
    if case == "document"
    else c.follow("TABLE", "t", f"id INT PRIMARY KEY, v {ty}", e.topic, e.options)
)
why = c.rejects("t")
say(got[:1], "rejects:", set(why))
assert len(got) + len(why) == 10
print(sum(v != want for _, v in got) + len(why) * (case == "time_of_day"))
