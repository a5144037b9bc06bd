"""Shared by the reproductions about clients and formats."""

from lib import *
import io

ARROW, PARQUET, NDJSON = "application/vnd.apache.arrow.stream", "application/vnd.apache.parquet", "application/x-ndjson"


def must(c, sql):
    rows = c.q(sql)
    assert isinstance(rows, list), (sql, rows)
    return rows


def send(c, name, body, kind, options="wait=visible"):
    h = http.client.HTTPConnection("127.0.0.1", c.http, timeout=70)
    h.request("POST", f"/v1/streams/{name}/records?{options}", body, {"Content-Type": kind})
    r = h.getresponse()
    said = r.read().decode()
    h.close()
    return r.status, said


def load(c, *args):
    r = subprocess.run([BIN, "load", "--cluster", c.dir + "/cluster.json", *args], capture_output=True, text=True, timeout=150)
    return r.returncode, (r.stdout + r.stderr).strip()


def as_stream(table):
    import pyarrow

    sink = io.BytesIO()
    with pyarrow.ipc.new_stream(sink, table.schema) as writer:
        writer.write_table(table)
    return sink.getvalue()


def python_client():
    sys.path.insert(0, "python")
    import skewproof

    return skewproof


def arguments(*cases):
    """The case that was asked for, or the first, and whether this is the control."""
    given = [it for it in sys.argv[2:] if it != "control"]
    assert not given or given[0] in cases, cases
    return (given or cases or [None])[0], sys.argv[-1] == "control"


def behind_relay(c, name):
    """Starts a node again, with a relay before the log. The relay holds its bytes while the returned event is clear. The cluster needs --no-restart."""
    node = next(it for it in json.load(open(c.dir + "/cluster.json"))["nodes"] if it["id"] == name)
    command = node["command"]
    at = command.index("--log") + 1
    log, relay, flowing = ("127.0.0.1", int(command[at].split(":")[1])), socket.create_server(("127.0.0.1", 0)), threading.Event()
    command[at] = "127.0.0.1:%d" % relay.getsockname()[1]
    flowing.set()

    def pump(a, b):
        try:
            while (data := a.recv(1 << 16)) and flowing.wait():
                b.sendall(data)
            b.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass

    def accept():
        while True:
            a = relay.accept()[0]
            b = socket.create_connection(log)
            for ends in (a, b), (b, a):
                ends[0].setsockopt(6, socket.TCP_NODELAY, 1)
                threading.Thread(target=pump, args=ends, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    os.kill(node["pid"], 9)
    time.sleep(1)
    c.kids.append(subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    return flowing
