"""Changes that Debezium's default settings keep out of a topic. See journal/bug-unclear-events.md."""

import pytest

from support.change_events import check_captured, put
from support.harness import Cluster, Kafka
from support.stalls import known_issue

# For each, the column's type, the events that are written, and the rows that the source is left with.
UNSAID = {
    "truncated between two insertions": ("INT", [put(1), {"op": "c", "after": {"id": 2, "v": 2}}], [("2",)]),
    "not a number": ("NUMERIC", [put(None)], [("NaN",)]),
}


@known_issue("nothing in the topic tells these events from those of another source")
@pytest.mark.parametrize("case", UNSAID)
def test_a_table_equals_its_source_or_rejects_the_event(cluster: Cluster, kafka: Kafka, case: str) -> None:
    kind, events, rows = UNSAID[case]
    check_captured(cluster, kafka, kind, "", events, rows)


@known_issue("only an update of a key is compared with its row")
def test_the_deletion_of_a_row_spares_another_that_has_taken_its_deferrable_key(cluster: Cluster, kafka: Kafka) -> None:
    events = [put(1), put(2), {"op": "d", "before": {"id": 1, "v": 1}, "source": {"connector": "postgresql"}}]
    check_captured(cluster, kafka, "INT", ", replica_identity = 'full'", events, [("2",)])
