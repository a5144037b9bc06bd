"""The checker itself: its reference agrees with DuckDB, and it objects to each kind of doctored history."""

import copy
import random
from collections import Counter

import duckdb
import pyarrow as pa
import pytest

from support.history import model, ranges, recent
from support.history.check import Check

SHIFT, BATCH, ROUNDS = 700, 2000, 5
PRODUCERS = [(stream, "p") for stream in model.STREAMS]


def answer(question, parts):
    """By DuckDB, from the view's own SQL, over these (stream, producer, first, end)."""
    database = duckdb.connect()
    for stream in model.STREAMS:
        tables = [pa.table(model.records(*part, SHIFT)) for part in parts if part[0] == stream]
        database.register(stream, pa.concat_tables(tables))
    for view, query in (model.VIEWS | model.PAIRS).items():
        database.execute(f"CREATE VIEW {view} AS {query}")
    return database.execute(model.sql_of(question)).fetchall()


def upto(version):
    return [(*producer, 0, version * BATCH) for producer in PRODUCERS]


@pytest.fixture(scope="module")
def faultless():
    """Version n holds n batches of each stream, and is read from second n. Nobody sees the prefix of version 3."""
    events, shown = [{"kind": "start", "shift": SHIFT, "ended": 0}], set()
    for n in range(1, ROUNDS + 1):
        for stream, producer in PRODUCERS:
            batch = {"stream": stream, "producer": producer, "first": (n - 1) * BATCH, "end": n * BATCH}
            outcome = {"status": 200, "retry_after": None, "valid": True, "in_order": True}
            events.append({"kind": "post", **batch, **outcome, "due": n - 0.2, "began": n - 0.2, "ended": n - 0.1})
        facts = {"version": n, "version_time": f"00:0{n}", "transaction": n, "began": n, "ended": n + 0.1}
        answers = {question: answer(question, upto(n)) for question in model.QUESTIONS}
        if n != 3:
            answers[model.PRODUCERS] = [[*producer, n * BATCH, ""] for producer in PRODUCERS]
        events += [{"kind": "read", "client": "r", "question": q, "rows": rows, **facts} for q, rows in answers.items()]
        plain = {"version": None, "version_time": None, "transaction": None, "began": n + 0.4, "ended": n + 0.5}
        events.append({"kind": "read", "client": "plain", "question": "by_task", "rows": answers["by_task"], **plain})
        rows = set(answers["by_machine"])
        changes = [[n, -1, *row] for row in shown - rows] + [[n, 1, *row] for row in rows - shown]
        facts = {"subscription": 99, "question": "by_machine", "opening": n == 1, "began": 0.5, "ended": n + 0.2}
        events.append({"kind": "update", "client": "s", "version": n, "changes": changes, **facts})
        shown = rows
    paged = [set(), *(set(answer("few_jobs", upto(n))) for n in range(1, ROUNDS + 1))]
    steps = [(n, diff, paged[n - (diff < 0)] - paged[n - (diff > 0)]) for n in range(1, ROUNDS + 1) for diff in (-1, 1)]
    changes = [[sequence, *it] for sequence, it in enumerate((n, diff, *row) for n, diff, rows in steps for row in rows)]
    events += [{"kind": "delivery", "changes": it, "ended": 6} for it in (changes, copy.deepcopy(changes[:2]))]
    for ticket, status in enumerate([200, None, 429], 1):
        write = {"ticket": ticket, "size": 2, "manner": "unnumbered", "visible": True, "status": status}
        events.append({"kind": "ticket", **write, "began": 1, "ended": 2})
        events.append({"kind": "count", "ticket": ticket, "rows": [[ticket, 2]] * (status != 429), "began": 2, "ended": 3})
    events.append({"kind": "count", "ticket": None, "rows": [[1, 2], [2, 2]], "began": 9, "ended": 10})
    tables = {"last_wins": [[1, 5], [2, 7]], "newest_wins": [[1, 5]], "both_rows": [[1, 10]]}
    events.append({"kind": "rows", "key": 1, "serial": 5, **tables, "began": 2, "ended": 3})
    events.append({"kind": "calm", "began": 3.5, "ended": ROUNDS})
    return [*events, {"kind": "settled", "version": ROUNDS, "clients": ["r", "s"], "ended": 9}]


