"""A large COPY whose gateway is paused between two of its pieces."""

import contextlib
import os
import signal
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg

from support.harness import Cluster

ROWS = 10_000
# The statement takes 50 MB in the log, in pieces of 4 MiB.
PAUSED_AFTER_BYTES, SURELY_UNFINISHED_BYTES = 9 << 20, 36 << 20


def bytes_under(folder: Path) -> int:
    total = 0
    for path in folder.rglob("*"):
        with contextlib.suppress(FileNotFoundError):
            total += path.stat().st_size
    return total


class PausedCopy:
    """Copies into the stream `noise` through gateway-1, and counts what was acknowledged."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.acknowledged, self.in_doubt = cluster, 0, 0
        cluster.sql("CREATE STREAM noise (k INT, t TEXT) WITH (retention = '1 hour')")
        cluster.sql("CREATE MATERIALIZED VIEW heard AS SELECT count(*) FROM noise")

    def copy(self) -> None:
        try:
            with self.cluster.connect(1) as connection, connection.cursor().copy("COPY noise FROM STDIN") as copy:
                for row in range(ROWS):
                    copy.write(f"{row}\t{os.urandom(5000).hex()}\n")
            self.acknowledged += 1
        except psycopg.OperationalError:
            self.in_doubt += 1

    @contextlib.contextmanager
    def paused(self) -> Iterator[None]:
        """Some of a statement's pieces are in the log. Afterwards its gateway goes on, and answers."""
        log = self.cluster.directory / "log"
        for _ in range(10):
            with ThreadPoolExecutor() as pool:
                before, copying = bytes_under(log), pool.submit(self.copy)
                while bytes_under(log) < before + PAUSED_AFTER_BYTES and not copying.done():
                    time.sleep(0.001)
                self.cluster.kill("gateway-1", signal.SIGSTOP)
                try:
                    if not copying.done() and bytes_under(log) < before + SURELY_UNFINISHED_BYTES:
                        yield
                        return
                finally:
                    self.cluster.kill("gateway-1", signal.SIGCONT)
                    copying.result()
        raise AssertionError("every statement ended before its gateway was paused")

    def check(self) -> None:
        """Each acknowledged statement counts, and any other does so whole or not at all."""
        [(rows,)] = self.cluster.sql("SELECT * FROM heard")
        assert rows % ROWS == 0 and 0 <= rows // ROWS - self.acknowledged <= self.in_doubt
