"""A proxy in front of the tests' S3 server, which counts requests and can refuse some."""

import contextlib
import http.client
import http.server
import threading
from collections.abc import Callable, Iterator

from support.harness import PATIENCE


@contextlib.contextmanager
def s3_proxy(port: int, refusal: Callable[[str, str], int | None]) -> Iterator[int]:
    """The port of a proxy for the server at `port`. `refusal` sees each method and path, and may give an error's status."""

    class Proxy(http.server.BaseHTTPRequestHandler):
        def forward(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if status := refusal(self.command, self.path):
                self.send_error(status)
                return
            with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, timeout=PATIENCE)) as server:
                server.request(self.command, self.path, body, dict(self.headers))
                answer = server.getresponse()
                self.send_response_only(answer.status)
                for name, value in answer.getheaders():
                    if name.lower() != "transfer-encoding":
                        self.send_header(name, value)
                self.end_headers()
                self.wfile.write(answer.read())

        def log_message(self, format: str, *arguments: object) -> None:
            pass

    for method in ("GET", "HEAD", "PUT", "POST", "DELETE"):
        setattr(Proxy, f"do_{method}", Proxy.forward)

    class Server(http.server.ThreadingHTTPServer):
        request_queue_size = 256

    with Server(("127.0.0.1", 0), Proxy) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        try:
            yield proxy.server_port
        finally:
            proxy.shutdown()