def find(events, kind, **fields):
    return next(event for event in events if event["kind"] == kind and fields.items() <= event.items())


def read(events, version, question="by_job"):
    return find(events, "read", version=version, question=question)


def another(events, original, **fields):
    events.append({**copy.deepcopy(original), **fields})


def last_post(events):
    return find(events, "post", stream="jobs", end=ROUNDS * BATCH)


def claim(events, version, next_sequence, beyond=""):
    read(events, version, model.PRODUCERS)["rows"][0][2:] = [next_sequence, beyond]


def failure(sqlstate):
    return {"kind": "error", "client": "r", "sqlstate": sqlstate, "ended": 2}


def retract_another_row(events):
    row = ["other", "p", 0, "", "skewproof"]
    for version, changes in [(1, [[1, 1, *row, 0]]), (2, [[2, -1, *row, 7]])]:
        another(events, find(events, "update", version=version), subscription=98, question=model.PRODUCERS, changes=changes)


def merge_a_sinks_versions(events):
    for change in find(events, "delivery")["changes"]:
        change[1] += change[1] == 4


DOCTORED = {
    "a record counted twice": (
        "exact",
        lambda h: read(h, 2).update(rows=answer("by_job", [*upto(2), ("machines", "p", 5, 6)])),
    ),
    "a record left out": (
        "exact",
        lambda h: read(h, 2, "by_task").update(rows=answer("by_task", [*upto(2)[:3], ("samples", "p", 1, 2 * BATCH)])),
    ),
    "a deleted row that came back": ("latest row", lambda h: find(h, "rows").update(serial=None)),
    "a replaced row that stayed": ("once", lambda h: find(h, "rows")["last_wins"].insert(0, [1, 4])),
    "a view that kept a deleted row": ("exact", lambda h: find(h, "rows")["both_rows"].append([2, 14])),
    "a row left out": ("exact", lambda h: read(h, 4)["rows"].pop()),
    "a row repeated": ("exact", lambda h: read(h, 4)["rows"].append(read(h, 4)["rows"][0])),
    "a stale top five": ("exact", lambda h: read(h, 2, "highest_jobs").update(rows=read(h, 1, "highest_jobs")["rows"])),
    "a wrong answer at an unknown prefix": ("exact", lambda h: read(h, 3).update(rows=read(h, 5)["rows"])),
    "a change not sent": ("exact", lambda h: find(h, "update", version=4)["changes"].pop()),
    "an acknowledged record lost": ("saved", lambda h: another(h, last_post(h), end=ROUNDS * BATCH + 1)),
    "a refused record saved": ("nothing saved", lambda h: last_post(h).update(status=429, retry_after="1")),
    "a bad request saved": ("nothing saved", lambda h: last_post(h).update(status=400, valid=False)),
    "a version with two meanings": (
        "one prefix",
        lambda h: another(h, read(h, 1, model.PRODUCERS), version=2, version_time="00:02", transaction=None),
    ),
    "a prefix that shrinks": ("one prefix", lambda h: claim(h, 4, BATCH)),
    "a gap behind a waiting producer": ("in sequence", lambda h: claim(h, 4, 3 * BATCH, f"{4 * BATCH - 1}-{4 * BATCH}")),
    "a read that goes back": ("forward", lambda h: another(h, read(h, 1), transaction=None, began=2.5, ended=2.6)),
    "a plain read that goes back": (
        "forward",
        lambda h: find(h, "read", began=4.4).update(rows=read(h, 2, "by_task")["rows"]),
    ),
    "a subscription that starts behind": ("forward", lambda h: find(h, "update", version=1).update(began=2.5)),
    "a version sent twice": ("forward", lambda h: another(h, find(h, "update", version=ROUNDS), changes=[])),
    "a transaction that moves on": ("one version", lambda h: read(h, 2).update(transaction=1)),
    "a transaction that fails for no reason": ("one version", lambda h: h.append(failure("40001"))),
    "a view that is forgotten": ("errors", lambda h: h.append(failure("42P01"))),
    "a cut's time that falls": ("version times", lambda h: read(h, 4).update(version_time="00:01")),
    "a good request called bad": ("statuses", lambda h: another(h, last_post(h), status=404)),
    "a bad request called good": ("statuses", lambda h: another(h, last_post(h), valid=False)),
    "429 without Retry-After": ("statuses", lambda h: another(h, last_post(h), status=429)),
    "a subscriber that stalls": ("converges", lambda h: h.remove(find(h, "update", version=ROUNDS))),
    "no end": ("converges", lambda h: h.pop()),
    "refusals when healthy": ("fresh", lambda h: another(h, last_post(h), end=9 * BATCH, status=429, retry_after="1")),
    "a slow subscriber": ("fresh", lambda h: find(h, "update", version=ROUNDS).update(ended=ROUNDS + 2)),
    "a write unseen after its wait": ("visible", lambda h: find(h, "count", ticket=1).update(rows=[])),
    "a write without numbers lost": ("saved", lambda h: find(h, "count", ticket=None).update(rows=[[2, 2]])),
    "a write without numbers repeated": ("once", lambda h: find(h, "count", ticket=2).update(rows=[[2, 4]])),
    "an unanswered write seen and then gone": ("forward", lambda h: find(h, "count", ticket=None).update(rows=[[1, 2]])),
    "a refused write without numbers saved": ("nothing saved", lambda h: find(h, "count", ticket=3).update(rows=[[3, 2]])),
    "tickets never counted": ("converges", lambda h: h.remove(find(h, "count", ticket=None))),
    "a producer's row retracted with other duplicates": ("exact", retract_another_row),
    "a version that a sink skips": ("exact", merge_a_sinks_versions),
    "a sink that stops": ("exact", lambda h: find(h, "delivery")["changes"].pop()),
    "a change that a sink loses": ("in order", lambda h: find(h, "delivery")["changes"].pop(3)),
    "a repeat that differs": ("in order", lambda h: find(h, "delivery")["changes"][0].append(1)),
    "a gap without cause": ("every version", lambda h: (it := find(h, "delivery")["changes"]).append([len(it), ROUNDS, 0])),
}


