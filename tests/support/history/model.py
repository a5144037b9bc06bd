"""The checked workload: its schema, its records, and the right answers.

A record is a function of its stream, producer and number, so a history names records by ranges.
The keys are few enough for the reference to be dense arrays, and cheap enough to run at every
version. Every aggregate only grows, and a lost or repeated record changes a count.
"""

import zlib
from collections import Counter
from typing import Callable, NamedTuple

import numpy as np

MACHINES, JOBS, TASKS = 16, 256, 128
# A task runs on two machines, this far apart.
PLACES, STRIDE = 2, 5

STREAMS = {
    "machines": "machine INT NOT NULL",
    "jobs": "job INT NOT NULL",
    "tasks": "job INT NOT NULL, task INT NOT NULL, machine INT NOT NULL",
    "samples": "job INT NOT NULL, task INT NOT NULL, machine INT NOT NULL, units INT NOT NULL, level BIGINT NOT NULL",
}
_AGGREGATES = "COUNT(*) AS matches, SUM(s.units) AS units, MAX(s.level) AS peak"
_JOIN = (
    "machines m JOIN tasks t ON t.machine = m.machine JOIN jobs j ON j.job = t.job"
    " JOIN samples s ON s.job = t.job AND s.task = t.task"
)
VIEWS = {
    "by_job": f"SELECT j.job, {_AGGREGATES} FROM {_JOIN} GROUP BY j.job",
    "by_machine": f"SELECT m.machine, {_AGGREGATES} FROM {_JOIN} AND s.machine = t.machine GROUP BY m.machine",
    "by_task": f"SELECT s.task, {_AGGREGATES} FROM samples s GROUP BY s.task",
}

# It has thousands of groups, with counts on both sides. Only some histories have it.
PAIRS = {"by_pair": f"SELECT j.job * {MACHINES} + m.machine AS pair, {_AGGREGATES} FROM {_JOIN} GROUP BY m.machine, j.job"}


def schema(stream_options=""):
    streams = [f"CREATE STREAM IF NOT EXISTS {name} ({columns}) {stream_options}" for name, columns in STREAMS.items()]
    return streams + [f"CREATE MATERIALIZED VIEW IF NOT EXISTS {name} AS {query}" for name, query in VIEWS.items()]


class Question(NamedTuple):
    view: str
    clauses: str = ""
    # Picks the answer from the view's rows, which are in order of key.
    pick: Callable = list
    # If set, the view's rows are first added up by the remainder of their key, divided by this.
    classes: int = 0

    @property
    def sql(self):
        key = (VIEWS | PAIRS)[self.view].split(",")[0].rpartition(".")[2]
        totals = "SUM(matches) AS matches, SUM(units) AS units, MAX(peak) AS peak"
        grouped = f"(SELECT {key} % {self.classes} AS class, {totals} FROM {self.view} GROUP BY 1) classes"
        return f"SELECT * FROM {grouped if self.classes else self.view} {self.clauses}".strip()

    def grouped(self, rows):
        """The rows that `pick` chooses from, given the view's."""
        if not self.classes:
            return rows
        groups = {}
        for key, matches, units, peak in rows:
            before = groups.get(key % self.classes, (0, 0, 0))
            groups[key % self.classes] = before[0] + matches, before[1] + units, max(before[2], peak)
        return [(key, *totals) for key, totals in sorted(groups.items())]


def _top(column, count):
    return lambda rows: sorted(rows, key=lambda row: (-row[column], row[0]))[:count]


QUESTIONS = {
    **{view: Question(view) for view in VIEWS},
    "few_jobs": Question("by_job", "WHERE job < 4", lambda rows: [row for row in rows if row[0] < 4]),
    "one_task": Question("by_task", "WHERE task = 7", lambda rows: [row for row in rows if row[0] == 7]),
    "highest_jobs": Question("by_job", "ORDER BY peak DESC, job LIMIT 5", _top(3, 5)),
    "busiest_machines": Question("by_machine", "ORDER BY matches DESC, machine LIMIT 3", _top(1, 3)),
}
# What `Reader.poll` and the subscribers choose from. Dashboards also ask for aggregates.
SELECTIONS = list(QUESTIONS)
QUESTIONS |= {
    "job_classes": Question("by_job", classes=4),
    "busiest_task_classes": Question("by_task", "ORDER BY matches DESC, class LIMIT 3", _top(1, 3), classes=8),
}
DASHBOARDS = list(QUESTIONS)
QUESTIONS |= {
    "busiest_pairs": Question("by_pair", "ORDER BY matches DESC, pair LIMIT 20", _top(1, 20)),
    "highest_pairs": Question("by_pair", "ORDER BY peak DESC, pair LIMIT 5", _top(3, 5)),
}
PRODUCERS = "producers"


def sql_of(question):
    return "SELECT * FROM skewproof.producers" if question == PRODUCERS else QUESTIONS[question].sql


