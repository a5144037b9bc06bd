"""aggregates_pass_gateway_limit.py BIN [control]. Promises R8 and R8e: a gateway's requests hold at most its --memory-limit-mib, and "leave the process about 500 MB more".
No fault. One ad hoc count(DISTINCT) with millions of groups, over a view of short rows, goes to a gateway that has --memory-limit-mib 1024. It gets 53200 in the end, but the gateway has by then taken over twice its limit.
`control` reads only a fiftieth of the rows. Last line: by how many MiB the gateway's resident memory passed its limit plus 500 MiB. Any answer counts as right, including a refusal."""

from lib_limits import *

LIMIT, N = 1024, 50000
c = Rig(4096, workers=2, guard=4500)
c.ok("CREATE STREAM readings (job BIGINT, machine BIGINT, cpu INT, tag TEXT)")
views = {"peaks": "SELECT machine, job, tag, max(cpu) AS peak FROM readings GROUP BY machine, job, tag"}
create(c, views, views)


def make(i):
    r = np.random.default_rng(i)
    return {
        "readings": pa.table(
            {
                "job": np.arange(N) + i * N,
                "machine": r.integers(0, 2000, N),
                "cpu": r.integers(0, 1000, N, dtype="int32"),
                "tag": pa.array(r.integers(0, 10**15, N)).cast(pa.string()),
            }
        )
    }


feed = Feed(c, make, 20, 1)
feed.limit = 120
feed.until(feed.limit, 120)
assert feed.stop() and not c.settle(30)
c.add_gateway("gateway-1", LIMIT)
answer = c.t(
    f"SELECT job, count(DISTINCT tag), count(DISTINCT peak) FROM peaks WHERE job < {6000000 // (50 if CONTROL else 1)} GROUP BY job ORDER BY 2 LIMIT 1",
    130,
)
say(c.peak)
assert not isinstance(answer, str) or "53200" in answer or c.ooms, "the read failed for another reason"
c.verdict(max(0, c.peak["gateway-1"] - LIMIT - 500))
