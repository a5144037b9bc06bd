"""A second fault soon after the store is lost. See journal/bug-deferred-only-copy.md."""

import time
from pathlib import Path

import pytest

from support.checkpoints import ACCEPTED_LOSS, QUICK, TRIMMED
from support.harness import CSV, Cluster
from support.suspension import trim_the_log


@pytest.mark.parametrize("flags", [[], ["--stride-ms", "200"], ["--routers", "2"]], ids=["plain", "strides", "two routers"])
def test_a_view_that_was_behind_outlives_the_loss_of_the_store_and_of_a_router(tmp_path: Path, flags: list[str]) -> None:
    slow = "SELECT length(regexp_replace(repeat(w, 200), '[ab]', 'xx', 'g')) AS l, count(*) AS n FROM logs GROUP BY 1"
    with Cluster(tmp_path, *QUICK, *flags, workers=1) as cluster:
        cluster.sql(f"CREATE STREAM chatter (k INT) {TRIMMED}; CREATE STREAM logs (w TEXT) {TRIMMED}")
        cluster.sql("CREATE MATERIALIZED VIEW witness AS SELECT count(*) FROM logs")
        cluster.sql(f"CREATE MATERIALIZED VIEW slow AS {slow}; INSERT INTO logs VALUES ('a')")
        trim_the_log(cluster)
        sent, rows = 0, 10_000
        while not cluster.sql("SELECT lag_seconds > 1 FROM skewproof.views WHERE view = 'slow'")[0][0]:
            cluster.produce("logs", "p", sent, "w\n" + "".join(f"ab{n}\n" for n in range(sent, sent + rows)), CSV)
            # The load rises, or a fast host would never fall behind.
            sent, rows = sent + rows, rows + 200
            time.sleep(0.25)
        [own] = (tmp_path / "checkpoints").iterdir()
        own.rename(tmp_path / "lost")
        own.mkdir(exist_ok=True)
        (own / "accepted").write_text(ACCEPTED_LOSS)
        (own / "accepted").rename(own / "cluster")
        cluster.kill("router-0")
        cluster.await_rows("SELECT sum(n) FROM slow", [(sent + 1,)])
