#!/usr/bin/env python3
"""odd_rows_change_a_table.py BIN [empty|one|capital] [control]: a table follows a topic of plain rows, and takes these for puts, with no reject.
  empty         the value is {}: every column but the key becomes NULL. change-capture.md says that an object with no field that is a column is rejected, as {"x": 1} is in the control.
  one, capital  __deleted is 1, or "True": the row stays, with the deletion's values. The control says so in _deleted, where both delete.
Last line: rows that are neither deleted nor as they were."""

from lib import *
from lib_formats import *

case, control = arguments("empty", "one", "capital")
k = Kafka()
c = Follower(k)
t = k.topic("hosts")
for i in range(10):
    k.put(t, {"id": i}, {"id": i, "v": 7})
for i in range(10):
    k.put(
        t,
        {"id": i},
        ({"x": 1} if control else {})
        if case == "empty"
        else {"id": i, "v": 0, "_deleted" if control else "__deleted": 1 if case == "one" else "True"},
    )
got = c.follow("TABLE", "t", "id INT PRIMARY KEY, v INT", t)
say(got[:1], "rejects:", set(c.rejects("t")))
print(sum(v != "7" for _, v in got))
