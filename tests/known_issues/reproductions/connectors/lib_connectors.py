"""Brokers and Debezium, from the libraries of ../topics and ../edges, and a receiver of a sink's changes. Everything is on 127.0.0.1."""

import os, sys, lib

sys.path.append(os.path.dirname(lib.__file__) + "/edges")
from lib_debezium import *
from collections import Counter

os.environ["no_proxy"] = os.environ["NO_PROXY"] = "127.0.0.1"


def is_error(r):
    return isinstance(r, str)


def is_refusal(r):
    """Whether a statement failed by name, and not for a lost connection, a time limit, a syntax error or an unavailable cluster."""
    return is_error(r) and r.startswith("ERROR PgError ") and r.split()[2][:2] in ("0A", "22", "55")


def read_again(c, name, topic, seconds=40):
    """Waits until a table that has been altered has read its topic again, which it does before it takes the new row with the key 0."""
    c.k.flush()
    assert until(lambda: (r := c.q(f"SELECT 1 FROM {name} WHERE id = 0")) and (not is_error(r) or is_refusal(r)), seconds), (
        c.state(name)
    )
    time.sleep(2)


class Receiver:
    """Follows sinks.md: it keeps the last pair of time_ms and sequence, and ignores a change unless its pair is greater."""

    def __init__(s):
        s.last, s.changes, s.rows = {}, [], Counter()

    def take(s, sink_id, change):
        pair = change["time_ms"], change["sequence"]
        if pair > s.last.get(sink_id, (-1, -1)):
            s.last[sink_id] = pair
            s.changes.append(change)
            if "row" in change:
                s.rows[json.dumps(change["row"], sort_keys=True)] += change["diff"]

    def held(s):
        return [json.loads(row) for row, copies in s.rows.items() for _ in range(copies)]

    def gaps(s):
        return [it for it in s.changes if it.get("gap")]


class Webhook:
    """A Receiver for each path. `answer(path, body)` gives the status, and nothing is kept unless that is 200. Other answers have `headers`."""

    def __init__(s, answer=lambda path, body: 200, headers={}):
        s.answer, s.at, s.requests, s.lock = answer, {}, [], threading.Lock()

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def log_message(h, *a):
                pass

            def do_POST(h):
                try:
                    body = json.loads(h.rfile.read(int(h.headers["Content-Length"])))
                except ValueError:
                    h.close_connection = True
                    return
                status = s.answer(h.path[1:], body)
                with s.lock:
                    s.requests.append((time.time(), h.path[1:], status, body))
                    for it in body["changes"] if status == 200 else ():
                        s.of(h.path[1:]).take(body["id"], it)
                h.send_response(status)
                [h.send_header(*it) for it in headers.items() if status != 200]
                h.send_header("Content-Length", "0")
                h.end_headers()

        class Server(http.server.ThreadingHTTPServer):
            request_queue_size = 128

            def handle_error(*a):
                pass

        server = Server(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        s.url = f"http://127.0.0.1:{server.server_port}/"

    def of(s, path):
        return s.at.setdefault(path, Receiver())
