"""Shared by the scripts of this folder. It needs lib.py on PYTHONPATH."""

from lib import *
import email.utils, http.server, re

CONTROL = sys.argv[-1] == "control"
CASE = next((a for a in sys.argv[2:] if a != "control"), "")


def must(c, sql, timeout=60):
    """The rows of a statement of the set-up, which must work."""
    rows = c.q(sql, timeout)
    assert isinstance(rows, list), f"{sql[:100]}: {rows}"
    return rows


def until(test, seconds, what):
    end = time.time() + seconds
    while not (found := test()):
        assert time.time() < end, f"the set-up failed: {what}"
        time.sleep(0.2)
    return found


def log_of(c, node):
    return open(f"{c.dir}/output/{node}.log", errors="replace").read()


class Bucket:
    """A mock of S3 on loopback, with dummy keys. It loses nothing. A GET of part of an object waits for `delay` seconds."""

    def __init__(b):
        b.objects, b.delay = {}, 0

        class Handler(http.server.BaseHTTPRequestHandler):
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
                if s.command == "GET" and "Range" in s.headers:
                    time.sleep(b.delay)
                if "list-type" in query:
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

        class Server(http.server.ThreadingHTTPServer):
            request_queue_size = 1024

            def handle_error(s, *a):
                pass

        server = Server(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        for name in [n for n in os.environ if n.startswith("AWS_") or n.lower().endswith("_proxy")]:
            del os.environ[name]
        b.settings = tempfile.NamedTemporaryFile("w", dir=os.environ.get("RUNS"))
        b.settings.write(
            f"endpoint = http://127.0.0.1:{server.server_port}\nallow_http = true\nregion = us-east-1\naccess_key_id = dummy\nsecret_access_key = dummy\n"
        )
        b.settings.flush()
        atexit.register(b.settings.close)
        b.flags = ["--checkpoints", "s3://bucket/p", "--checkpoints-settings", b.settings.name]
