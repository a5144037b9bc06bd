"""Definitions that many sessions send at once, through several gateways."""

import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg

from support.costly_sql import listed
from support.harness import Cluster

SESSIONS = 12


def test_every_definition_takes_effect_once_and_a_contested_name_goes_to_one(tmp_path: Path) -> None:
    def define(session: int) -> int:
        won = 0
        with cluster.connect(gateway=session % 3) as connection:
            for number in range(15):
                connection.execute(f"CREATE VIEW own_{session}_{number} AS SELECT {number} AS n")
                try:
                    connection.execute(f"CREATE VIEW contested_{number} AS SELECT {session} AS winner")
                except psycopg.errors.DuplicateTable:
                    assert connection.execute(f"SELECT * FROM contested_{number}").fetchall() != [(session,)]
                else:
                    assert connection.execute(f"SELECT * FROM contested_{number}").fetchall() == [(session,)]
                    won += 1
        return won

    with Cluster(tmp_path, "--gateways", 3, workers=1) as cluster, ThreadPoolExecutor(SESSIONS) as pool:
        assert sum(pool.map(define, range(SESSIONS))) == 15
        assert cluster.sql("SELECT count(*) FROM pg_views WHERE viewname LIKE 'own%'") == [(15 * SESSIONS,)]


def test_a_costly_definition_is_neither_starved_by_quick_ones_nor_compiled_by_other_nodes(tmp_path: Path) -> None:
    def cpu_ticks(name: str) -> int:
        fields = Path(f"/proc/{cluster.node(name)['pid']}/stat").read_text().rsplit(")", 1)[1].split()
        return int(fields[11])

    def keep_defining() -> None:
        with cluster.connect(gateway=1) as connection:
            while not is_over.is_set():
                connection.execute("CREATE OR REPLACE VIEW quick AS SELECT 1")

    costly = f"AS SELECT 1 FROM wide WHERE 1 IN ({listed('c1599', 45_000)})"
    is_over = threading.Event()
    with Cluster(tmp_path, "--gateways", 2, workers=1) as cluster, ThreadPoolExecutor(2) as pool:
        cluster.sql(f"CREATE STREAM wide ({listed('c# INT', 1600)})")
        before = {name: cpu_ticks(name) for name in ("gateway-0", "gateway-1", "coordinator-0", "router-0")}
        for number in range(3):
            cluster.sql(f"CREATE VIEW alone_{number} {costly}")
        spent = {name: cpu_ticks(name) - ticks for name, ticks in before.items()}
        assert spent.pop("gateway-0") > 3 * max(spent.values()), spent

        rivals = [pool.submit(keep_defining) for _ in range(2)]
        try:
            cluster.sql(f"CREATE VIEW beside {costly}")
        finally:
            is_over.set()
        for rival in rivals:
            rival.result()