def checked_columns(question, row):
    """Of a producer, only its stream, name and numbers. `duplicates` need not belong to the version."""
    return row[:4] if question == PRODUCERS else row


def _scramble(numbers, salt):
    bits = (numbers.astype(np.uint64) + np.uint64(salt << 32)) * np.uint64(0x9E3779B97F4A7C15)
    bits = (bits ^ (bits >> np.uint64(31))) * np.uint64(0xBF58476D1CE4E5B9)
    return ((bits ^ (bits >> np.uint64(29))) >> np.uint64(1)).astype(np.int64)


def records(stream, producer, first, end, shift):
    """Columns of these records. Half the samples are hot: every `shift`, on another job, task or machine."""
    numbers = np.arange(first, end, dtype=np.int64)
    bits = _scramble(numbers, zlib.crc32(f"{stream}/{producer}".encode()))
    if stream == "machines":
        return {"machine": bits % MACHINES}
    if stream == "jobs":
        return {"job": bits % JOBS}
    job, task, place = bits % JOBS, (bits >> 8) % TASKS, (bits >> 16) % PLACES
    measures = {}
    if stream == "samples":
        period = numbers // shift
        hot, kind = (bits >> 17) % 2 == 0, period % 3
        job = np.where(hot & (kind == 0), period * 37 % JOBS, job)
        task = np.where(hot & (kind == 1), period * 11 % TASKS, task)
        task = np.where(hot & (kind == 2), task - task % MACHINES + (period - STRIDE * place) % MACHINES, task)
        measures = {"units": 1 + (bits >> 20) % 15, "level": numbers + (bits >> 24) % 50_000}
    return {"job": job, "task": task, "machine": (task + STRIDE * place) % MACHINES, **measures}


class Reference:
    """The views over all the records added so far."""

    def __init__(self, shift):
        self.shift = shift
        self.machines, self.jobs = np.zeros(MACHINES, np.int64), np.zeros(JOBS, np.int64)
        self.tasks, self.samples, self.units, self.peak = np.zeros((4, PLACES, JOBS, TASKS), np.int64)

    def add(self, stream, producer, first, end):
        columns = records(stream, producer, first, end, self.shift)
        if stream in ("machines", "jobs"):
            np.add.at(getattr(self, stream), *columns.values(), 1)
            return
        place = columns["machine"] != columns["task"] % MACHINES
        at = (place * JOBS + columns["job"]) * TASKS + columns["task"]
        np.add.at(getattr(self, stream).reshape(-1), at, 1)
        if stream == "samples":
            np.add.at(self.units.reshape(-1), at, columns["units"])
            np.maximum.at(self.peak.reshape(-1), at, columns["level"])

    def view(self, name):
        """Rows of (key, matches, units, peak), in order of key."""
        if name == "by_task":
            columns = self.samples.sum((0, 1)), self.units.sum((0, 1)), self.peak.max((0, 1))
        else:
            machine = (np.arange(TASKS) + STRIDE * np.arange(PLACES)[:, None, None]) % MACHINES
            copies = self.tasks * self.machines[machine] * self.jobs[:, None]
            if name == "by_job":
                copies = copies.sum(0)
            counts, units, peaks = self.samples, self.units, self.peak
            if name == "by_pair":
                counts, units, peaks = counts.sum(0), units.sum(0), peaks.max(0)
            counts, units, peaks = counts * copies, units * copies, peaks * (copies > 0)
            if name == "by_job":
                columns = counts.sum((0, 2)), units.sum((0, 2)), peaks.max((0, 2))
            elif name == "by_pair":
                columns = map(_by_pair, (np.add, np.add, np.maximum), (counts, units, peaks))
            else:
                columns = np.zeros((3, MACHINES), np.int64)
                for column, fold, values in zip(columns, (np.add, np.add, np.maximum), (counts, units, peaks)):
                    fold.at(column, machine.ravel(), fold.reduce(values, 1).ravel())
        return [(key, *row) for key, row in enumerate(zip(*(column.tolist() for column in columns))) if row[0]]


def _by_pair(fold, values):
    first, second = fold.reduce(values.reshape(PLACES, JOBS, -1, MACHINES), 2)
    return fold(first, np.roll(second, STRIDE, 1)).ravel()


def answer(question, view_rows):
    return QUESTIONS[question].pick(QUESTIONS[question].grouped(view_rows))


def is_answer(question, rows, view_rows):
    return Counter(rows) == Counter(answer(question, view_rows))


def lies_between(question, rows, earlier, later):
    """Whether `rows` could be the answer at some point between two states of the view."""
    pick = QUESTIONS[question].pick
    earlier, later = map(QUESTIONS[question].grouped, (earlier, later))
    low, high = ({row[0]: row for row in state} for state in (earlier, later))
    return (
        len(pick(earlier)) <= len(rows) == len({row[0] for row in rows}) <= len(pick(later))
        and all(row[0] in high for row in rows)
        and all(a <= b <= c for row in rows for a, b, c in zip(low.get(row[0], (0,) * 4), row, high[row[0]]))
    )
