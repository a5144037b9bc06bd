"""Changes that Debezium's default settings keep out of a topic. See journal/bug-unclear-events.md."""

import pytest

from support.change_events import check_captured, put
from support.harness import Cluster, Kafka
from support.stalls import known_issue

# For each, the column's type, the events that are written, and the rows that the source is left with.
UNSAID = {
    "truncated between two insertions": ("INT", [put(1), {"op": "c", "after": {"id": 2, "v": 2}}], [("2",)]),
    "deleted between two snapshots": ("INT", [put(1, "r"), {"op": "r", "after": {"id": 2, "v": 2}}], [("2",)]),
    "not a number": ("NUMERIC", [put(None)], [("NaN",)]),
}


@known_issue("nothing in the topic tells these events from those of another source")
@pytest.mark.parametrize("case", UNSAID)
def test_a_table_equals_its_source_or_rejects_the_event(cluster: Cluster, kafka: Kafka, case: str) -> None:
    kind, events, rows = UNSAID[case]
    check_captured(cluster, kafka, kind, "", events, rows)


@known_issue("these are also the events of a source that was truncated, and is left empty")
def test_a_row_returns_when_a_newcomer_leaves_its_deferrable_key_again(cluster: Cluster, kafka: Kafka) -> None:
    def at(event: dict[str, object], made: int, lsn: int) -> dict[str, object]:
        return {**event, "source": {"connector": "postgresql", "ts_ms": made, "lsn": lsn}}

    deletion: dict[str, object] = {"op": "d", "before": {"id": 1, "v": 2}}
    events = [at(put(1), 1, 1), at(put(2), 2, 2), at(deletion, 2, 3), {"op": "c", "after": {"id": 2, "v": 1}}]
    check_captured(cluster, kafka, "INT", ", replica_identity = 'full'", events, [("1",), ("1",)])


@known_issue("a table with its source's own version column does not count the rows that share a key")
def test_a_versioned_table_keeps_a_row_that_took_a_deferrable_key(cluster: Cluster, kafka: Kafka) -> None:
    events = [put(2), put(1), {"op": "d", "before": {"id": 1, "v": 2}}]
    check_captured(cluster, kafka, "INT", ", replica_identity = 'full', version_column = 'v'", events, [("1",)])