def test_answers_from_duckdb_pass(faultless):
    check = Check(faultless)
    assert not check.violations
    assert check.figures["answers checked exactly"] == 4 * (len(model.QUESTIONS) + 2)


@pytest.mark.parametrize("name", DOCTORED)
def test_a_doctored_history_fails(faultless, name):
    promise, doctor = DOCTORED[name]
    events = copy.deepcopy(faultless)
    doctor(events)
    assert promise in {broken for broken, _ in Check(events).violations}


def test_a_recent_range_is_judged_at_its_versions_time():
    samples = pa.table(model.records("samples", "p", 0, BATCH, SHIFT))  # noqa: F841
    rows = duckdb.sql(f"SELECT task, count(*), sum(units), max(level) FROM samples WHERE level >= {30 * SHIFT} GROUP BY 1")
    rows = list(map(list, rows.fetchall()))

    def passes(rows, time):
        read = {"version": 1, "version_time": f"1970-01-01T00:{time}+00:00", "rows": rows, "ended": 1}
        prefixes = {1: {("samples", "p"): ((0, BATCH),)}}
        return not list(recent.violations([read], {"shift": SHIFT, "unix_time": 0}, prefixes, Counter()))

    assert passes(rows, "04:00") and passes(rows, "04:05.999")
    assert not any([passes(rows, "03:59.999"), passes(rows, "04:06"), passes(rows[1:], "04:00"), passes([], "04:00")])


def test_only_a_time_of_wrong_clocks_may_be_taken_back(faultless):
    def broken(time):
        events = [{**it, "version_time": time} if it.get("version") == 2 else it for it in faultless]
        return {promise for promise, _ in Check([*events, {"kind": "wrong_times", "after": "10:00"}]).violations}

    assert not broken("11:00") and broken("09:00") == {"version times"}


def test_ranges_behave_as_sets():
    draw = random.Random(1)

    def numbers(parts):
        return {number for part in parts for number in range(*part)}

    for _ in range(2000):
        a, b = ([sorted(draw.choices(range(30), k=2)) for _ in range(draw.randrange(5))] for _ in range(2))
        assert numbers(ranges.minus(ranges.union(a), ranges.union(b))) == numbers(a) - numbers(b)
        assert ranges.size(ranges.union(a)) == len(numbers(a))
