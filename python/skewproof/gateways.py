"""Makes one request of any gateway, again and again until it has an answer that a retry cannot change."""

import http.client
import json
import logging
import random
import ssl
import time
from urllib.parse import urlsplit

# A gateway answers a request that waits within 60 s, and writes to a subscriber every 15 s.
ANSWER_SECONDS = 70
# However little patience is left, a gateway gets this long.
LEAST_ANSWER_SECONDS = 10
CONNECT_SECONDS = 3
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


def rejection(status: int, body: bytes) -> Rejected:
    try:
        said = json.loads(body)
        return Rejected(status, said["error"], said.get("row"), said.get("column"))
    except (ValueError, KeyError, TypeError):
        return Rejected(status, f"{status}: {body[:200]!r}")


class Gateways:
    """One connection, which moves on to the next gateway whenever it fails. It is for one thread."""

    def __init__(self, urls: list[str], token: str | None, ca: str | None, patience: float | None) -> None:
        self._urls = [urlsplit(url) for url in random.sample(urls, len(urls))]
        if not urls or any(url.scheme not in ("http", "https") for url in self._urls):
            raise ValueError(f"expected gateways such as http://host:6876, found {urls}")
        self._headers = {"Authorization": f"Bearer {token}"} if token else {}
        self._ca, self._patience = ca, patience
        self._connection: http.client.HTTPConnection | None = None
        self.unanswered = 0
        """How many attempts may have taken effect without saying so."""

    def close(self) -> None:
        if self._connection:
            self._connection.close()
        self._connection = None
        self._urls.append(self._urls.pop(0))

    def forget(self) -> None:
        """Stops using a connection that is another process's."""
        self._connection = None

    def request(self, path: str, body: bytes | None = None, media_type: str = "") -> tuple[http.client.HTTPResponse, bytes]:
        """Returns the answer 200. If there is a `body` it is posted, and the answer's own is read too."""
        began, pause = time.monotonic(), FIRST_PAUSE_SECONDS
        while True:
            is_sent = False
            try:
                connection = self._connect()
                is_sent = True
                answer = self._attempt(connection, path, body, media_type, self._answer_seconds(began))
                said = b"" if body is None and answer.status == 200 else answer.read()
            except ssl.SSLCertVerificationError:
                raise
            except (OSError, http.client.HTTPException) as error:
                status, why = None, repr(error)
            else:
                if (status := answer.status) == 200:
                    return answer, said
                if status < 500 and status not in (408, 429):
                    raise rejection(status, said)
                why = str(rejection(status, said))
            if status == 429:
                pause = max(pause, 1)
            else:
                self.unanswered += is_sent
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

    def _connect(self) -> http.client.HTTPConnection:
        url = self._urls[0]
        if not (self._connection and self._connection.sock):
            self._connection = (
                http.client.HTTPSConnection(
                    url.netloc, timeout=CONNECT_SECONDS, context=ssl.create_default_context(cafile=self._ca)
                )
                if url.scheme == "https"
                else http.client.HTTPConnection(url.netloc, timeout=CONNECT_SECONDS)
            )
            self._connection.connect()
        return self._connection

    def _attempt(
        self, connection: http.client.HTTPConnection, path: str, body: bytes | None, media_type: str, seconds: float
    ) -> http.client.HTTPResponse:
        socket = connection.sock
        socket.settimeout(seconds)
        method, headers = ("GET", {}) if body is None else ("POST", {"Content-Type": media_type})
        connection.request(method, self._urls[0].path.rstrip("/") + path, body, self._headers | headers)
        answer = connection.getresponse()
        if body is None:
            socket.settimeout(ANSWER_SECONDS)
        return answer
