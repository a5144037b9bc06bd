"""A cluster of separate `skewproof node` processes, and the faults that can befall them. Everything is on 127.0.0.1 and is bounded."""

from lib import *
import contextlib, random, re
from collections import Counter, defaultdict

KAFKA, S3 = (
    os.path.abspath(os.environ.get("KAFKA", "scripts/kafka")),
    os.path.abspath(os.environ.get("S3_SERVER", "target/tools/bin/s3s-fs")),
)
BROKEN = (OSError, http.client.HTTPException, struct.error)
_taken = set()


def free_port():
    while True:
        port = random.SystemRandom().randrange(5000, 10000)
        with contextlib.suppress(OSError), socket.socket() as s:
            s.bind(("127.0.0.1", port))
            if port not in _taken:
                _taken.add(port)
                return port


def web(port, timeout, method, path, body=None, **headers):
    h = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
    h.request(method, path, body, headers)
    return h.getresponse()


def until(test, seconds, what=None, every=0.1):
    end = time.time() + seconds
    while True:
        with contextlib.suppress(PgError, *BROKEN):
            if got := test():
                return got
        if time.time() > end:
            if what:
                sys.exit(f"set-up failed: {what}")
            return None
        time.sleep(every)


class Nodes:
    def __init__(
        s,
        workers=3,
        routers=2,
        gateways=2,
        coordinators=2,
        partitions=4,
        kafka=False,
        s3=False,
        groups=False,
        worker=(),
        coordinator=(),
        gateway=(),
    ):
        s.root = tempfile.mkdtemp(prefix="run-", dir=os.environ.get("RUNS"))
        s.nodes, s.own, s.groups, s.pid = {}, {}, groups, os.getpid()
        atexit.register(s.end)
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
        store = ["--checkpoints", s.root + "/store"]
        s.store = s.root + "/store"

        def add(name, role, command, ports):
            s.nodes[name] = dict(role=role, command=command, ports=ports, dir=f"{s.root}/{name}", output=f"{s.root}/{name}.log")

        if s3:
            port = free_port()
            os.makedirs(s.root + "/s3/bucket")
            open(s.root + "/s3.settings", "w").write(
                f"endpoint = http://127.0.0.1:{port}\nallow_http = true\naccess_key_id=tester\nsecret_access_key=none\n"
            )
            add(
                "store",
                "store",
                [
                    S3,
                    "--host",
                    "127.0.0.1",
                    "--port",
                    str(port),
                    "--access-key",
                    "tester",
                    "--secret-key",
                    "none",
                    s.root + "/s3",
                ],
                [port],
            )
            s.run("store")
            store = ["--checkpoints", "s3://bucket/p", "--checkpoints-settings", s.root + "/s3.settings"]
        if kafka:
            assert s.kafka("create")
            for n in json.load(open(s.root + "/kafka/kafka.json"))["nodes"]:
                name = f"broker-{n['id']}"
                add(name, "broker", [KAFKA, "run", s.root + "/kafka", str(n["id"])], [*n["ports"].values()])
                s.nodes[name]["dir"] = f"{s.root}/kafka/{name}/data"
                s.run(name)
            s.boot = ",".join(f"127.0.0.1:{s.nodes[n]['ports'][0]}" for n in s.of("broker"))
            assert s.kafka("wait")
            log = ["--kafka", s.boot]
            store += ["--checkpoints-durable"]
        else:
            log_port = free_port()
            log = ["--log", f"127.0.0.1:{log_port}"]
        leaders = [free_port() for _ in range(coordinators)]
        s.sqls, s.https = [free_port() for _ in range(gateways)], [free_port() for _ in range(gateways)]
        for role, count in [
            ("log", int(not kafka)),
            ("coordinator", coordinators),
            ("router", routers),
            ("worker", workers),
            ("gateway", gateways),
        ]:
            for i in range(count):
                name, port = f"{role}-{i}", leaders[i] if role == "coordinator" else log_port if role == "log" else free_port()
                more = {"log": ["--log-dir", s.root + "/log"], "coordinator": coordinator, "worker": worker, "router": []}.get(
                    role
                )
                if role == "gateway":
                    more = [
                        "--sql-listen",
                        f"127.0.0.1:{s.sqls[i]}",
                        "--http-listen",
                        f"127.0.0.1:{s.https[i]}",
                        "--threads",
                        3,
                        *gateway,
                    ]
                add(
                    name,
                    role,
                    [
                        *map(
                            str,
                            [
                                BIN,
                                "node",
                                "--role",
                                role,
                                "--name",
                                name,
                                "--listen",
                                f"127.0.0.1:{port}",
                                "--coordinators",
                                ",".join(f"127.0.0.1:{p}" for p in leaders),
                                "--dir",
                                f"{s.root}/{name}",
                                "--input-partitions",
                                partitions,
                                *log,
                                *store,
                                *more,
                            ],
                        )
                    ],
                    [port],
                )
                s.run(name)
        until(
            lambda: (
                all(map(s.ready, range(gateways)))
                and len(s.q("SELECT 1 FROM skewproof.nodes WHERE role = 'worker' AND state = 'up'")) >= workers
            ),
            90,
            "the cluster did not start",
        )

    def of(s, *roles):
        return [n for n in s.nodes if s.nodes[n]["role"] in roles]

    def ready(s, gateway):
        return web(s.https[gateway], 2, "GET", "/readyz").status == 200

    def kafka(s, verb, *more):
        return subprocess.run([KAFKA, verb, s.root + "/kafka", *more], stdout=subprocess.DEVNULL).returncode == 0

    def group(s, name):
        return 50000 + list(s.nodes).index(name)

    def run(s, name):
        n = s.nodes[name]
        os.makedirs(n["dir"], exist_ok=True)
        if n["role"] == "broker" and not os.path.exists(n["dir"] + "/meta.properties"):
            assert s.kafka("format", name[-1])
        with open(n["output"], "a") as out:
            s.own[name] = subprocess.Popen(n["command"], stdout=out, stderr=out, group=s.group(name) if s.groups else None)

    def alive(s, name):
        return s.own[name].poll() is None

    def signal(s, names, number):
        [s.own[n].send_signal(number) for n in names]

    def kill(s, *names):
        s.signal(names, signal.SIGKILL)
        [s.own[n].wait() for n in names]

    def output(s, name):
        return open(s.nodes[name]["output"], errors="replace").read()

    def end(s):
        if os.getpid() != s.pid:
            return
        s.kill(*s.own)
        if os.path.exists(s.root + "/kafka/kafka.json"):
            s.kafka("kill")
        if not os.environ.get("KEEP"):
            shutil.rmtree(s.root, ignore_errors=True)

    def pg(s, gateway=0, timeout=30):
        return Pg(s.sqls[gateway], timeout)

    def q(s, sql, gateway=0, timeout=30):
        with contextlib.closing(s.pg(gateway, timeout)) as p:
            return p.q(sql)

    def attempt(s, sql, gateway=0, timeout=30):
        try:
            return s.q(sql, gateway, timeout)
        except (PgError, *BROKEN) as e:
            return str(e) if isinstance(e, PgError) else f"gone: {e!r}"

    def post(s, stream, body, query="", gateway=0, timeout=20):
        try:
            reply = web(
                s.https[gateway],
                timeout,
                "POST",
                f"/v1/streams/{stream}/records" + f"?{query}" * bool(query),
                body,
                **{"Content-Type": "text/csv"},
            )
            return reply.status, reply.read().decode()
        except BROKEN as e:
            return 0, repr(e)


