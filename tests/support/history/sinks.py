"""A sink on a view of a view. What it delivers is judged at every version whose records anybody has seen.

Routers list a version's records even while no worker can answer for it. So those include versions that no reader had.
"""

import json
import threading
from collections import Counter
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from . import model
from .journal import Journal

QUESTION = "few_jobs"


def as_list(change: dict) -> list:
    return [change["sequence"], change["version"], change["diff"], *change.get("row", {}).values()]


class Receiver:
    """A web server at this address of the clients' machine. While it `is_down`, it takes nothing."""

    def __init__(self, journal: Journal, address: str, sink: str = "sink") -> None:
        receiver, self.is_down = self, False
        self.rows: Counter[tuple] = Counter()
        # In the order of their coming. Only the first is judged: a restored cluster starts anew under another.
        self.ids: dict[str, None] = {}
        taken: set[int] = set()
        lock = threading.Lock()

        class Handler(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
                receiver.ids[body["id"]] = None
                changes = body["changes"] if body["id"] == list(receiver.ids)[0] else []
                changes = list(map(as_list, changes))
                if not (is_down := receiver.is_down):
                    with lock:
                        journal.write("delivery", sink=sink, changes=changes)
                        for sequence, _, diff, *row in changes:
                            receiver.rows[tuple(row)] += diff * (sequence not in taken)
                            taken.add(sequence)
                        receiver.rows = +receiver.rows
                self.send_response(503 if is_down else 200)
                self.end_headers()

            def log_message(self, *_: object) -> None:
                pass

        server = ThreadingHTTPServer((address, 0), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.url = f"http://{address}:{server.server_port}/"
        self.schema = [
            f"CREATE MATERIALIZED VIEW IF NOT EXISTS paged AS {model.sql_of(QUESTION)}",
            f"CREATE SINK IF NOT EXISTS pager FROM paged WITH (webhook = '{self.url}')",
        ]


def in_order(deliveries: list[dict]) -> tuple[list[list], list[tuple[str, str]]]:
    """The changes without their repeats, and the violations as (promise, what happened)."""
    firsts: list[list] = []
    violations = []
    for change in (change for delivery in deliveries for change in delivery["changes"]):
        sequence, version, diff, *_ = change
        if sequence == len(firsts) and version >= (firsts[-1][1] if firsts else 0):
            firsts.append(change)
            violations += [("every version", f"the sink has a gap at {version}")] * (diff == 0)
        elif firsts[sequence : sequence + 1] != [change]:
            violations.append(("in order", f"the sink sent {change} after {len(firsts)} changes"))
    return firsts, violations


def rows_at(changes: list[list], versions: list[int]) -> Iterator[tuple[int, list[tuple]]]:
    """What the changes add up to at each of these versions, from that of the first on. No row may be owed."""
    rows: Counter[tuple] = Counter()
    taken = 0
    for version in (it for it in versions if changes and it >= changes[0][1]):
        while taken < len(changes) and changes[taken][1] <= version:
            _, _, diff, *row = changes[taken]
            rows[tuple(row)] += diff
            taken += 1
        rows = Counter({row: copies for row, copies in rows.items() if copies})
        yield version, [*rows.elements(), *(-rows).elements()]
