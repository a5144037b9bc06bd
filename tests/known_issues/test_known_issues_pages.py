"""Where a sink still pages wrongly. See journal/bug-alerts-judged-again.md and journal/bug-alertmanager-misinformed.md."""

import time
from collections.abc import Iterator
from datetime import datetime
from pathlib import Path

import pytest

from support.harness import Cluster, eventually
from support.on_call import Alertmanager, Pages, paged
from support.remote_write import series, write
from support.stalls import known_wrong, should_be

Manager = tuple[Alertmanager, Pages]


@pytest.fixture
def manager(tmp_path: Path) -> Iterator[Manager]:
    with paged() as pages, Alertmanager(tmp_path / "alertmanager", pages.address) as running:
        yield running, pages


def page(cluster: Cluster, manager: Manager, name: str) -> None:
    """Makes a table of divisors, whose view pages for the host `first`."""
    cluster.sql(f"""CREATE TABLE {name}_rows (host TEXT PRIMARY KEY, n INT);
        CREATE MATERIALIZED VIEW {name} AS SELECT host FROM {name}_rows WHERE 1 / n > 0;
        CREATE SINK {name} FROM {name} WITH (alertmanager = '{manager[0].url}', labels = 'host')""")
    cluster.sql(f"INSERT INTO {name}_rows VALUES ('first', 1)")
    eventually(lambda: manager[1].of(host="first"))


@known_wrong("an alert lives only as long as its last message said")
def test_an_alert_would_outlast_ten_minutes_without_a_gateway(cluster: Cluster, manager: Manager) -> None:
    page(cluster, manager, "lasting")
    [alert] = manager[0].firing("lasting")
    should_be(datetime.fromisoformat(alert["endsAt"]).timestamp() > time.time() + 600, True)


@known_wrong("a row that fails could have belonged to any alert")
def test_a_failing_row_holds_no_other_alert(cluster: Cluster, manager: Manager) -> None:
    page(cluster, manager, "dividing")
    cluster.sql("INSERT INTO dividing_rows VALUES ('failing', 0)")
    cluster.sql("DELETE FROM dividing_rows WHERE host = 'first'")
    cluster.sql("INSERT INTO dividing_rows VALUES ('marker', 1)")
    eventually(lambda: manager[1].of(host="marker"))
    should_be(sorted(it["labels"]["host"] for it in manager[0].firing("dividing")), ["marker"])


@known_wrong("while other samples come, nothing shows that a sender has been cut off")
def test_an_alert_outlasts_a_sender_that_is_cut_off_alone(cluster: Cluster, manager: Manager) -> None:
    def send(host: bytes) -> bool:
        samples = [(at, at) for at in range(int(time.time()) - 15, int(time.time()))]
        return write(cluster, "samples", series({b"__name__": b"errors_total", b"host": host}, *samples))[0] == 204

    alertmanager, pages = manager
    cluster.sql(f"""CREATE STREAM samples WITH (metrics = '1 hour'); CREATE MATERIALIZED VIEW failing AS
        SELECT labels ->> 'host' AS host FROM rate(samples, 'errors_total', INTERVAL '3 seconds') WHERE value > 0;
        CREATE SINK failing FROM failing WITH (alertmanager = '{alertmanager.url}', labels = 'host')""")
    eventually(lambda: send(b"alone") and pages.of(host="alone"))
    eventually(lambda: send(b"other") and cluster.sql("SELECT * FROM failing") == [("other",)])
    eventually(lambda: send(b"marker") and pages.of(host="marker"))
    should_be("alone" in [it["labels"]["host"] for it in alertmanager.firing("failing")], True)
