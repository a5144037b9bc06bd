"""recovery_ends_workers.py BIN [control]. Promises F1 and F2 (one node's fault costs only time), F7 and F7b (no worker dies; resident memory stays within the limit plus 5% and 320 MiB).
A table of jobs, and a critical view that joins it, are several times larger than the memory of three workers. They are live and at rest, and input has stopped.
Workers are killed, as by the kernel, above the manual's ceiling, which is also over twice their limit. One worker is lost. The two others then take in their whole share of the table, to compare it, and are killed too.
`control` loses no worker. Last line: how many workers were killed for memory, plus 100 if the view is not back in 100 s."""

from lib_limits import *

c = Rig(96, workers=3)
N, WIDE = 5000, 1500
c.ok("CREATE TABLE jobs (job BIGINT PRIMARY KEY, command TEXT); CREATE STREAM readings (job BIGINT, machine BIGINT, cpu INT)")
views = {
    "peaks": "SELECT j.job, j.command, machine, max(cpu) AS peak, count(*) AS n FROM readings u JOIN jobs j ON j.job = u.job GROUP BY j.job, j.command, machine"
}
create(c, views, views)


def make(i):
    r = np.random.default_rng(i)
    k, text = np.arange(N) + i * N, np.full((N, WIDE), 120, "uint8")
    text[:, :20] = r.integers(97, 123, (N, 20))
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
            {"job": k[:100], "machine": r.integers(0, 2000, 100), "cpu": r.integers(0, 1000, 100, dtype="int32")}
        ),
    }


feed = Feed(c, make, 3, 1)
feed.limit = 150
c.narrate(feed)
feed.until(feed.limit, 100)
assert feed.stop() and not c.settle(30)
saved = int(c.ok("SELECT current_version()")[0][0])
end = time.time() + 30
while (
    min([int(v or 0) for (v,) in c.rows("SELECT version FROM skewproof.checkpoints WHERE view IS NOT NULL")] + [saved]) < saved
    and time.time() < end
):
    time.sleep(1)
say("so far workers have reached", c.top(), "MiB; the ceiling is", c.ceiling)
c.oom = True
time.sleep(1)
assert not c.ooms, "a worker is above the ceiling at rest"
if not CONTROL:
    say("killing worker-1")
    os.kill(c.pids()["worker-1"], 9)
end = time.time() + 100
time.sleep(10)
while ((bad := c.settle(5)) or c.migrating()) and time.time() < end:
    time.sleep(1)
say(bad, c.migrating(), c.peak)
wrong = not bad and differences(c, reference(feed), views, timeout=40)[0]
c.verdict(len(c.ooms) + 100 * bool(bad) + 1000 * wrong)
