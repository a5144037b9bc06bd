"""Receivers for sinks, which check the order of what they get."""

import json
import threading
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from support.harness import Cluster, ndjson

ALERTS = """CREATE STREAM s (k INT, level INT);
    CREATE MATERIALIZED VIEW alerts AS SELECT k FROM s GROUP BY k HAVING sum(level) > 0"""
STATE = "SELECT state, backlog FROM skewproof.sinks"


class Received:
    """Changes in the order of their arrival, with repeats."""

    def __init__(self) -> None:
        self.arrivals: list[dict] = []

    def changes(self) -> list[dict]:
        """Checks that each first came in its turn, and that every repeat was the same."""
        firsts: list[dict] = []
        for change in list(self.arrivals):
            if change["sequence"] == len(firsts):
                firsts.append(change)
            assert firsts[change["sequence"]] == change
        versions = [it["version"] for it in firsts]
        assert versions == sorted(versions)
        return firsts

    def gaps(self) -> list[dict]:
        """Without those for late changes that were refused again."""
        return [it for it in self.changes() if "gap" in it and "late" not in it]

    def story(self) -> list[tuple]:
        return [(it["row"]["k"], it["diff"]) for it in self.changes() if "row" in it]

    def rows(self) -> list[tuple]:
        copies: Counter[tuple] = Counter()
        for change in self.changes():
            copies[tuple(change.get("row", {}).values())] += change["diff"]
        assert min(copies.values(), default=0) >= 0
        return sorted(copies.elements())


class Webhook(Received):
    """While its status is not 200, it keeps nothing."""

    def __init__(self) -> None:
        super().__init__()
        webhook, self.status = self, 200
        self.paths: set[str] = set()
        self.answer: Callable[[bytes], int] = lambda _: self.status
        self.answer_headers = {"Location": "/elsewhere"}
        self.hangs_up_over = 1 << 30
        self.last_headers: dict[str, str] = {}

        class Handler(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                if (length := int(self.headers["Content-Length"])) > webhook.hangs_up_over:
                    self.send_error(413)
                    return
                text = self.rfile.read(length)
                body, status = json.loads(text), webhook.answer(text)
                webhook.last_headers = {name.lower(): value for name, value in self.headers.items()}
                webhook.paths.add(self.path)
                if status == 200:
                    webhook.arrivals.extend({"id": body["id"], **it} for it in body["changes"])
                self.send_response(status)
                for header in webhook.answer_headers.items():
                    self.send_header(*header)
                self.end_headers()

            def log_message(self, *_: object) -> None:
                pass

        self.server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        self.base = f"http://127.0.0.1:{self.server.server_port}"
        self.options = f"WITH (webhook = '{self.base}/hooks/secret')"


@contextmanager
def serving() -> Iterator[Webhook]:
    running = Webhook()
    threading.Thread(target=running.server.serve_forever, daemon=True).start()
    with running.server:
        yield running
        running.server.shutdown()


@pytest.fixture
def webhook() -> Iterator[Webhook]:
    with serving() as running:
        yield running


def flash(cluster: Cluster, key: int, gateway: int = 0) -> list[tuple]:
    """Has an alert come and go."""
    for number, (level, rows) in enumerate([(1, [(key,)]), (-1, [])]):
        cluster.produce("s", f"p{key}", number, ndjson([{"k": key, "level": level}]), gateway=gateway)
        cluster.await_rows(f"SELECT k FROM alerts WHERE k = {key}", rows, gateway=gateway)
    return [(key, 1), (key, -1)]
