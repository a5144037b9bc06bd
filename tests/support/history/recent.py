"""A recent range over the samples. A sample's time follows from its level, which rises at about the pace of the clock."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from datetime import datetime

import numpy as np

from . import model, ranges

QUESTION = "recent"
# In seconds. Levels rise by about `shift` in each step.
STEP, LENGTH = 6, 60


def condition(shift: int, unix_time: float) -> str:
    taken_at = f"to_timestamp({int(unix_time)} + s.level / {shift} * {STEP})"
    return f"{taken_at} >= date_bin('{STEP} s', now(), TIMESTAMP '1970-01-01') - INTERVAL '{LENGTH} s'"


def violations(reads: list[dict], start: dict, prefixes: dict[int, dict], figures: Counter) -> Iterator[tuple[str, str]]:
    """Yields (promise, what happened). Each answer must be `by_task` of the samples in range at its version's time."""
    steps: dict[int, np.ndarray] = defaultdict(lambda: np.zeros((3, model.TASKS), np.int64))
    added: dict[str, tuple] = {}
    for read in sorted((it for it in reads if it["version"] in prefixes), key=lambda it: it["version"]):
        for (stream, producer), held in prefixes[read["version"]].items():
            for first, end in ranges.minus(held, added.get(producer, ())) if stream == "samples" else ():
                _add(steps, model.records(stream, producer, first, end, start["shift"]), start["shift"])
                added[producer] = held
        oldest = datetime.fromisoformat(read["version_time"]).timestamp() // STEP * STEP - LENGTH
        kept = [totals for step, totals in steps.items() if int(start["unix_time"]) + step * STEP >= oldest]
        stacked = np.stack([np.zeros((3, model.TASKS), np.int64), *kept])
        columns = stacked[:, 0].sum(0), stacked[:, 1].sum(0), stacked[:, 2].max(0)
        right = [[task, *row] for task, row in enumerate(np.stack(columns, 1).tolist()) if row[0]]
        figures["reads of a range"] += 1
        if (rows := sorted(read["rows"])) != right:
            wrong, missing = [it for it in rows if it not in right], [it for it in right if it not in rows]
            yield "exact", f"the range at {read['version']}, {read['ended']:.1f} s: got {wrong[:3]} for {missing[:3]}"


def _add(steps: dict[int, np.ndarray], samples: dict[str, np.ndarray], shift: int) -> None:
    step_of = samples["level"] // shift
    for step in np.unique(step_of).tolist():
        task, units, level = (samples[column][step_of == step] for column in ("task", "units", "level"))
        np.add.at(steps[step][0], task, 1)
        np.add.at(steps[step][1], task, units)
        np.maximum.at(steps[step][2], task, level)