def receiver(take, status=lambda: 200):
    """A webhook on loopback. Gives its port."""
    import http.server as H

    class Hook(H.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def log_message(s, *a):
            pass

        def do_POST(s):
            body = s.rfile.read(int(s.headers["Content-Length"]))
            code = status()
            with contextlib.suppress(ValueError):
                code == 200 and take(json.loads(body))
            s.send_response(code)
            s.send_header("Content-Length", "0")
            s.end_headers()

    server = H.ThreadingHTTPServer(("127.0.0.1", 0), Hook)
    server.handle_error = lambda *a: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server.server_port


def subscription(pg, sql):
    """The lines of a subscription, as (version, diff, row)."""
    pg.send(b"Q", f"COPY (SUBSCRIBE ({sql})) TO STDOUT\0".encode())
    while True:
        kind, body = pg.msg()
        if kind == b"E":
            fields = {x[:1]: x[1:].decode() for x in body.split(b"\0") if x}
            raise PgError(fields[b"C"] + " " + fields[b"M"])
        for text in body.decode().split("\n")[:-1] if kind == b"d" else ():
            version, diff, row = text.split("\t", 2)
            yield int(version), int(diff), row


class Link:
    """A proxy that stands for one node's network link to a port. While it is cut, nothing passes either way. It cuts itself after passing on `cut_after`, or before what `cut_before` accepts."""

    def __init__(s, target):
        s.open, s.cut_after, s.cut_before, s.cut_at, s.port = threading.Event(), None, None, None, free_port()
        s.open.set()
        listener = socket.create_server(("127.0.0.1", s.port), backlog=512)

        def pump(a, b, is_request):
            with contextlib.suppress(OSError):
                while data := a.recv(1 << 20):
                    if is_request and s.cut_before and s.cut_before(data):
                        s.cut_before, s.cut_at = None, time.time()
                        s.open.clear()
                    s.open.wait()
                    if is_request and s.cut_after and s.cut_after in data:
                        s.cut_after, s.cut_at = None, time.time()
                        s.open.clear()
                    b.sendall(data)
            s.open.wait()
            for end in (a, b):
                with contextlib.suppress(OSError):
                    end.shutdown(socket.SHUT_RDWR)

        def accept():
            while True:
                a = listener.accept()[0]
                with contextlib.suppress(OSError):
                    b = socket.create_connection(("127.0.0.1", target))
                    [x.setsockopt(6, socket.TCP_NODELAY, 1) for x in (a, b)]
                    for pair in ((a, b, True), (b, a, False)):
                        threading.Thread(target=pump, args=pair, daemon=True).start()

        threading.Thread(target=accept, daemon=True).start()


def behind_link(c, name):
    """Restarts a node so that it reaches the embedded log through a Link."""
    link, command = Link(c.nodes["log-0"]["ports"][0]), c.nodes[name]["command"]
    command[command.index("--log") + 1] = f"127.0.0.1:{link.port}"
    c.kill(name)
    c.run(name)
    return link


def costly_view(c):
    c.q("CREATE STREAM clicks (k BIGINT)")
    c.q(
        f"CREATE MATERIALIZED VIEW digests WITH (priority = 'critical') AS SELECT k % 1000 AS k, max({'md5(' * 12}k::text{')' * 12}) FROM clicks GROUP BY 1"
    )


def burst(c):
    """Up to 2.5 s of one producer's input for that view, through the first gateway. It leaves a backlog in one partition."""
    import numpy as N, pyarrow as A

    table, out = A.table({"k": N.arange(100000)}), A.BufferOutputStream()
    with A.ipc.new_stream(out, table.schema) as writer:
        writer.write_table(table)
    body, statuses, stop = out.getvalue().to_pybytes(), [], time.time() + 2.5

    def send(first):
        for n in range(first, 240, 4):
            if time.time() < stop:
                statuses.append(
                    web(
                        c.https[0],
                        30,
                        "POST",
                        f"/v1/streams/clicks/records?producer=burst&sequence={n * 100000}",
                        body,
                        **{"Content-Type": "application/vnd.apache.arrow.stream"},
                    ).status
                )

    senders = [threading.Thread(target=send, args=(i,)) for i in range(4)]
    [t.start() for t in senders]
    [t.join() for t in senders]
    say("the burst:", dict(Counter(statuses)))
    assert statuses.count(200) >= 10, "set-up failed: the burst was refused"
