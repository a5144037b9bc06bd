"""What the tests of damaged storage share: a cluster whose every answer can be judged, and one bad byte."""

import contextlib
import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg

from support.harness import Cluster, eventually, ndjson

PRODUCERS = 8
RECORDS_A_REQUEST = 25
TOTALS = "SELECT producer, COUNT(*), SUM(value) FROM s GROUP BY producer"


def side_by_side(action, subjects):
    with ThreadPoolExecutor(len(subjects)) as pool:
        return list(pool.map(action, subjects))


def value(producer, sequence):
    return (sequence + 1) * 2654435761 % 1000003 + producer


class Ledger(Cluster):
    """A small cluster with one stream. Each producer's records enter in order, so a count implies a sum.

    While it runs, a reader asks for the view `totals` again and again, and every answer is checked.
    """

    def __init__(self, directory, *flags, kafka=None):
        super().__init__(directory, "--no-restart", *flags, workers=2, kafka=kafka)
        self.sent = [0] * PRODUCERS
        self.sums = [[0] for _ in self.sent]
        self.names = (f"late_{number}" for number in itertools.count())
        self.wrong = []
        self.ended = threading.Event()
        self.reader = threading.Thread(target=self.keep_reading, daemon=True)

    def start(self):
        super().start()
        self.sql("CREATE STREAM s (producer INT, value BIGINT)")
        self.sql(f"CREATE MATERIALIZED VIEW totals AS {TOTALS}")
        self.reader.start()
        return self

    def stop(self):
        self.ended.set()
        return super().stop()

    def keep_reading(self):
        least = [0] * PRODUCERS
        while not self.ended.wait(0.2):
            with contextlib.suppress(psycopg.Error):
                rows = {row[0]: row[1:] for row in self.sql("SELECT * FROM totals")}
                for producer, sums in enumerate(self.sums):
                    count, total = rows.pop(producer, (0, 0))
                    if not least[producer] <= count < len(sums) or total != sums[count]:
                        self.wrong.append((producer, count, total))
                    least[producer] = count
                self.wrong.extend(rows.items())

    def feed(self, requests=1):
        """Has each producer save this many more requests."""
        for _, producer in itertools.product(range(requests), range(PRODUCERS)):
            first, sums = self.sent[producer], self.sums[producer]
            values = [value(producer, first + n) for n in range(RECORDS_A_REQUEST)]
            sums.extend(list(itertools.accumulate(values, initial=sums[-1]))[1:])
            self.produce("s", f"p{producer}", first, ndjson({"producer": producer, "value": v} for v in values))
            self.sent[producer] += len(values)

    def settle(self, statement):
        """Runs a statement that may be repeated, until a fault no longer fails it."""

        def succeeds():
            with contextlib.suppress(psycopg.OperationalError):
                self.sql(statement)
                return True

        eventually(succeeds)

    def assert_whole(self, view="totals"):
        """The view comes to hold exactly what was acknowledged, and no answer has been wrong."""
        rows = [(producer, count, self.sums[producer][count]) for producer, count in enumerate(self.sent)]
        self.await_rows(f"SELECT * FROM {view} ORDER BY producer", rows)
        assert not self.wrong

    def read_all_input(self):
        """Builds a new view, and checks it."""
        name = next(self.names)
        self.settle(f"CREATE MATERIALIZED VIEW IF NOT EXISTS {name} AS {TOTALS}")
        self.assert_whole(name)
        self.settle(f"DROP MATERIALIZED VIEW IF EXISTS {name}")

    def restart(self, name):
        """A node other than a worker then reads all of the control log."""
        self.kill(name)
        self.revive(name)

    def readiness(self):
        """The gateway's status and reason."""
        with contextlib.suppress(OSError):
            status, reason = self.request("GET", "/readyz")
            return status, reason.decode()
        return None, ""


class BadByte:
    """Damages one byte, drawn evenly from all that these files hold. Zeros that pad a file's end do not count."""

    def __init__(self, files, random):
        sizes = [len(file.read_bytes().rstrip(b"\0")) for file in files]
        self.file = random.choices(files, sizes)[0]
        self.place = random.randrange(sizes[files.index(self.file)])
        self.good = self.read()
        self.bad = self.good ^ random.choice([1 << random.randrange(8), random.randrange(1, 256)])
        self.write(self.bad)
        print(f"byte {self.place} of {self.file} goes from {self.good} to {self.bad}")

    def read(self):
        with contextlib.suppress(FileNotFoundError, IndexError), open(self.file, "rb") as file:
            file.seek(self.place)
            return file.read(1)[0]

    def write(self, byte):
        with open(self.file, "r+b") as file:
            file.seek(self.place)
            file.write(bytes([byte]))

    def is_there(self):
        return self.read() == self.bad

    def restore(self):
        """Does what copying the file from a good backup would."""
        if self.is_there():
            self.write(self.good)
