"""Makes one request of any gateway, again and again until it has an answer that a retry cannot change."""

import copy
import http.client
import json
import logging
import random
import ssl
import time
from http import HTTPStatus
from urllib.parse import urlsplit

from skewproof.hedging import Answer, Hedger
from skewproof.line import Line

# A gateway answers a request that waits within 60 s, and writes to a subscriber every 15 s.
ANSWER_SECONDS = 70
# However little patience is left, a gateway gets this long.
LEAST_ANSWER_SECONDS = 10
# A request that waits for its records to be counted, or to be visible, is hedged this much later.
WAITING_SECONDS = 0.75
FIRST_PAUSE_SECONDS = 0.02
LONGEST_PAUSE_SECONDS = 2.0

log = logging.getLogger("skewproof")


class Error(Exception):
    """Any failure that this library reports."""


class Unavailable(Error):
    """No gateway has answered within the client's patience."""


class Rejected(Error):
    """The cluster will not take the request. `row` counts from 1."""

    def __init__(self, status: int, error: str, row: int | None = None, column: str | None = None) -> None:
        super().__init__(error)
        self.status, self.row, self.column = status, row, column


class PassedOn(Rejected):
    """The records are not saved, and their name has passed to the relation with this id."""

    def __init__(self, error: str, relation: int) -> None:
        super().__init__(409, error)
        self.relation = relation


def rejection(status: int, body: bytes) -> Rejected:
    try:
        said = json.loads(body)
        if status == 409:
            return PassedOn(said["error"], said["relation"])
        return Rejected(status, said["error"], said.get("row"), said.get("column"))
    except (ValueError, KeyError, TypeError):
        return Rejected(status, f"{status}: {body[:200]!r}")


class Gateways:
    """One connection, which moves on to the next gateway whenever it fails or is overtaken. It is for one thread."""

    def __init__(self, urls: list[str], token: str | None, ca: str | None, patience: float | None) -> None:
        self._urls = [urlsplit(url) for url in random.sample(urls, len(urls))]
        if not urls or any(url.scheme not in ("http", "https") for url in self._urls):
            raise ValueError(f"expected gateways such as http://host:6876, found {urls}")
        self._headers = {"Authorization": f"Bearer {token}"} if token else {}
        self._ca, self._patience = ca, patience
        self._line, self._hedger = Line(self._urls[0], ca), Hedger()
        self.is_cut = False
        self.unanswered = 0
        """How many attempts may have taken effect without saying so."""

    def __len__(self) -> int:
        return len(self._urls)

    def copy(self) -> "Gateways":
        """The same gateways in the same order, with a connection of their own."""
        other = copy.copy(self)
        other._urls, other._hedger, other.is_cut = list(self._urls), Hedger(), False
        other.forget()
        return other

    def others_first(self) -> "Gateways":
        other = self.copy()
        other.close()
        return other

    def hang_up(self) -> None:
        self._line.close()

    def close(self) -> None:
        self.hang_up()
        self._urls = [*self._urls[1:], self._urls[0]]
        self.forget()

    def forget(self) -> None:
        """Stops using a connection that is another process's."""
        self._line = Line(self._urls[0], self._ca)

    def cut(self) -> None:
        """Has its requests fail from now on. Another thread may call this."""
        self.is_cut = True
        self._line.cut()

    def request(self, path: str, body: bytes | None = None, media_type: str = "") -> tuple[http.client.HTTPResponse, bytes]:
        """Returns the answer 200. If there is a `body` it is posted, and the answer's own is read too.

        With an empty one, only the head of the answer is asked for.
        """
        began, pause = time.monotonic(), FIRST_PAUSE_SECONDS
        while True:
            if self.is_cut:
                raise Unavailable("the request is no longer wanted")
            try:
                answer, said = self._ask(path, body, media_type, self._answer_seconds(began))
            except ssl.SSLCertVerificationError:
                raise
            except (OSError, http.client.HTTPException) as error:
                status, why = None, repr(error)
            else:
                if (status := answer.status) == 200:
                    return answer, said
                if (status < 500 and status not in (408, 429)) or (status == HTTPStatus.NOT_IMPLEMENTED and body == b""):
                    raise rejection(status, said)
                why = str(rejection(status, said))
            if status == 429:
                pause = max(pause, 1)
            else:
                self.unanswered += self._line.is_sent
                self.close()
            if self._patience is not None and time.monotonic() + pause > began + self._patience:
                raise Unavailable(why)
            log.log(logging.WARNING if pause == LONGEST_PAUSE_SECONDS else logging.DEBUG, "trying again: %s", why)
            time.sleep(pause)
            pause = min(2 * pause, LONGEST_PAUSE_SECONDS)

    def _answer_seconds(self, began: float) -> float:
        """The gateways share what is left of the patience."""
        if self._patience is None:
            return ANSWER_SECONDS
        share = (began + self._patience - time.monotonic()) / len(self._urls)
        return min(max(share, LEAST_ANSWER_SECONDS), ANSWER_SECONDS)

    def _ask(self, path: str, body: bytes | None, media_type: str, seconds: float) -> Answer:
        """Makes one attempt. A post also goes to the next gateways while it is late, and the one that answers comes first from then on."""

        def exchange(line: Line) -> Answer:
            answer = self._attempt(line.connect(), line.url.path.rstrip("/") + path, body, media_type, seconds)
            return answer, b"" if body is None and answer.status == 200 else answer.read()

        if body is None or len(self) == 1:
            return exchange(self._line)
        first = self._line
        # If the race is interrupted, that line is still its thread's.
        self.forget()
        others, in_doubt = (Line(url, self._ca) for url in self._urls[1:]), self._hedger.in_doubt
        winner = self._hedger.race(first, others, exchange, WAITING_SECONDS * ("&wait=" in path))
        self.unanswered += self._hedger.in_doubt - in_doubt
        at = self._urls.index(winner.line.url)
        self._urls, self._line = self._urls[at:] + self._urls[:at], winner.line
        if isinstance(winner.outcome, BaseException):
            raise winner.outcome
        assert winner.outcome
        return winner.outcome

    def _attempt(
        self, connection: http.client.HTTPConnection, path: str, body: bytes | None, media_type: str, seconds: float
    ) -> http.client.HTTPResponse:
        socket = connection.sock
        socket.settimeout(seconds)
        method, headers = ("GET", {}) if body is None else ("POST", {"Content-Type": media_type}) if body else ("HEAD", {})
        connection.request(method, path, body or None, self._headers | headers)
        answer = connection.getresponse()
        if body is None:
            socket.settimeout(ANSWER_SECONDS)
        return answer
