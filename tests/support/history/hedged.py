"""The Python client, which goes around a slow gateway by itself, and a scraper. They write events of the usual kinds."""

import re
import sys
import threading
from collections import Counter, defaultdict

import pyarrow as pa

from support.harness import ROOT

from . import model, web
from .producers import MOST_RECORDS, TICK, Producer
from .readers import Reader

# Scenarios run outside pytest, which would know this path.
sys.path.append(str(ROOT / "python"))
import skewproof  # noqa: E402


class ClientProducer(Producer):
    """Its retries are the client's, so only the outcome of each `send` is written down."""

    def run(self, stopping: threading.Event) -> None:
        poster, last = self.poster, self.poster.journal.now()
        producer = skewproof.Client(list(poster.weights)).producer(self.stream, self.name)
        while not stopping.wait(TICK):
            began, first = poster.journal.now(), self.next
            self.next += min(MOST_RECORDS, 1 + int(self.rate() * (began - last)))
            producer.send(pa.table(model.records(self.stream, self.name, first, self.next, self.shift)))
            request = {"stream": self.stream, "producer": self.name, "first": first, "end": self.next}
            poster.note(poster.choose(), began, request, 200, None, "", {"valid": True, "in_order": True, "due": last})
            last = began


def follow(reader: Reader, urls: list[str], question: str, shown: Counter[tuple]) -> None:
    """A way of reading. It is one subscription however often the client moves, so no version may fall.

    It keeps its rows in `shown`. The client tells only of versions that change them.
    """
    began, opening = reader.journal.now(), True
    for update in skewproof.Client(urls).subscribe(model.sql_of(question)):
        changes = Counter({row: -copies for row, copies in shown.items()} if update.is_snapshot else {})
        changes.update(tuple(row.values()) for row in update.added)
        changes.subtract(tuple(row.values()) for row in update.removed)
        shown += changes
        # A snapshot may repeat the last version, but must then change nothing.
        if update.version != reader.version or not update.is_snapshot or any(changes.values()):
            lines = [(update.version, diff, *row) for diff, rows in ((-1, -changes), (1, +changes)) for row in rows.elements()]
            facts = {"subscription": reader.name, "question": question, "began": began, "opening": opening}
            reader.journal.write("update", client=reader.name, version=update.version, changes=lines, **facts)
        reader.version, opening = update.version, False
        if reader.stopping.is_set():
            return


def scrape(reader: Reader) -> None:
    """A way of reading `by_task`, as Prometheus would."""
    while not reader.stopping.wait(1):
        began, gauges = reader.journal.now(), defaultdict[int, dict](dict)
        with web.request(reader.url, "GET", "/metrics/by_task", timeout=15) as answer:
            if answer.status != 200:
                raise ConnectionError(f"{answer.status}: {answer.read().decode()}")
            for column, task, value in re.findall(r'^by_task_(\w+){task="(\d+)"} (\S+)$', answer.read().decode(), re.MULTILINE):
                gauges[int(task)][column] = int(float(value))
        rows = [(task, it["matches"], it["units"], it["peak"]) for task, it in gauges.items()]
        facts = {"version": None, "version_time": None, "transaction": None, "began": began}
        reader.journal.write("read", client=reader.name, question="by_task", rows=rows, **facts)
