"""Shared by this folder's scripts: separate `skewproof node` processes on loopback, a mock of S3 that can treat each node differently, and
views of wide rows that freeze."""

from record.lib_record import *
import record.lib_record as _record, email.utils, http.server as H

CONTROL = sys.argv[-1] == "control"


def case(default):
    return ([a for a in sys.argv[2:] if a != "control"] + [default])[0]


def knob(name, default):
    return type(default)(os.environ.get(name, default))


_low, _high = map(int, os.environ.get("PORTS", "5000-9999").split("-"))
_given = set()


def free_port():
    while True:
        port = random.SystemRandom().randint(_low, _high)
        with contextlib.suppress(OSError), socket.socket() as s:
            s.bind(("127.0.0.1", port))
            if port not in _given:
                _given.add(port)
                return port


_record.free_port = free_port


def ranged(header):
    m = re.fullmatch(r"bytes=(\d+)-(\d+)", header or "")
    return int(m[2]) - int(m[1]) + 1 if m else 0


class Bucket:
    """A mock of S3. Each node's access key is its name. `before(node, method, key, bytes of its range)` runs before each request, and may wait or give a status."""

    def __init__(b):
        b.objects, b.before, b.written = {}, lambda *a: None, Counter()

        class Handler(H.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"
            wbufsize = -1
            disable_nagle_algorithm = True

            def log_message(s, *a):
                pass

            def answer(s, status, body=b"", at=None, headers=()):
                s.send_response(status)
                for header in [
                    ("Content-Length", len(body)),
                    ("ETag", '"e"'),
                    ("Last-Modified", email.utils.formatdate(at, usegmt=True)),
                    *headers,
                ]:
                    s.send_header(*header)
                s.end_headers()
                if s.command != "HEAD":
                    s.wfile.write(body)

            def serve(s):
                url = U.urlparse(s.path)
                key = U.unquote(url.path)[len("/bucket/") :]
                query = dict(U.parse_qsl(url.query))
                body = s.rfile.read(int(s.headers.get("Content-Length", 0)))
                node = (re.findall("Credential=([^/]*)", s.headers.get("Authorization", "")) + [""])[0]
                if status := b.before(node, s.command, key, ranged(s.headers.get("Range"))):
                    s.answer(status)
                elif "list-type" in query:
                    listed = sorted((k, len(v[0])) for k, v in list(b.objects.items()) if k.startswith(query.get("prefix", "")))
                    s.answer(
                        200,
                        (
                            "<ListBucketResult>"
                            + "".join(
                                f"<Contents><Key>{k}</Key><Size>{n}</Size><LastModified>2026-01-01T00:00:00Z</LastModified></Contents>"
                                for k, n in listed
                            )
                            + "</ListBucketResult>"
                        ).encode(),
                    )
                elif s.command == "PUT":
                    b.objects[key] = body, time.time()
                    b.written[node] += len(body)
                    s.answer(200)
                elif s.command == "DELETE":
                    b.objects.pop(key, None)
                    s.answer(204)
                elif s.command == "POST":
                    keys = re.findall("<Key>(.*?)</Key>", body.decode())
                    [b.objects.pop(k, None) for k in keys]
                    s.answer(
                        200,
                        (
                            "<DeleteResult>" + "".join(f"<Deleted><Key>{k}</Key></Deleted>" for k in keys) + "</DeleteResult>"
                        ).encode(),
                    )
                elif not (held := b.objects.get(key)):
                    s.answer(404)
                elif "Range" in s.headers:
                    first, last = s.headers["Range"][6:].split("-")
                    size = len(held[0])
                    last = min(int(last or size), size - 1)
                    s.answer(
                        206,
                        memoryview(held[0])[int(first) : last + 1],
                        held[1],
                        [("Content-Range", f"bytes {first}-{last}/{size}")],
                    )
                else:
                    s.answer(200, *held)

            do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = serve

        class Server(H.ThreadingHTTPServer):
            request_queue_size = 1024

            def handle_error(s, *a):
                pass

        b.port = free_port()
        threading.Thread(target=Server(("127.0.0.1", b.port), Handler).serve_forever, daemon=True).start()
        for name in [n for n in os.environ if n.startswith("AWS_") or n.lower().endswith("_proxy")]:
            del os.environ[name]

    def size(b):
        return sum(len(v[0]) for v in list(b.objects.values()))


class Rig(Nodes):
    """`small_disks` gives some workers a tmpfs of a size, and needs `private_mounts()`."""

    def __init__(s, limit=32, workers=3, bucket=None, small_disks={}, checkpoint_ms=2000, worker=(), coordinator=(), **more):
        s.bucket, s.small_disks, s.mounted, s.peak, s.quiet = bucket, small_disks, set(), Counter(), False
        super().__init__(
            workers,
            **{**dict(routers=1, gateways=1, coordinators=1, partitions=2), **more},
            worker=["--memory-limit-mib", limit, *worker],
            coordinator=["--checkpoint-interval-ms", checkpoint_ms, *coordinator],
        )
        threading.Thread(target=s.guard, daemon=True).start()

    def run(s, name):
        n = s.nodes[name]
        command = n["command"]
        if s.bucket and "--checkpoints-settings" not in command and "--checkpoints" in command:
            settings = f"{s.root}/{name}.settings"
            open(settings, "w").write(
                f"endpoint = http://127.0.0.1:{s.bucket.port}\nallow_http = true\nregion = us-east-1\naccess_key_id = {name}\nsecret_access_key = dummy\n"
            )
            command[command.index("--checkpoints") + 1] = "s3://bucket/p"
            command += ["--checkpoints-settings", settings]
        if name in s.small_disks and n["dir"] not in s.mounted:
            os.makedirs(n["dir"], exist_ok=True)
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"mode=700,size={s.small_disks[name]}", "tmpfs", n["dir"]], check=True)
            s.mounted.add(n["dir"])
        super().run(name)

    def guard(s):
        """Keeps a script from taking the host's memory."""
        while True:
            for n, p in list(s.own.items()):
                s.peak[n] = max(s.peak[n], rss := stat(p.pid)[0] if p.poll() is None else 0)
                if rss > 2500:
                    say("killed", n, "at", rss, "MiB")
                    p.kill()
            time.sleep(0.1)

    def end(s):
        if os.getpid() != s.pid:
            return
        s.quiet = True
        s.kill(*s.own)
        [subprocess.run(["umount", "-l", d]) for d in s.mounted]
        if to := os.environ.get("LOGS"):
            os.makedirs(to, exist_ok=True)
            [shutil.copy(n["output"], to) for n in s.nodes.values()]
        super().end()

    def rows(s, sql, timeout=5):
        r = s.attempt(sql, 0, timeout)
        return [] if isinstance(r, str) else r

    def lines(s, node="coordinator-0"):
        return [re.sub(r"\x1b\[[0-9;]*m", "", l) for l in s.output(node).splitlines()]

    def events(s, pattern, since=0, node="coordinator-0"):
        return [l[11:19] + " " + l.split(": ", 1)[-1][:230] for l in s.lines(node)[since:] if re.search(pattern, l)]

    def tell(s, pattern=".", since=0, node="coordinator-0", most=14):
        for l in s.events(pattern, since, node)[:most]:
            say(" ", node, l)

    def saved(s, *views, seconds=120):
        now = int(s.q("SELECT current_version()")[0][0])

        def done():
            s.post("chatter", "k\n1\n")
            return {*views} <= {v for (v,) in s.q(f"SELECT view FROM skewproof.checkpoints WHERE version > {now}")}

        until(done, seconds, "no checkpoint", 0.5)

    def calm(s, seconds=90):
        """Waits until all views are live and nothing has been built for three seconds."""

        def is_calm():
            return not s.q("SELECT 1 FROM skewproof.views WHERE state <> 'live'") and not s.q(
                "SELECT 1 FROM skewproof.migrations WHERE finished_at IS NULL"
            )

        return until(lambda: all(time.sleep(0.5) or is_calm() for _ in range(6)), seconds)

    def line(s, *more):
        sizes = s.rows(
            "SELECT worker, sum(cells), sum(state_bytes), sum(frozen_bytes) FROM skewproof.workers GROUP BY 1 ORDER BY 1"
        )
        say(
            [
                (v, st, (why or "")[:70])
                for v, st, why in s.rows("SELECT view, state, reason FROM skewproof.views WHERE state <> 'live'")
            ]
            or "live",
            "cells/state/frozen",
            [f"{w[7:]}:{n}/{int(a) >> 20}/{int(b) >> 20}" for w, n, a, b in sizes],
            "rss",
            [stat(s.own[n].pid)[0] for n in s.of("worker")],
            [r[0][:60] for r in s.rows("SELECT reason FROM skewproof.migrations WHERE finished_at IS NULL")],
            *more,
        )

    def narrate(s, more=lambda: (), every=5):
        def run():
            while not time.sleep(every) and not s.quiet:
                with contextlib.suppress(Exception):
                    s.line(*more())

        threading.Thread(target=run, daemon=True).start()

    def verdict(s, figure):
        s.quiet = True
        time.sleep(0.3)
        print(figure, flush=True)
        sys.stdout = open(os.devnull, "w")


