"""Shared by the scale models of a cluster at its limits: a rig that watches memory, a feed that retries, and a check by DuckDB."""

from lib import *
import collections, re
import duckdb, numpy as np, pyarrow as pa

CONTROL = sys.argv[-1] == "control"


def case(default):
    return ([a for a in sys.argv[2:] if a != "control"] + [default])[0]


def knob(name, default):
    return type(default)(os.environ.get(name, default))


def ceiling(limit, threads=1):
    """The resident memory, in MiB, that docs/operating/frozen-rows.md tells an operator to leave a worker process."""
    return int(threads * (limit * 1.05 + 320))


def free_port():
    with socket.socket() as free:
        free.bind(("127.0.0.1", 0))
        return free.getsockname()[1]


class Rig(Cluster):
    """With `oom`, a worker above the manual's ceiling is killed, as by the kernel. Any node above `guard` MiB always is."""

    def __init__(s, limit, *args, workers=4, threads=1, oom=False, guard=2500):
        s.limit, s.ceiling, s.oom, s.guard, s.extra, s.known, s.quiet = limit, ceiling(limit, threads), oom, guard, {}, {}, False
        super().__init__("--memory-limit-mib", str(limit), "--worker-threads", str(threads), *args, workers=workers)
        assert hasattr(s, "sql"), "the cluster did not start"

    def pids(s):
        try:
            nodes = {n["id"]: n["pid"] for n in json.load(open(s.dir + "/cluster.json"))["nodes"]}
        except Exception:
            nodes = {}

        def is_child(p):
            try:
                return int(open(f"/proc/{p}/stat").read().rsplit(")", 1)[1].split()[1]) == s.up.pid
            except Exception:
                return False

        return {n: p for n, p in nodes.items() if is_child(p)} | {n: p.pid for n, p in s.extra.items() if p.poll() is None}

    def watch(s):
        dead = set()
        while True:
            for n, p in s.pids().items():
                r = stat(p)[0]
                s.peak[n] = max(r, s.peak.get(n, 0))
                if r > (s.ceiling if s.oom and n.startswith("worker") else s.guard) and p not in dead:
                    dead.add(p)
                    os.kill(p, 9)
                    s.ooms.append(n)
                    say(f"OOM-killed {n} at {r} MiB")
            time.sleep(0.05)

    def ok(s, sql, timeout=90):
        r = s.q(sql, timeout)
        if isinstance(r, str):
            raise RuntimeError(f"{sql[:200]}: {r}")
        return r

    def rows(s, sql, timeout=5):
        r = s.q(sql, timeout)
        return [] if isinstance(r, str) else r

    def top(s, role="worker"):
        return max(v for n, v in s.peak.items() if n.startswith(role))

    def states(s):
        return {v: (state, why) for v, state, why in s.rows("SELECT view, state, reason FROM skewproof.views")}

    def unwell(s):
        states = s.states()
        return {v: it for v, it in states.items() if it[0] != "live"} if states else {"?": ("unknown", None)}

    def output(s, node="coordinator-0"):
        return [re.sub(r"\x1b\[[0-9;]*m", "", l.rstrip()) for l in open(f"{s.dir}/output/{node}.log", errors="replace")]

    def events(s, pattern, since=0):
        return [l for l in s.output()[since:] if re.search(pattern, l)]

    def add_worker(s, name):
        a = open(f"/proc/{s.pids()['worker-0']}/cmdline").read().split("\0")[:-1]

        def option(flag):
            return a[a.index(flag) + 1]

        port = free_port()
        kept = [
            x
            for flag in ("--coordinators", "--checkpoints", "--memory-limit-mib", "--frozen-limit-mib", "--worker-threads")
            if flag in a
            for x in (flag, option(flag))
        ]

        def keep():
            """It is started again when it ends, as by `up`."""
            for _ in range(100):
                if s.quiet:
                    return
                s.extra[name] = subprocess.Popen(
                    [
                        BIN,
                        "node",
                        "--role",
                        "worker",
                        "--name",
                        name,
                        "--listen",
                        f"127.0.0.1:{port}",
                        "--dir",
                        f"{s.root}/{name}",
                        *kept,
                    ],
                    stdout=open(f"{s.dir}/output/{name}.log", "a"),
                    stderr=subprocess.STDOUT,
                )
                s.kids.append(s.extra[name])
                s.extra[name].wait()
                time.sleep(0.3)

        threading.Thread(target=keep, daemon=True).start()

    def add_gateway(s, name, limit):
        """Starts a gateway with a memory limit of its own, and sends all further requests to it."""
        a = open(f"/proc/{s.pids()['gateway-0']}/cmdline").read().split("\0")
        own, sql, http = free_port(), free_port(), free_port()
        kept = [x for flag in ("--coordinators", "--log") for x in (flag, a[a.index(flag) + 1])]
        ports = [
            x
            for flag, port in (("--listen", own), ("--sql-listen", sql), ("--http-listen", http))
            for x in (flag, f"127.0.0.1:{port}")
        ]
        s.extra[name] = subprocess.Popen(
            [
                BIN,
                "node",
                "--role",
                "gateway",
                "--name",
                name,
                "--dir",
                f"{s.root}/{name}",
                "--memory-limit-mib",
                str(limit),
                *kept,
                *ports,
            ],
            stdout=open(f"{s.dir}/output/{name}.log", "a"),
            stderr=subprocess.STDOUT,
        )
        s.kids.append(s.extra[name])
        s.first, s.sql, s.http, end = (s.sql, s.http), sql, http, time.time() + 30
        while s.q("SELECT 1") != [["1"]]:
            time.sleep(0.2)
            assert time.time() < end, "the gateway did not start"

    def restart(s, node, patience=80):
        """As the runbook says: SIGTERM, and wait until the node is `up` again."""
        old, end = s.pids()[node], time.time() + patience
        say("SIGTERM to", node)
        os.kill(old, signal.SIGTERM)
        while time.time() < end:
            own = [state for n, state in s.rows("SELECT node, state FROM skewproof.nodes") if n.split("/")[0] == node]
            if s.pids().get(node, old) != old and own and set(own) <= {"up", "standby"}:
                return True
            time.sleep(0.2)

    def migrating(s):
        return s.rows("SELECT view, reason FROM skewproof.migrations WHERE finished_at IS NULL")

    def line(s, feed=None):
        states = collections.Counter(it[0] for it in s.states().values())
        rss = s.rss()
        sizes = s.rows("SELECT worker, sum(state_bytes), sum(frozen_bytes) FROM skewproof.workers GROUP BY 1 ORDER BY 1")
        say(
            dict(states),
            "state",
            [int(r[1]) >> 20 for r in sizes],
            "frozen",
            [int(r[2]) >> 20 for r in sizes],
            "rss",
            [v for n, v in rss.items() if n.startswith("worker")],
            {n[0] + n[-1]: v for n, v in rss.items() if n[0] in "rg"},
            "builds",
            len(s.migrating()),
            *(
                [f"sent {feed.records / 1e6:.1f} M, behind {feed.behind():.0f} s, refused {len(feed.refusals)}", feed.news()]
                if feed
                else []
            ),
            f"cpu {s.cpu():.0f}",
        )

    def narrate(s, feed=None, every=5):
        def run():
            while True:
                time.sleep(every)
                if not s.quiet:
                    try:
                        s.line(getattr(s, "fed", feed))
                    except Exception:
                        pass

        s.fed = feed
        threading.Thread(target=run, daemon=True).start()

    def settle(s, seconds, steady=3):
        """The views that are not live within this time, if any."""
        end, since = time.time() + seconds, None
        while True:
            bad = s.unwell()
            since = None if bad else since or time.time()
            if (since and time.time() > since + steady) or time.time() > end:
                return bad
            time.sleep(0.5)

    def end(s):
        s.quiet = True
        if os.environ.get("LOGS"):
            shutil.copytree(s.dir + "/output", os.environ["LOGS"], dirs_exist_ok=True)
        super().end()

    def verdict(s, figure):
        s.quiet = True
        time.sleep(0.3)
        s.quiet = True
        print(figure, flush=True)
        sys.stdout = open(os.devnull, "w")


