"""Follows a query through server-sent events, and reconnects when they stop."""

import dataclasses
import http.client
import json
import time
from collections.abc import Callable, Generator, Iterable, Iterator
from typing import Any
from urllib.parse import urlencode

from skewproof.gateways import Gateways, Rejected, log

# These classes of SQLSTATE describe a problem with the cluster, and not with the query.
PASSING = ("08", "40", "53", "57", "58")
RECONNECT_SECONDS = 0.5

Row = dict[str, Any]


@dataclasses.dataclass(frozen=True)
class Update:
    """All that one version changes."""

    version: int
    is_snapshot: bool
    """If so, `added` is the whole result, so forget all earlier rows. The first update is one, and so is the first after a failure."""
    added: list[Row]
    removed: list[Row]


def subscribe(gateways: Gateways, sql: str, parse_float: Callable[[str], Any]) -> Generator[Update, None, None]:
    while True:
        answer, _ = gateways.request("/v1/subscribe?" + urlencode({"sql": sql}))
        try:
            yield from updates(answer, parse_float)
        except (OSError, http.client.HTTPException) as error:
            log.warning("subscribing again: %r", error)
        finally:
            gateways.close()
        time.sleep(RECONNECT_SECONDS)


def updates(lines: Iterable[bytes], parse_float: Callable[[str], Any]) -> Iterator[Update]:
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
        if is_snapshot or added or removed:
            yield Update(event["version"], is_snapshot, added, removed)
        is_snapshot, added, removed = False, [], []
