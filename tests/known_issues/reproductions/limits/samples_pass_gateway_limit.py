"""samples_pass_gateway_limit.py BIN [write|otlp] [control]. Promise R8e: a gateway's requests hold at most its --memory-limit-mib, and "leave the process about 500 MB more".
No fault. Sixteen senders each post one valid request, whose samples take about 120 MiB with their labels (the stated limit is 128 MiB), to a gateway that has --memory-limit-mib 256.
A request's samples are counted only once all have been built, eight requests at a time. In `control` the requests are a fortieth of that size.
Last line: by how many MiB the gateway's resident memory passed its limit plus 500 MiB. Any answer counts as right, including a refusal."""

from lib_limits import *

LIMIT = 256
c = Rig(1024, workers=2, guard=4000)
c.ok("CREATE STREAM samples WITH (metrics = '1 hour')")
c.add_gateway("gateway-1", LIMIT)
now, count, labels = (
    int(time.time() * 1000),
    100000 // (40 if CONTROL else 1),
    {f"k8s_pod_label_{n:02}": f"{n:02}-" + "x" * 36 for n in range(20)},
)


def write(n):
    return snappy(
        b"".join(
            series({"__name__": "cpu", "instance": f"{n}-{k}", **labels}, [(now - t, 1.0) for t in range(100)])
            for k in range(count // 100)
        )
    )


def metrics(n):
    pair = lambda k, v: field(1, k.encode()) + field(2, field(1, v.encode()))
    point = lambda k: field(
        1, b"\x19" + struct.pack("<Q", now * 10**6) + b"\x21" + struct.pack("<d", 1) + field(7, pair("id", f"{n}-{k}"))
    )
    return field(
        1,
        field(1, b"".join(field(1, pair(*it)) for it in labels.items()))
        + field(2, field(2, field(1, b"cpu") + field(5, b"".join(map(point, range(count)))))),
    )


make, post = (metrics, otlp) if case("write") == "otlp" else (write, remote_write)
bodies, answers = [make(n) for n in range(16)], []
say("each body has", len(bodies[0]), "bytes")
senders = [threading.Thread(target=lambda body=body: answers.append(post(c, body))) for body in bodies]
for t in senders:
    t.start()
for t in senders:
    t.join()
say(collections.Counter((status, why[:110]) for status, why in answers), c.peak)
assert all(status not in (400, 404, 415) for status, _ in answers), "the requests are not valid"
c.verdict(max(0, c.peak["gateway-1"] - LIMIT - 500))