def arrow(table):
    out = pa.BufferOutputStream()
    with pa.ipc.new_stream(out, table.schema) as w:
        w.write_table(table)
    return out.getvalue().to_pybytes()


class Feed:
    """Sends make(0), make(1), ... at `pace` batches a second. Each is a dict of tables. A request is sent again until it is acknowledged, as a producer must."""

    def __init__(s, c, make, pace, producers=4, name="p"):
        s.c, s.make, s.pace, s.name, s.lock, s.on = c, make, pace, name, threading.Lock(), True
        s.next, s.due, s.records, s.saved, s.refusals, s.told, s.open, s.limit, s.failed = (
            0,
            time.time(),
            0,
            collections.defaultdict(list),
            [],
            0,
            {},
            1 << 60,
            None,
        )
        s.threads = [threading.Thread(target=s.run, args=(n,), daemon=True) for n in range(producers)]
        for t in s.threads:
            t.start()

    def run(s, n):
        sequence = collections.Counter()
        while s.on:
            with s.lock:
                if s.next >= s.limit:
                    return
                i, due = s.next, max(s.due, time.time() - 2)
                s.next, s.due = i + 1, due + 1 / s.pace
            time.sleep(max(0, due - time.time()))
            s.open[n] = due
            for stream, table in s.make(i).items():
                body = arrow(table)
                while (
                    answer := s.c.post(stream, f"{s.name}{n}", sequence[stream], body, "application/vnd.apache.arrow.stream", 70)
                )[0] != 200:
                    if answer[0] in (400, 404, 413, 415):
                        s.failed = answer
                        s.on = False
                        return say("REJECTED", answer)
                    s.refusals.append((time.time(), stream, *answer))
                    time.sleep(0.3)
                with s.lock:
                    s.saved[stream].append(table)
                    s.records += len(table)
                sequence[stream] += len(table)
            s.open.pop(n)

    def behind(s):
        return time.time() - min([time.time(), *s.open.values()])

    def news(s):
        new, s.told = s.refusals[s.told :], len(s.refusals)
        return f"{new[-1][2]} {new[-1][3][:170]}" if new else ""

    def until(s, batches, patience):
        end = time.time() + patience
        while s.next < batches:
            assert time.time() < end and not s.failed, "the load is too slow"
            time.sleep(0.1)

    def stop(s, patience=30):
        """Whether every request that was begun has been acknowledged."""
        s.on, end = False, time.time() + patience
        for t in s.threads:
            t.join(max(0, end - time.time()))
        assert not s.failed
        return not any(t.is_alive() for t in s.threads)