def private_mounts():
    if "PRIVATE_MOUNTS" not in os.environ:
        os.execvpe(
            "unshare",
            ["unshare", "-m" if os.getuid() == 0 else "-rm", sys.executable, "-B", *sys.argv],
            {**os.environ, "PRIVATE_MOUNTS": "1"},
        )


def schema(c, options="priority = 'critical'", stream="", small="priority = 'critical'"):
    """`big` has a row of 500 random bytes for each key. `small` counts another stream."""
    c.q(f"CREATE STREAM chatter (k INT); CREATE STREAM s (k BIGINT, note TEXT) {stream}; CREATE STREAM pings (k INT)")
    c.q(
        f"CREATE MATERIALIZED VIEW big {f'WITH ({options})' * bool(options)} AS SELECT k, count(*) AS n, max(note) AS note FROM s GROUP BY k",
        timeout=60,
    )
    if small is not None:
        c.q(
            f"CREATE MATERIALIZED VIEW small {f'WITH ({small})' * bool(small)} AS SELECT k, count(*) AS n FROM pings GROUP BY k",
            timeout=60,
        )


class Loader:
    """One producer of `s`, which sends each batch until it is acknowledged."""

    def __init__(l, c):
        l.c, l.keys, l.sent, l.refusals = c, 0, 0, []

    def send(l, keys, patience=60):
        body, end = (
            "k,note\n" + "".join(f"{k},{base64.b64encode(os.urandom(375)).decode()}\n" for k in keys),
            time.time() + patience,
        )
        while (answer := l.c.post("s", body, f"producer=p&sequence={l.sent}"))[0] != 200:
            l.refusals.append((time.time(), *answer))
            time.sleep(0.3)
            if time.time() > end:
                return False
        l.sent += len(keys)
        return True

    def fill(l, keys, patience=60, pause=0.08):
        while l.keys < keys:
            if not l.send(range(l.keys, l.keys + 2000), patience):
                return False
            l.keys += 2000
            time.sleep(pause)
        return True

    def is_exact(l, timeout=70):
        got = l.c.attempt("SELECT count(*), sum(n) FROM big", 0, timeout)
        say("big has", got, "of", [l.keys, l.sent])
        return got == [[str(l.keys), str(l.sent)]]


class Probe:
    """Sends a record to `pings` and reads it from `small`, five times a second. `waits` has the start and the length of each round."""

    def __init__(p, c):
        p.waits, p.refusals, p.since = [], [], time.time()

        def run():
            for n in range(10**5):
                p.since = time.time()
                while (answer := c.post("pings", f"k\n{n % 64}\n", f"producer=probe&sequence={n}"))[0] != 200:
                    p.refusals.append((time.time(), *answer))
                    time.sleep(0.2)
                while c.rows("SELECT sum(n) FROM small", 10) != [[str(n + 1)]]:
                    time.sleep(0.05)
                p.waits.append((p.since, time.time() - p.since))
                p.since = time.time() + 0.2
                time.sleep(0.2)

        threading.Thread(target=run, daemon=True).start()

    def stalls(p, since, least=2):
        return [round(w, 1) for at, w in [*p.waits, (p.since, time.time() - p.since)] if at + w > since and w > least]
