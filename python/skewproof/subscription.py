"""Follows a query through server-sent events, and moves to another gateway when they stop.

A paused gateway closes nothing, and its kernel answers keepalives. But even an idle cluster has several versions a
second. So after half a second without one, the query is also opened on another gateway. The subscriber moves there
at that one's snapshot, unless it has meanwhile been shown something newer. A move always delivers a snapshot, since the
same text may by now mean other rows. If that has the version last shown, it comes with the next.
"""

import collections
import contextlib
import dataclasses
import http.client
import json
import queue
import threading
import time
from collections.abc import Callable, Generator, Iterable, Iterator
from typing import Any
from urllib.parse import urlencode

from skewproof.gateways import Gateways, Rejected, log

# These classes of SQLSTATE describe a problem with the cluster, and not with the query.
PASSING = ("08", "40", "53", "57", "58")
RECONNECT_SECONDS = 0.5
# This doubles each time that another gateway is tried, since a query may be slow on all of them.
SILENCE_SECONDS = 0.5
LONGEST_SILENCE_SECONDS = 64.0
# The doubling is forgotten once versions have come promptly for this long.
CALM_SECONDS = 3.0

Row = dict[str, Any]


@dataclasses.dataclass(frozen=True)
class Update:
    """All that one version changes."""

    version: int
    is_snapshot: bool
    """If so, `added` is the whole result, so forget all earlier rows. The first update is one, and so is the first after a failure or a move."""
    added: list[Row]
    removed: list[Row]


def advanced(snapshot: Update, change: Update) -> Update:
    """The snapshot at the version of `change`."""
    gone = collections.Counter(map(repr, change.removed))
    rows = []
    for row in snapshot.added + change.added:
        if gone[repr(row)]:
            gone[repr(row)] -= 1
        else:
            rows.append(row)
    return Update(change.version, True, rows, [])


Inbox = queue.SimpleQueue[tuple["Feed", Update | Exception]]


class Feed(threading.Thread):
    """Reads one subscription, a version at a time. Its last item is the error that ended it."""

    def __init__(self, gateways: Gateways, sql: str, parse_float: Callable[[str], Any], inbox: Inbox) -> None:
        super().__init__(daemon=True, name="skewproof-subscription")
        self.gateways, self._sql, self._parse_float, self._inbox = gateways, sql, parse_float, inbox
        self.heard_at = time.monotonic()
        self.may_go_on = threading.Semaphore(0)
        self.start()

    def run(self) -> None:
        try:
            answer, _ = self.gateways.request("/v1/subscribe?" + urlencode({"sql": self._sql}))
            with answer:
                for update in versions(self._hear(answer), self._parse_float):
                    self._inbox.put((self, update))
                    self.may_go_on.acquire()
                    if self.gateways.is_cut:
                        return
            raise ConnectionError("the gateway has ended the subscription")
        except Exception as error:
            self.gateways.close()
            self._inbox.put((self, error))
        finally:
            self.gateways.hang_up()

    def _hear(self, lines: Iterable[bytes]) -> Iterator[bytes]:
        for line in lines:
            self.heard_at = time.monotonic()
            yield line

    def stop(self) -> None:
        self.gateways.cut()
        self.may_go_on.release()


class Follower:
    """Chooses among the feeds of one query."""

    def __init__(self, gateways: Gateways, sql: str, parse_float: Callable[[str], Any]) -> None:
        self._inbox: Inbox = queue.SimpleQueue()
        self._open = lambda gateways: Feed(gateways, sql, parse_float, self._inbox)
        # The first is the one in use, and the others are its rivals.
        self._feeds = [self._open(gateways)]
        self._shown: int | None = None
        # The first feed's snapshot, while it waits for a version that has not been shown.
        self._withheld: Update | None = None
        self._patience, self._late_at, self._reopened_at = SILENCE_SECONDS, 0.0, 0.0

    def close(self) -> None:
        self._keep()

    def _keep(self, *kept: Feed) -> None:
        for feed in self._feeds:
            if feed not in kept:
                feed.stop()
        self._feeds = list(kept)

    def next(self) -> Update:
        """The next version that has news."""
        while True:
            began = time.monotonic()
            feed, item = self._wait()
            if isinstance(item, Exception):
                self._lose(feed, item)
                continue
            feed.may_go_on.release()
            if feed is self._feeds[0]:
                self._note_pace(began)
            elif self._shown is not None and item.version < self._shown:
                self._keep(*(it for it in self._feeds if it is not feed))
                continue
            else:
                log.info("moved to another gateway at version %d", item.version)
                self._keep(feed)
                if item.version == self._shown:
                    self._withheld = item
                    continue
            if self._withheld and not item.is_snapshot:
                item = advanced(self._withheld, item)
            self._withheld = None
            self._shown = item.version
            if item.is_snapshot or item.added or item.removed:
                return item

    def _note_pace(self, began: float) -> None:
        now = time.monotonic()
        if now > began + SILENCE_SECONDS:
            self._late_at = now
            return
        self._keep(self._feeds[0])
        if now > self._late_at + CALM_SECONDS:
            self._patience = SILENCE_SECONDS

    def _wait(self) -> tuple[Feed, Update | Exception]:
        since, first_patience = time.monotonic(), self._patience
        while True:
            may_open = len(self._feeds) < len(self._feeds[0].gateways)
            # A large version may take long to arrive, and that is not silence.
            left = max(since, self._feeds[0].heard_at) + first_patience - time.monotonic()
            if may_open and left <= 0:
                self._feeds.append(self._open(self._feeds[-1].gateways.others_first()))
                self._late_at = since = time.monotonic()
                self._patience = min(2 * self._patience, LONGEST_SILENCE_SECONDS)
                continue
            with contextlib.suppress(queue.Empty):
                feed, item = self._inbox.get(timeout=left if may_open else None)
                if feed in self._feeds:
                    return feed, item

    def _lose(self, feed: Feed, error: Exception) -> None:
        if feed is not self._feeds[0]:
            self._feeds.remove(feed)
            return
        if not isinstance(error, OSError | http.client.HTTPException):
            raise error
        log.warning("subscribing again: %r", error)
        # A subscription that keeps failing rests in between.
        time.sleep(max(0, self._reopened_at + RECONNECT_SECONDS - time.monotonic()))
        self._keep()
        self._feeds, self._reopened_at = [self._open(feed.gateways.copy())], time.monotonic()


def subscribe(gateways: Gateways, sql: str, parse_float: Callable[[str], Any]) -> Generator[Update, None, None]:
    with contextlib.closing(Follower(gateways, sql, parse_float)) as follower:
        while True:
            yield follower.next()


def versions(lines: Iterable[bytes], parse_float: Callable[[str], Any]) -> Iterator[Update]:
    """Every whole version, even if it changes nothing."""
    is_snapshot = True
    added: list[Row] = []
    removed: list[Row] = []
    for line in lines:
        if not (line.startswith(b"data:") and line.endswith(b"\n")):
            continue
        event = json.loads(line[5:], parse_float=parse_float)
        if "error" in event:
            raise ConnectionError(event["error"]) if event["code"].startswith(PASSING) else Rejected(400, event["error"])
        if event["diff"]:
            (added if event["diff"] > 0 else removed).extend([event["row"]] * abs(event["diff"]))
            continue
        yield Update(event["version"], is_snapshot, added, removed)
        is_snapshot, added, removed = False, [], []