def reference(*feeds, keys={}):
    """A DuckDB with all that was acknowledged. `keys` names the key of each table; the greatest `ts` wins."""
    db, saved = duckdb.connect(config={"threads": 2}), collections.defaultdict(list)
    for feed in feeds:
        for stream, tables in list(feed.saved.items()):
            saved[stream] += tables
    for stream, tables in saved.items():
        db.register("sent", pa.concat_tables(tables))
        db.execute(
            f"CREATE TABLE {stream} AS SELECT * FROM sent"
            + (f" QUALIFY row_number() OVER (PARTITION BY {keys[stream]} ORDER BY ts DESC) = 1" if stream in keys else "")
        )
    return db


def differences(c, db, views, digest="count(*), sum(n), sum(peak), sum((machine*31+job*17+peak) % 1009*n)", timeout=60):
    """How many of these views are wrong, and how many cannot be read."""
    wrong = unread = 0
    for name, sql in views.items():
        got = c.q(f"SELECT {digest} FROM {name}", timeout)
        want = [[None if x is None else str(x) for x in db.execute(f"SELECT {digest} FROM ({sql})").fetchone()]]
        if isinstance(got, str):
            unread += 1
            say(name, "cannot be read:", got)
        elif got != want:
            wrong += 1
            say("WRONG", name, got, "should be", want)
    say(f"{len(views)} views checked: {wrong} wrong, {unread} unreadable")
    return wrong, unread


