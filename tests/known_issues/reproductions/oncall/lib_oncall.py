"""A cluster and an on-call team's real programs, each its own process on 127.0.0.1. Standard library only."""

import atexit, http.client, json, os, shutil, signal, socket, struct, subprocess, sys, tempfile, threading, time, urllib.parse as U
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from lib import BIN, Pg, PgError, say

CONTROL = sys.argv[-1] == "control"
ROOT = tempfile.mkdtemp(prefix="oncall-", dir=os.environ.get("RUNS"))
TROUBLE, started = "SkewproofAlertsUnreliable", []


def case(*names):
    given = [it for it in sys.argv[2:] if it != "control"] or names[:1]
    assert given[0] in names, f"the cases are {names}"
    return given[0]


@atexit.register
def clean():
    for p in started:
        try:
            p.poll() is None and os.killpg(p.pid, signal.SIGKILL)
        except OSError:
            pass
    for p in started:
        p.wait()
    time.sleep(0.3)
    if not os.environ.get("KEEP"):
        shutil.rmtree(ROOT, ignore_errors=True)


signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
signal.signal(signal.SIGALRM, lambda *_: sys.exit("out of time"))
signal.alarm(int(os.environ.get("LIMIT", 290)))


def spawn(name, command, **env):
    log = open(f"{ROOT}/{name}.log", "a")
    started.append(
        subprocess.Popen(
            command, stdout=log, stderr=log, cwd=ROOT, stdin=subprocess.DEVNULL, process_group=0, env={**os.environ, **env}
        )
    )
    return started[-1]


def free_port():
    with socket.socket() as s:
        s.bind(("127.0.0.1", 0))
        return s.getsockname()[1]


def until(test, seconds):
    end = time.time() + seconds
    while not (got := test()) and time.time() < end:
        time.sleep(0.2)
    return got


def must(test, seconds, what):
    got = until(test, seconds)
    if not got:
        sys.exit(f"set-up failed: {what}")
    return got


def request(port, method, path, body=None, headers={}, timeout=20):
    c = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
    try:
        c.request(method, path, body, headers)
        r = c.getresponse()
        return r.status, r.read()
    except (OSError, http.client.HTTPException) as e:
        return 0, repr(e).encode()
    finally:
        c.close()


