"""recoveries_kill_each_other.py BIN [spared] [control]. Promises F1, F9 and B5 (a fault costs only time, and recovery finishes under load), O3b, F7 and F7b (no worker dies; resident memory stays within the limit plus 5% and 320 MiB).
Three workers of 256 MiB hold a table and two critical views, mostly frozen, and take a light feed. They are killed, as by the kernel, above the manual's 588 MiB, which is also over twice the limit.
A fourth worker is added, and another is lost during that migration. Recoveries now pass the ceiling. Each kill starts more recoveries, and restarts the view's resync, so the view is down for minutes, and sometimes does not come back even once the feed has stopped.
`control` adds and loses no worker. In `spared` nothing is killed for memory, and the script only shows the peaks.
Last line: how many workers were killed for memory, plus 100 if a view is not live a minute after the feed."""

from lib_limits import *

c = Rig(256, workers=3)
N, WIDE = 5000, 150
c.ok("CREATE TABLE jobs (job BIGINT PRIMARY KEY, command TEXT); CREATE STREAM readings (job BIGINT, machine BIGINT, cpu INT)")
views = {
    "peaks": "SELECT machine, job, max(cpu) AS peak, count(*) AS n FROM readings GROUP BY machine, job",
    "commands": "SELECT j.job, j.command, machine, max(cpu) AS peak, count(*) AS n FROM readings u JOIN jobs j ON j.job = u.job GROUP BY j.job, j.command, machine",
}
create(c, views, views)


def make(i):
    r = np.random.default_rng(i)
    k, text = np.arange(N) + i * N, r.integers(97, 123, N * WIDE, dtype="uint8")
    return {
        "jobs": pa.table(
            {
                "job": k,
                "command": pa.StringArray.from_buffers(
                    N, pa.py_buffer(np.arange(N + 1, dtype="int32") * WIDE), pa.py_buffer(text)
                ),
            }
        ),
        "readings": pa.table(
            {"job": np.repeat(k, 2), "machine": r.integers(0, 2000, 2 * N), "cpu": r.integers(0, 1000, 2 * N, dtype="int32")}
        ),
    }


feed = Feed(c, make, 10, 2)
c.narrate(feed, 10)
feed.until(400, 100)
feed.pace = 1
assert not c.settle(20)
time.sleep(10)
say("so far workers have reached", c.top(), "MiB; the ceiling is", c.ceiling)
c.oom = case("") != "spared"
time.sleep(1)
assert not c.ooms, "a worker is above the ceiling to begin with"
if not CONTROL:
    c.add_worker("worker-9")
    time.sleep(5)
    end = time.time() + 25
    while len(c.migrating()) > 1 and time.time() < end:
        time.sleep(0.2)
    say("killing worker-1 during", c.migrating())
    os.kill(c.pids()["worker-1"], 9)
time.sleep(max(20, min(90, 190 - (time.time() - T0))))
is_sent = feed.stop(10)
say("the feed has stopped")
bad = c.settle(60, 8)
say(bad, c.peak)
c.verdict(len(c.ooms) + 100 * bool(bad) + 1000 * (is_sent and not bad and differences(c, reference(feed), views, timeout=30)[0]))