class Fleet:
    """A small Corvane. Each batch starts `born` tasks, moves a few, and has `size` readings of the newest `alive`. A share of those is of one hot job."""

    KEYS = {"jobs": "job", "tasks": "job, task"}
    PEAKS = "SELECT t.machine, j.job, max(u.cpu) AS peak, count(*) AS n FROM tasks t JOIN jobs j ON j.job = t.job JOIN readings u ON u.job = t.job AND u.task = t.task GROUP BY t.machine, j.job"

    def __init__(s, size=2000, born=500, alive=20000, owners=100, hot=0.3, tables=True, shift=1 << 40):
        vars(s).update(locals())

    def schema(s):
        if not s.tables:
            return "CREATE STREAM jobs (ts BIGINT, job BIGINT, owner TEXT); CREATE STREAM tasks (ts BIGINT, job BIGINT, task INT, machine BIGINT); CREATE STREAM readings (job BIGINT, task INT, cpu INT)"
        return """CREATE TABLE jobs (ts BIGINT NOT NULL, job BIGINT PRIMARY KEY, owner TEXT) WITH (version_column = 'ts');
CREATE TABLE tasks (ts BIGINT NOT NULL, job BIGINT, task INT, machine BIGINT, PRIMARY KEY (job, task)) WITH (version_column = 'ts'); CREATE STREAM readings (job BIGINT, task INT, cpu INT)"""

    def keys(s):
        return s.KEYS if s.tables else {}

    def team(s, n):
        return s.PEAKS.replace("GROUP BY", f"WHERE j.owner = 'team{n}' GROUP BY")

    def __call__(s, i):
        r, last = np.random.default_rng(i), (i + 1) * s.born
        first = max(0, last - s.alive)
        hot = -1 - i // s.shift
        new = np.concatenate([np.arange(last - s.born, last), r.integers(first, last, s.born // 10 if s.tables else 0)])
        new = np.unique(new)
        jobs, job, task = np.arange((last - s.born) // 20, last // 20), new // 20, new % 20
        if i % s.shift == 0:
            jobs, job, task = np.append(jobs, hot), np.append(job, np.full(2000, hot)), np.append(task, np.arange(2000))
        of, is_hot = r.integers(first, last, s.size), r.random(s.size) < s.hot
        return {
            "jobs": pa.table({"ts": np.full(len(jobs), i), "job": jobs, "owner": [f"team{j % s.owners}" for j in jobs.tolist()]}),
            "tasks": pa.table(
                {"ts": np.full(len(job), i), "job": job, "task": task.astype("int32"), "machine": r.integers(0, 2000, len(job))}
            ),
            "readings": pa.table(
                {
                    "job": np.where(is_hot, hot, of // 20),
                    "task": np.where(is_hot, r.integers(0, 2000, s.size), of % 20).astype("int32"),
                    "cpu": r.integers(0, 1000, s.size, dtype="int32"),
                }
            ),
        }


def create(c, views, critical=()):
    for name, sql in views.items():
        c.ok(f"CREATE MATERIALIZED VIEW {name} " + "WITH (priority = 'critical') " * (name in critical) + f"AS {sql}")


def varint(n):
    out = bytearray()
    while n > 127:
        out.append(n & 127 | 128)
        n >>= 7
    return bytes(out) + bytes([n])


def field(number, body):
    return varint(number << 3 | 2) + varint(len(body)) + body


def series(labels, samples):
    """One series of a remote write. Each sample is a time in milliseconds, and a value."""
    return field(
        1,
        b"".join(field(1, field(1, k.encode()) + field(2, v.encode())) for k, v in sorted(labels.items()))
        + b"".join(field(2, b"\x09" + struct.pack("<d", v) + b"\x10" + varint(ms)) for ms, v in samples),
    )


def send(c, path, body, headers, timeout=60):
    try:
        h = http.client.HTTPConnection("127.0.0.1", c.http, timeout=timeout)
        h.request("POST", path, body, headers)
        r = h.getresponse()
        answer = r.status, r.read().decode(errors="replace")[:300]
        h.close()
        return answer
    except Exception as e:
        return 0, type(e).__name__


def snappy(body):
    return pa.compress(body, "snappy", asbytes=True)


def remote_write(c, body):
    return send(
        c, "/v1/streams/samples/api/v1/write", body, {"Content-Type": "application/x-protobuf", "Content-Encoding": "snappy"}
    )


def otlp(c, body):
    return send(c, "/v1/streams/samples/v1/metrics", body, {"Content-Type": "application/x-protobuf"})


def cpu_of(pid):
    try:
        return time.clock_gettime((~pid << 3) | 2)
    except OSError:
        return 0


def workers_cpu(c, seconds):
    """The cores that the median worker uses in the next seconds."""
    pids = [p for n, p in c.pids().items() if n.startswith("worker")]
    before = [cpu_of(p) for p in pids]
    time.sleep(seconds)
    return sorted((cpu_of(p) - b) / seconds for p, b in zip(pids, before))[len(pids) // 2]


def ration(c, cores):
    """Gives every worker process the same quota of CPU time, as a container's limit does. A result then depends little on the host. Returns what ends that."""
    is_over = mp.Value("b", 0)

    def run():
        credit, pids, last, looked, end = {}, [], time.time(), 0, time.time() + 300
        while not is_over.value and time.time() < end:
            if time.time() > looked + 0.2:
                pids, looked = [p for n, p in c.pids().items() if n.startswith("worker")], time.time()
            time.sleep(0.005)
            passed, last = time.time() - last, time.time()
            for p in pids:
                left, used, was_stopped = credit.get(p, (0, cpu_of(p), False))
                now = cpu_of(p)
                left = max(-0.04 * cores, min(0.3 * cores, left + passed * cores - (now - used)))
                try:
                    (left < 0) != was_stopped and os.kill(p, signal.SIGSTOP if left < 0 else signal.SIGCONT)
                except OSError:
                    pass
                credit[p] = left, now, left < 0
        for n, p in c.pids().items():
            os.kill(p, signal.SIGCONT)

    process = c.spawn(run)
    say(f"each worker may use {cores:.2f} cores")

    def lift():
        is_over.value = 1
        process.join(5)

    atexit.register(lift)
    return lift
