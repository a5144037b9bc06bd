"""Numbers records, and sends them until they are saved.

A number is never given to another record if an attempt with it may have been saved.
"""

import collections
import dataclasses
import json
import uuid
from urllib.parse import quote, urlencode

from skewproof.bodies import Batch, Records, batches
from skewproof.gateways import Gateways, Rejected

UNKNOWN_COLUMN = "expected a column of "


@dataclasses.dataclass(frozen=True)
class Saved:
    records: int
    duplicates: int
    """How many of them an earlier run of a named producer, or an unanswered attempt of this one, had already saved."""


class Producer:
    """Sends records to one stream or table. It is for one thread. Make one for each process, not for each record."""

    def __init__(self, gateways: Gateways, stream: str, name: str | None, sequence: int, ignore_unknown: bool) -> None:
        self.name = name or f"python-{uuid.uuid4().hex}"
        self.sequence = sequence
        """The number of the first record that is not known to be saved."""
        self._gateways, self._path = gateways, f"/v1/streams/{quote(stream, safe='')}/records?"
        self._options = ({"wait": "counted"} if name else {}) | ({"unknown": "ignore"} if ignore_unknown else {})
        self._pending: collections.deque[Batch] = collections.deque()
        # No number from here on has been in an attempt that may have been saved.
        self._unused_from = sequence

    @property
    def pending(self) -> int:
        """How many records a failed call has left for the next."""
        return sum(map(len, self._pending))

    def send(self, records: Records, *, visible: bool = False) -> Saved:
        """Returns once the records are saved or, with `visible`, once every read sees them.

        After `Rejected`, those before `sequence` are saved, and the others are dropped unless they are `pending`.
        After any other error, do not send them again: they are pending, and `flush` or the next `send` goes on with them.
        """
        self._pending.extend(batches(records))
        return self.flush(visible=visible)

    def flush(self, *, visible: bool = False) -> Saved:
        """Sends the records that are pending."""
        first, duplicates = self.sequence, 0
        while self._pending:
            batch = self._pending[0]
            try:
                duplicates += self._post(batch, visible and len(self._pending) == 1)
            except Rejected as error:
                if error.status == 413 and len(batch) > 1:
                    self._pending.extendleft(reversed(self._pending.popleft().split(2)))
                    continue
                # A bad value keeps every attempt from being saved. A token or a column may have been there for an earlier one.
                is_bad = error.status in (400, 413) and UNKNOWN_COLUMN not in str(error)
                if is_bad or self._unused_from <= self.sequence:
                    self._pending.clear()
                if error.row:
                    row = error.row + self.sequence - first
                    error.args, error.row = (str(error).replace(str(error.row), str(row), 1),), row
                raise
            self.sequence += len(batch)
            del self._pending[0]
        return Saved(self.sequence - first, duplicates)

    def close(self) -> None:
        """Closes its connection."""
        self._gateways.close()

    def _post(self, batch: Batch, visible: bool) -> int:
        options = {"producer": self.name, "sequence": self.sequence, **self._options, **({"wait": "visible"} if visible else {})}
        unused_from, unanswered = self._unused_from, self._gateways.unanswered
        self._unused_from = max(unused_from, self.sequence + len(batch))
        try:
            _, said = self._gateways.request(self._path + urlencode(options), *batch.encode())
        except BaseException as error:
            if isinstance(error, Rejected) and self._gateways.unanswered == unanswered:
                self._unused_from = unused_from
            self.close()
            raise
        return int(json.loads(said).get("duplicates", 0))
