"""behind_once_rows_freeze.py BIN [control]. Promises B6 (a healthy cluster is under 2 s stale), A1, and frozen-rows.md, by which rows that are never written again cost nothing more once frozen.
No fault. A steady feed goes to a critical view and a hundred team views over two tables. Each worker has twice the CPU time that it uses before anything freezes.
Only the newest 20,000 tasks are ever written, and those fit in memory many times over. Yet once rows freeze, views lag and input is refused.
`control` has a limit at which nothing freezes. Last line: how many times a view began to lag, or input to be refused."""

from lib_limits import *

c = Rig(2048 if CONTROL else 64)
fleet = Fleet(size=4000, born=1000)
c.ok(fleet.schema())
views = {"peaks": fleet.PEAKS} | {f"team{n}": fleet.team(n) for n in range(100)}
create(c, views, ["peaks"])
feed = Feed(c, fleet, 15)
c.narrate(feed)
time.sleep(8)
before = workers_cpu(c, 10)
lift = ration(c, 2 * before)
since = len(c.output())
assert c.ok("SELECT sum(frozen_bytes) FROM skewproof.workers") == [["0"]], "rows froze too early"
time.sleep(80)
records = feed.records
after = workers_cpu(c, 10)
say(
    f"a worker used {before:.2f} cores at first, and {after:.2f} at the end, for {(feed.records - records) / 10:.0f} records a second"
)
trouble = c.events(": lagging|refusing input|suspended", since)
lift()
assert feed.stop(40)
bad = c.settle(40)
for line in trouble[:8]:
    say(line[11:19], line.split("coordinator: ")[-1][:150])
c.verdict(
    len(trouble) + 100 * len(bad) + 10000 * differences(c, reference(feed, keys=fleet.keys()), dict(list(views.items())[:2]))[0]
)
