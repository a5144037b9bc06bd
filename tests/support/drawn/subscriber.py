"""Follows a subscription, and keeps its rows as of each version."""

import collections
import threading

from support.harness import PATIENCE


class Subscriber:
    def __init__(self, connection, sql):
        self.sql = sql
        self.versions = {}
        self.failure = None
        self.connection = connection
        columns = self.connection.execute(sql).description
        self.types = ["int8", "int8", *(column.type_code for column in columns)]
        self.progress = threading.Condition()
        self.thread = threading.Thread(target=self.follow, daemon=True)
        self.thread.start()

    def follow(self):
        rows = collections.Counter()
        try:
            with self.connection.cursor().copy(f"COPY (SUBSCRIBE ({self.sql})) TO STDOUT") as copy:
                copy.set_types(self.types)
                for version, diff, *row in copy.rows():
                    assert diff in (-1, 0, 1)
                    assert version > next(reversed(self.versions), -1), "versions must rise"
                    rows[tuple(row)] += diff
                    if diff == 0:
                        assert min(rows.values()) >= 0, "a row that was absent was removed"
                        rows = +rows
                        with self.progress:
                            self.versions[version] = list(rows.elements())
                            self.progress.notify_all()
        except Exception as failure:
            with self.progress:
                self.failure = failure
                self.progress.notify_all()

    def rows_from(self, version):
        """Waits for this version or a later one, and returns its rows."""
        with self.progress:
            reached = lambda: self.failure or next(reversed(self.versions), -1) >= version
            assert self.progress.wait_for(reached, PATIENCE), f"stalled: {self.sql}"
            assert not self.failure, f"{self.failure!r}: {self.sql}"
            return self.versions[next(reversed(self.versions))]

    def close(self):
        self.connection.cancel_safe()
        self.thread.join(10)
        self.connection.close()
