"""An alert on a rate outlasts an outage, though its sender takes longer to catch up than the outage was."""

import time
from pathlib import Path

from support.harness import Cluster, eventually
from support.on_call import Alertmanager, paged
from support.remote_write import series, write


def test_alerts_are_held_while_the_samples_of_an_outage_come_in(tmp_path: Path) -> None:
    with (
        Cluster(tmp_path / "cluster", "--no-restart", workers=1) as cluster,
        paged() as pages,
        Alertmanager(tmp_path / "alertmanager", pages.address) as alertmanager,
    ):
        cluster.sql(f"""CREATE STREAM samples WITH (metrics = '1 hour'); CREATE MATERIALIZED VIEW failing AS
            SELECT labels ->> 'host' AS host FROM rate(samples, 'errors_total', INTERVAL '10 seconds') WHERE value > 0;
            CREATE SINK failing FROM failing WITH (alertmanager = '{alertmanager.url}', labels = 'host')""")

        def send(host: bytes, end: float) -> bool:
            samples = [(at, at) for at in range(int(end) - 20, int(end))]
            return write(cluster, "samples", series({b"__name__": b"errors_total", b"host": host}, *samples))[0] == 204

        eventually(lambda: send(b"lasting", time.time()) and pages.of(host="lasting"))
        began = time.time()
        cluster.kill("gateway-0")
        eventually(lambda: time.time() > began + 6)
        cluster.revive("gateway-0")
        # The hold for the outage itself ends 15 s after it, or as long again.
        back = time.time()
        end = back + max(15, back - began) + 6
        eventually(lambda: send(b"lasting", began) and time.time() > end and not cluster.sql("SELECT * FROM failing"))
        eventually(lambda: send(b"lasting", time.time()) and send(b"marker", time.time()) and pages.of(host="marker"))
        assert pages.of(host="lasting") == ["firing"]