def serve(handle):
    """handle(path, body) gives the body of a 200. Returns the port."""

    class Handler(BaseHTTPRequestHandler):
        def log_message(s, *_):
            pass

        def do_GET(s):
            out = (handle(s.path, s.rfile.read(int(s.headers.get("Content-Length", 0)))) or "").encode()
            s.send_response(200)
            s.send_header("Content-Type", "text/plain; version=0.0.4")
            s.send_header("Content-Length", len(out))
            s.end_headers()
            s.wfile.write(out)

        do_POST = do_GET

    class Server(ThreadingHTTPServer):
        request_queue_size = 512

        def handle_error(s, *_):
            pass

    server = Server(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server.server_port


SHIM = r"""#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <time.h>
static volatile long *shift; static int (*real)(clockid_t, struct timespec *);
__attribute__((constructor)) static void start(void) {
    shift = mmap(0, 8, PROT_READ, MAP_SHARED, open(FILE, O_RDONLY | O_CLOEXEC), 0); real = dlsym(RTLD_NEXT, "clock_gettime");
}
int clock_gettime(clockid_t id, struct timespec *t) {
    if (!real) start();
    int failed = real(id, t);
    if (failed || id != CLOCK_REALTIME) return failed;
    long ns = t->tv_sec * 1000000000L + t->tv_nsec + *shift;
    t->tv_sec = ns / 1000000000L; t->tv_nsec = ns % 1000000000L; return 0;
}"""


def set_clock(seconds):
    os.pwrite(os.open(ROOT + "/shift", os.O_WRONLY | os.O_CREAT), struct.pack("q", int(seconds * 1e9)), 0)


def wrong_clock(seconds):
    """The environment of a process whose time of day is ahead by so much, as on another machine, until set_clock. Needs cc."""
    set_clock(seconds)
    subprocess.run(
        ["cc", "-shared", "-fPIC", f'-DFILE="{ROOT}/shift"', "-o", ROOT + "/clock.so", "-x", "c", "-", "-ldl"],
        input=SHIM,
        text=True,
        check=True,
    )
    return {"LD_PRELOAD": ROOT + "/clock.so"}


class Cluster:
    def __init__(s, *args, workers=2, env={}, name="d"):
        s.dir, s.args, s.env = f"{ROOT}/{name}", ["--workers", str(workers), *args], env
        s.commands = {}
        s.revived = {}
        s.start()

    def start(s):
        file = s.dir + "/cluster.json"
        if os.path.exists(file):
            os.remove(file)
        s.up = spawn("up", [BIN, "up", "--dir", s.dir, *s.args], **s.env)
        must(lambda: os.path.exists(file) and os.path.getsize(file), 90, "the cluster did not start")
        j, before = json.load(open(file)), getattr(s, "https", None)
        s.sqls, s.https = ([U.urlparse(u).port for u in j[k]] for k in ("sql", "http"))
        s.http = s.https[0]
        assert before in (None, s.https), "the cluster came back on other ports"

    def stop(s):
        s.up.terminate()
        s.up.wait(70)

    def crash(s):
        os.killpg(s.up.pid, signal.SIGKILL)
        s.up.wait()

    def pids(s):
        out = {}
        for p in filter(str.isdigit, os.listdir("/proc")):
            try:
                if int(open(f"/proc/{p}/stat").read().rsplit(")", 1)[1].split()[1]) == s.up.pid:
                    a = open(f"/proc/{p}/cmdline").read().split("\0")[:-1]
                    name = a[a.index("--name") + 1]
                    out[name] = int(p)
                    s.commands[name] = a
            except (OSError, ValueError):
                pass
        return {**out, **{n: p.pid for n, p in s.revived.items() if p.poll() is None}}

    def signal(s, name, number=signal.SIGKILL):
        os.kill(s.pids()[name], number)

    def revive(s, name, **env):
        """Starts a dead node again with its own command, in a cluster that has --no-restart."""
        s.revived[name] = spawn(name, [BIN, *s.commands[name][1:]], **env)

    def q(s, sql, gateway=0, timeout=60):
        p = Pg(s.sqls[gateway], timeout)
        try:
            return p.q(sql)
        finally:
            p.close()

    def ask(s, sql, gateway=0, timeout=10):
        """None if it fails."""
        try:
            return s.q(sql, gateway, timeout)
        except (OSError, PgError) as e:
            s.error = str(e)

    def tool(s, *args):
        r = subprocess.run([BIN, *args, "--cluster", s.dir + "/cluster.json"], capture_output=True, text=True, timeout=120)
        return r.returncode, r.stdout + r.stderr

    def apply(s, text):
        open(ROOT + "/views.sql", "w").write(text)
        return s.tool("apply", ROOT + "/views.sql")


class Program:
    def start(s):
        s.p = spawn(s.name, s.command)
        must(lambda: request(s.port, "GET", s.ready)[0] == s.ready_status, 60, f"{s.name} did not start")
        return s

    ready, ready_status = "/-/ready", 200

    def stop(s):
        s.p.terminate()
        s.p.wait(100)

    def kill(s):
        s.p.kill()
        s.p.wait()

    def get(s, path, **parameters):
        status, body = request(s.port, "GET", f"{path}?{U.urlencode(parameters)}", timeout=60)
        assert status == 200, body[:300]
        return json.loads(body)

    def log(s):
        return open(f"{ROOT}/{s.name}.log").read()


class Alertmanager(Program):
    """It pages a webhook for each alert by itself. `pages` has (time, status, labels) for each."""

    def __init__(s, name="alertmanager", quiet=False, **route):
        s.name, s.port, s.pages = name, free_port(), []
        s.url = f"http://127.0.0.1:{s.port}"

        def page(_, body):
            for it in json.loads(body)["alerts"]:
                s.pages.append((time.time(), it["status"], it["labels"]))
                if not quiet:
                    say("PAGE", it["status"], it["labels"], it["annotations"])

        route = {"receiver": "pager", "group_by": ["..."], "group_wait": "0s", "group_interval": "1s", **route}
        json.dump(
            {
                "route": route,
                "receivers": [
                    {"name": "pager", "webhook_configs": [{"url": f"http://127.0.0.1:{serve(page)}"}]},
                    {"name": "nobody"},
                ],
            },
            open(f"{ROOT}/{name}.yml", "w"),
        )
        s.command = [
            "prometheus-alertmanager",
            f"--config.file={name}.yml",
            f"--storage.path={name}",
            f"--web.listen-address=127.0.0.1:{s.port}",
            "--cluster.listen-address=",
        ]
        s.start()

    def of(s, **labels):
        return [status for _, status, own in list(s.pages) if labels.items() <= own.items()]

    def firing(s, **labels):
        return [it for it in s.get("/api/v2/alerts") if labels.items() <= it["labels"].items()]


class Prometheus(Program):
    def __init__(s, settings, name="prometheus", flags=(), rules=None):
        s.name, s.port = name, free_port()
        if rules:
            json.dump({"groups": [{"name": "all", "rules": rules}]}, open(f"{ROOT}/{name}-rules.yml", "w"))
            settings = {**settings, "rule_files": [f"{name}-rules.yml"]}
        json.dump(settings, open(f"{ROOT}/{name}.yml", "w"))
        s.command = [
            "prometheus",
            f"--config.file={name}.yml",
            f"--storage.tsdb.path={name}",
            f"--web.listen-address=127.0.0.1:{s.port}",
            *flags,
        ]
        s.start()

    def ask(s, query, **more):
        return s.get("/api/v1/query", query=query, **more)["data"]["result"]

    def counter(s, name):
        return sum(
            float(l.split()[-1]) for l in request(s.port, "GET", "/metrics")[1].decode().splitlines() if l.startswith(name + "{")
        )


def job(name, *ports, **more):
    return {"job_name": name, "static_configs": [{"targets": [f"127.0.0.1:{p}" for p in ports]}], **more}


def write_to(port, stream="samples", **more):
    return {"url": f"http://127.0.0.1:{port}/v1/streams/{stream}/api/v1/write", **more}


def varint(n):
    n &= 2**64 - 1
    out = b""
    while n > 127:
        out += bytes([n & 127 | 128])
        n >>= 7
    return out + bytes([n])


def field(number, data):
    data = data.encode() if isinstance(data, str) else data
    return varint(number << 3 | 2) + varint(len(data)) + data


def fixed(number, kind, value):
    return varint(number << 3 | 1) + struct.pack("<" + kind, value)


def remote_write(port, series, path="/v1/streams/samples/api/v1/write"):
    """series is a list of (name, labels, [(seconds, value)]). The body is one literal in Snappy's block format."""

    def one(name, labels, samples):
        pairs = b"".join(field(1, field(1, k) + field(2, v)) for k, v in sorted({"__name__": name, **labels}.items()))
        return field(1, pairs + b"".join(field(2, fixed(1, "d", v) + b"\x10" + varint(round(t * 1000))) for t, v in samples))

    raw = b"".join(one(*it) for it in series)
    body = varint(len(raw)) + b"\xfc" + struct.pack("<I", len(raw) - 1) + raw
    return request(
        port,
        "POST",
        path,
        body,
        {"Content-Type": "application/x-protobuf", "Content-Encoding": "snappy", "X-Prometheus-Remote-Write-Version": "0.1.0"},
    )
