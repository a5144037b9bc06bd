"""The history file: one JSON event a line. Times are seconds on the recorder's monotonic clock.

  start    shift, unix_time
  post     stream, producer, first, end, status (null: no answer), retry_after, valid, in_order,
           due (when the records were first to be sent, on their first request only)
  read     client, question, rows, version and version_time (null: not asked), transaction
  update   client, subscription, question, version, changes, opening (true for the snapshot)
  error    client, sqlstate (null: the connection failed), message, transaction
  ticket   ticket, size, manner, status, visible: a write of tickets.py
  count    ticket (null: all, at the end), rows
  rows     key, serial (null: deleted), and the rows of each relation of tables.py
  delivery sink, and changes, each as sequence, version, diff and the row: what the receiver of sinks.py took
  commit   work, number, outcome: a transaction of ledger.py
  audit    version, and the rows of each relation of ledger.py
  samples  protocol, batch, status: a request of samples.py
  batches  rows, is_final: what a view has of those samples
  incident incident, status: a row of incidents.py came or went
  page     incident, status: what Alertmanager told the pager
  topic    written: how many events followed.py wrote to each partition
  followed rows of its table
  recent   as a read, of the range of recent.py
  suspended client, message: a read of detours.py met a suspended view
  wrong_times after: most clocks were set to beyond this time, which the history does not reach
  fault    text. Until the first, no read may fail.
  outage   clients, for whom nothing need go on from `began` to `ended`
  calm     from `began` to `ended` the cluster was healthy
  settled  input has stopped and faults have healed. `version` must hold all that was acknowledged.

Every event has `ended`, and every request has `began`.
"""

import json
import threading
import time


class Journal:
    def __init__(self, path):
        self.file = open(path, "w", buffering=1)
        self.lock = threading.Lock()
        self.zero = time.monotonic()

    def now(self):
        return time.monotonic() - self.zero

    def write(self, kind, **fields):
        line = json.dumps({"kind": kind, "ended": self.now(), **fields}, separators=(",", ":"))
        with self.lock:
            if not self.file.closed:
                self.file.write(line + "\n")

    def close(self):
        with self.lock:
            self.file.close()


def load(path):
    with open(path) as lines:
        return [json.loads(line) for line in lines]
