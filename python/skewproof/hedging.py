"""Sends a request to further gateways too, while the first is late with its answer.

Only numbered records are sent this way, so the cluster discards whichever copy comes second.
"""

import http.client
import queue
import threading
import time
from collections.abc import Callable, Iterator

from skewproof.line import Line

HEDGE_SECONDS = 0.25
LONGEST_HEDGE_SECONDS = 16.0
# After a 429, which asks for a pause anyway, the other attempts get this long to say that they saved nothing either.
REFUSAL_SECONDS = 1.0
# This status speaks for every copy of a request: none is saved, or ever will be.
PASSED_ON = 409

Answer = tuple[http.client.HTTPResponse, bytes]


class Attempt(threading.Thread):
    """Once it is abandoned, it closes its line as soon as it has done with that."""

    def __init__(self, line: Line, exchange: Callable[[Line], Answer], ended: "queue.SimpleQueue[Attempt]") -> None:
        super().__init__(daemon=True, name="skewproof-request")
        self.line, self._exchange, self._ended = line, exchange, ended
        self.began = time.monotonic()
        self.outcome: Answer | BaseException | None = None
        self._is_abandoned = False

    def run(self) -> None:
        try:
            self.outcome = self._exchange(self.line)
        except BaseException as error:
            self.outcome = error
        self._ended.put(self)
        if self._is_abandoned:
            self.line.close()

    @property
    def status(self) -> int | None:
        return self.outcome[0].status if isinstance(self.outcome, tuple) else None

    @property
    def is_in_doubt(self) -> bool:
        """Whether it may have saved its records."""
        return self.line.is_sent and not (self.status and 400 <= self.status < 500 and self.status != 408)

    def abandon(self) -> None:
        self._is_abandoned = True
        self.line.cut()
        if self.outcome is not None:
            self.line.close()


class Hedger:
    """Its patience doubles with each request that hedging did not speed up, so it adds little to an overload."""

    def __init__(self) -> None:
        self._patience = HEDGE_SECONDS
        self.in_doubt = 0
        """How many of the attempts that lost may have saved their records."""

    def race(self, first: Line, others: Iterator[Line], exchange: Callable[[Line], Answer], delay: float) -> Attempt:
        """The attempt on `first` once it has ended, unless another has succeeded before. No answer is due before `delay`."""
        ended: queue.SimpleQueue[Attempt] = queue.SimpleQueue()
        attempts, winner = [Attempt(first, exchange, ended)], None
        try:
            attempts[0].start()
            while winner is None:
                try:
                    attempt = ended.get(timeout=delay + self._patience)
                except queue.Empty:
                    if line := next(others, None):
                        attempts.append(Attempt(line, exchange, ended))
                        attempts[-1].start()
                    continue
                if attempt is attempts[0] or attempt.status in (200, PASSED_ON):
                    winner = attempt
            took = time.monotonic() - winner.began - delay
            # A rejected batch may be dropped only if every copy is known to have been turned away.
            if winner.status not in (None, PASSED_ON) and not winner.is_in_doubt:
                for attempt in attempts:
                    attempt.join(REFUSAL_SECONDS if winner.status == 429 else None)
        finally:
            for attempt in attempts:
                if attempt is not winner:
                    attempt.abandon()
                    self.in_doubt += attempt.is_in_doubt
        if took > self._patience:
            self._patience = min(2 * self._patience, LONGEST_HEDGE_SECONDS)
        elif took < self._patience / 4:
            self._patience = max(self._patience / 2, HEDGE_SECONDS)
        return winner
