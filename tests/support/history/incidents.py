"""Rows that page through a real Alertmanager. Each stays until it has paged, and is then deleted."""

import json
import threading
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from pathlib import Path

from support.on_call import Alertmanager, Quiet, listening

from .journal import Journal

# This one stays from the beginning to the end.
LASTING = 0


def keep_paging(journal: Journal, sql: Callable, home: Path, address: str, stopping: threading.Event, patience: int) -> None:
    """Gateways must be able to reach this machine at `address`."""
    told: dict[tuple[int, str], threading.Event] = defaultdict(threading.Event)

    class Pager(Quiet):
        def do_POST(self) -> None:
            for alert in json.loads(self.body())["alerts"]:
                incident = int(alert["labels"].get("id", -1))
                journal.write("page", incident=incident, status=alert["status"])
                told[incident, alert["status"]].set()
            self.answer(200)

    def change(incident: int, statement: str, status: str) -> None:
        began, event = journal.now(), told[incident, status]
        sql(statement)
        journal.write("incident", incident=incident, status=status, began=began, was_told=event.wait(patience))

    with listening(Pager) as pager:
        manager = Alertmanager(home, pager)
        manager.url = manager.url.replace("127.0.0.1", address)
        manager.command = [word.replace("127.0.0.1", address) for word in manager.command]
        with manager:
            sql("CREATE TABLE IF NOT EXISTS incidents (id INT PRIMARY KEY)")
            sql("CREATE MATERIALIZED VIEW IF NOT EXISTS open_incidents AS SELECT id FROM incidents WHERE id >= 0")
            sql(f"CREATE SINK IF NOT EXISTS incident FROM open_incidents WITH (alertmanager = '{manager.url}', labels = 'id')")
            change(incident := LASTING, f"INSERT INTO incidents VALUES ({LASTING})", "firing")
            while not stopping.is_set():
                incident += 1
                change(incident, f"INSERT INTO incidents VALUES ({incident})", "firing")
                stopping.wait(1)
                change(incident, f"DELETE FROM incidents WHERE id = {incident}", "resolved")


def violations(changes: list[dict], pages: list[dict], figures: Counter) -> Iterator[tuple[str, str]]:
    """Yields (promise, what happened). The cluster's own alert, which has no incident, may come at any time."""
    causes = {(change["incident"], change["status"]): change for change in changes}
    seen: Counter[tuple[int, str]] = Counter()
    for page in pages:
        figures["pages" if page["incident"] >= 0 else "pages about the sink itself"] += 1
        seen[key := (page["incident"], page["status"])] += 1
        if page["incident"] >= 0 and (seen[key] > 1 or key not in causes or page["ended"] < causes[key]["began"]):
            yield "pages once", f"nothing called for {page}"
    for key in causes.keys() - seen.keys():
        yield "pages once", f"nobody was told of {causes[key]}"
