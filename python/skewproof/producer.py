"""Numbers records, and sends them until they are saved.

A number is never given to another record if an attempt with it may have been saved. So threads take turns,
and a process that has inherited a producer through `fork` goes on under a name of its own.
"""

import collections
import dataclasses
import json
import os
import threading
import uuid
import weakref
from urllib.parse import quote, urlencode

from skewproof.bodies import STAND_IN, Batch, Records, Taken
from skewproof.gateways import Gateways, PassedOn, Rejected


@dataclasses.dataclass(frozen=True)
class Saved:
    records: int
    duplicates: int
    """How many of them an earlier run of a named producer, or an unanswered attempt of this one, had already saved."""


class Producer:
    """Sends records to one stream or table. Make one for each process, not for each record."""

    def __init__(self, gateways: Gateways, stream: str, name: str | None, sequence: int, ignore_unknown: bool) -> None:
        self.name, self._is_named = name or new_name(), bool(name)
        self.sequence = sequence
        """The number of the first record that is not known to be saved."""
        self._gateways, self._path = gateways, f"/v1/streams/{quote(stream, safe='')}/records?"
        self._options = ({"wait": "counted"} if name else {}) | ({"unknown": "ignore"} if ignore_unknown else {})
        self._pending: collections.deque[Batch] = collections.deque()
        # What interrupted calls were given. It comes after the pending batches.
        self._interrupted: collections.deque[Taken | Records] = collections.deque()
        self.interrupted_calls = 0
        """How many interrupted calls of `send` have kept their records. An interrupt can also come just before a call."""
        # No number from here on has been in an attempt that may have been saved.
        self._unused_from = sequence
        # A Decimal is sent as a number, but in these fields, whose columns a gateway has said hold text.
        self._text_fields: set[str] = set()
        # Every copy of the batch with this first number names that relation, so that none counts in its successor too.
        self._relation: dict[int, int | str] = {}
        self._turn = threading.RLock()
        PRODUCERS.add(self)

    @property
    def pending(self) -> int:
        """How many records a failed call has left for the next."""
        if self._interrupted:
            with self._turn:
                self._queue_interrupted()
        return sum(map(len, self._pending))

    def send(self, records: Records, *, visible: bool = False) -> Saved:
        """Returns once the records are saved or, with `visible`, once every read sees them.

        After `Rejected`, those before `sequence` are saved, and the others are dropped unless they are `pending`.
        After `Unavailable` or an interrupt they are pending, and `flush` or the next `send` goes on with them.
        If their source is interrupted, those that it has given are pending.
        If it fails, or a record cannot be encoded, none is saved or pending.
        """
        given: Taken | Records = records
        try:
            given = taken = Taken(records)
            new = taken.unqueued()
            with self._turn:
                self._queue_interrupted()
                self._pending.extend(new)
                return self._flush(visible)
        except Exception:
            raise
        except BaseException:
            # Any work here could be interrupted in its turn.
            self.interrupted_calls += 1
            self._interrupted.append(given)
            raise

    def flush(self, *, visible: bool = False) -> Saved:
        """Sends the records that are pending."""
        with self._turn:
            self._queue_interrupted()
            return self._flush(visible)

    def close(self) -> None:
        """Closes its connection."""
        with self._turn:
            self._gateways.close()

    def _leave_parent(self) -> None:
        """What is pending stays the parent's to send. A given name is its user's promise about the numbers."""
        self._turn = threading.RLock()
        self._gateways.forget()
        if not self._is_named:
            self.name, self.sequence, self._unused_from = new_name(), 0, 0
            self._relation = {}
            self._pending.clear()
            self._interrupted.clear()

    def _queue_interrupted(self) -> None:
        """Every step may be repeated, so this can be interrupted anywhere."""
        while self._interrupted:
            given = self._interrupted[0]
            try:
                self._interrupted[0] = taken = given if isinstance(given, Taken) else Taken(given)
                self._pending.extend(taken.unqueued())
            except Exception:
                del self._interrupted[0]
                raise
            del self._interrupted[0]

    def _flush(self, visible: bool) -> Saved:
        first, duplicates = self.sequence, 0
        while self._pending:
            batch = self._pending[0]
            batch.quote_decimals(self._text_fields)
            try:
                duplicates += self._post(batch, visible and len(self._pending) == 1)
            except PassedOn as error:
                self._relation = {self.sequence: error.relation}
                continue
            except Rejected as error:
                if error.status == 413 and len(batch) > 1:
                    self._pending = collections.deque(batch.split(2) + list(self._pending)[1:])
                    continue
                if fields := batch.decimals_meant_as_text(error):
                    self._text_fields |= fields
                    continue
                # An unanswered attempt may have met other columns or another token, and have been saved.
                if self._unused_from <= self.sequence:
                    self._pending.clear()
                    self._relation = {}
                if error.row:
                    row = error.row + self.sequence - first
                    error.args, error.row = (str(error).replace(str(error.row), str(row), 1),), row
                raise
            self.sequence += len(batch)
            del self._pending[0]
        return Saved(self.sequence - first, duplicates)

    def _try(self, trial: bytes) -> None:
        options = {"dry_run": "true"} | {name: it for name, it in self._options.items() if name != "wait"}
        try:
            self._gateways.request(self._path + urlencode(options), trial, "application/x-ndjson")
        except BaseException as error:
            self.close()
            if isinstance(error, Rejected):
                error.args = (str(error).replace(STAND_IN, "NaN or an infinity; a missing value is None"),)
            raise

    def _ask_relation(self) -> str:
        """The relation that has the name now, if a gateway says."""
        try:
            return self._gateways.request(self._path, b"")[0].getheader("Skewproof-Relation", "")
        except Rejected:
            # This answer has no body. The batch will be given the reason.
            return ""
        except BaseException:
            self.close()
            raise

    def _post(self, batch: Batch, visible: bool) -> int:
        if trial := batch.trial():
            self._try(trial)
        if self.sequence not in self._relation:
            self._relation = {self.sequence: self._ask_relation()}
        options = {"producer": self.name, "sequence": self.sequence, **self._options, **({"wait": "visible"} if visible else {})}
        if relation := self._relation[self.sequence]:
            options["relation"] = relation
        unused_from, unanswered = self._unused_from, self._gateways.unanswered
        self._unused_from = max(unused_from, self.sequence + len(batch))
        try:
            answer, said = self._gateways.request(self._path + urlencode(options), *batch.encode())
        except BaseException as error:
            if isinstance(error, Rejected) and self._gateways.unanswered == unanswered:
                self._unused_from = unused_from
            self.close()
            raise
        self._relation = {self.sequence + len(batch): answer.getheader("Skewproof-Relation", "")}
        return int(json.loads(said).get("duplicates", 0))


def new_name() -> str:
    return f"python-{uuid.uuid4().hex}"


def leave_parent() -> None:
    for producer in PRODUCERS:
        producer._leave_parent()


PRODUCERS: weakref.WeakSet[Producer] = weakref.WeakSet()
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=leave_parent)
