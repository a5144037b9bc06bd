"""Views that reach the model's answers by a detour through some other mechanism of the engine.

Each query must give the answer to one of the model's questions, so the same reference judges them all.
"""

import random
from typing import NamedTuple

import psycopg

from . import model, recent
from .readers import VERSION, Reader, connect

_OF_SAMPLES = "COUNT(*) AS matches, SUM(s.units) AS units, MAX(s.level) AS peak"
_TOTALS = "SELECT task, SUM(matches), SUM(units), MAX(peak) FROM {} GROUP BY task"
_TASKS = ", ".join(f"({task}, 0)" for task in range(model.TASKS))
# Each has one row for each task, so a join with it changes no count.
LISTS = [
    "CREATE STREAM task_list (task INT NOT NULL, turn INT) {}",
    f"INSERT INTO task_list VALUES {_TASKS}",
    "CREATE TABLE task_rows (task INT PRIMARY KEY, turn INT)",
    f"INSERT INTO task_rows VALUES {_TASKS}",
]


class Detour(NamedTuple):
    # Each view's name, and the rest of its definition.
    views: dict[str, str]
    query: str
    question: str


def _added_up(views: dict[str, str], question: str = "by_task") -> Detour:
    union = " UNION ALL ".join(f"SELECT task, matches, units, peak FROM {name}" for name in views)
    return Detour(views, _TOTALS.format(f"({union}) parts" if len(views) > 1 else next(iter(views))), question)


def detours(shift: int, unix_time: float) -> dict[str, Detour]:
    some = f"AS SELECT s.task, {_OF_SAMPLES} FROM samples s WHERE {{}} GROUP BY s.task"
    # Levels rise, so bands soon go quiet. Slow producers still reach old ones, so only some samples have a band.
    band = "CASE WHEN s.units = 1 THEN s.level / 512 END"
    banded = f"AS SELECT s.task, {band} AS band, t.turn, {_OF_SAMPLES} FROM samples s JOIN {{}} GROUP BY 1, 2, 3"
    jobs = {f"jobs_{n}": f"AS SELECT * FROM by_job WHERE job >= {n} AND job < {n + 64}" for n in range(0, model.JOBS, 64)}
    running = """AS SELECT task, SUM(matches) OVER w AS so_far, units - lag(units, 1, 0) OVER w AS step, peak
        FROM by_task WINDOW w AS (ORDER BY task)"""
    undone = "SELECT task, so_far - lag(so_far, 1, 0) OVER w, SUM(step) OVER w, peak FROM running WINDOW w AS (ORDER BY task)"
    highest = {"highest": f"AS {model.sql_of('highest_jobs')}"}
    in_range = f"task_rows t ON t.task = s.task WHERE {recent.condition(shift, unix_time)}"
    return {
        "shared": _added_up({f"units_{n}": some.format(f"s.units = {n}") for n in range(1, 16)}),
        "sifted": _added_up({f"rack_{n}": some.format(f"s.machine BETWEEN {n} AND {n + 3}") for n in range(0, 16, 4)}),
        "surveyed": Detour(jobs, " UNION ALL ".join(f"SELECT * FROM {name}" for name in jobs), "by_job"),
        "ordered": Detour({"running": running}, undone, "by_task"),
        "ranked": Detour(highest, "SELECT * FROM highest", "highest_jobs"),
        "frozen": _added_up({"banded": banded.format("task_list t ON t.task = s.task")}),
        "recent": _added_up({"recent": banded.format(in_range)}, recent.QUESTION),
    }


def follow(reader: Reader, detour: Detour) -> None:
    """A way of reading. A view may be suspended for a while, but it has to reach the last version by itself."""
    sql = f"SELECT {VERSION}, * FROM ({detour.query}) answer (a, b, c, d)"
    with connect(reader.url) as connection:
        while not reader.stopping.wait(random.uniform(1, 8)):
            began = reader.journal.now()
            try:
                rows = connection.execute(sql).fetchall() or _in_transaction(connection, sql)
            except psycopg.errors.ObjectNotInPrerequisiteState as error:
                if "is suspended" not in str(error):
                    raise
                reader.journal.write("suspended", client=reader.name, message=str(error))
                continue
            reader.version, cut_at = rows[0][0], rows[0][1].isoformat(timespec="microseconds")
            facts = {"version": reader.version, "version_time": cut_at, "transaction": None, "began": began}
            facts["rows"] = [list(map(int, row[2:])) for row in rows if row[2:]]
            kind = "recent" if detour.question == recent.QUESTION else "read"
            reader.journal.write(kind, client=reader.name, question=detour.question, **facts)


def _in_transaction(connection: psycopg.Connection, sql: str) -> list[tuple]:
    """The rows, or else the version alone, so that an empty answer is judged too."""
    connection.execute("BEGIN READ ONLY")
    try:
        return connection.execute(sql).fetchall() or connection.execute(f"SELECT {VERSION}").fetchall()
    finally:
        connection.rollback()
