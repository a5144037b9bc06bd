"""upgrade_refuses_whole_window.py BIN [read|dump] [control]

B11, M3 ("the interval may not exceed the window") and Y1. The release in RELEASED (7deaab8c) makes metrics = '5 minutes', and a view of the rate over 5 minutes.
BIN then opens its data. read: a dashboard's SELECT of that rate. dump: the output of `dump` is applied to a new cluster.
The control's window is 6 minutes. Prints 1 if that is refused.
"""

from oncall.lib_oncall import *
import oncall.lib_oncall as L

which, NEW = case("read", "dump"), BIN
L.BIN = os.environ.get("RELEASED", "/work/team/bin/skewproof-7deaab8c")
c, rate = Cluster(workers=1), "SELECT labels ->> 'h' AS h, value FROM rate(samples, 'n_total', INTERVAL '5 minutes')"
c.q(f"CREATE STREAM samples WITH (metrics = '{5 + CONTROL} minutes')")
c.q(f"CREATE MATERIALIZED VIEW rates AS {rate}")
c.q(rate)
c.stop()
L.BIN = NEW
c.start()
time.sleep(8)
say("outdated:", c.ask("SELECT view, reason FROM skewproof.outdated_views"))
if which == "read":
    say(rows := c.ask(rate), getattr(c, "error", ""))
    print(int(rows is None))
else:
    dump = c.tool("dump")[1]
    c.stop()
    say(outcome := Cluster(workers=1, name="new").apply(dump))
    print(int(outcome[0] != 0))
