"""A client of `POST /v1/channel`, written from docs/using/http.md alone."""

import http.client
import json
from collections.abc import Iterator
from typing import Any

from support.harness import NDJSON


def labelled(stream: str, sequence: int | None, body: bytes) -> bytes:
    """A batch as a channel carries it."""
    return json.dumps({"stream": stream, "sequence": sequence, "bytes": len(body)}).encode() + b"\n" + body


class Channel:
    """One open channel, which remembers what it has been told."""

    def __init__(self, connection: http.client.HTTPConnection, query: str, **headers: str) -> None:
        connection.putrequest("POST", f"/v1/channel?{query}")
        for name, value in ({"Content_Type": NDJSON, "Transfer_Encoding": "chunked"} | headers).items():
            connection.putheader(name.replace("_", "-"), value)
        connection.endheaders()
        self.socket = connection.sock
        self.response = http.client.HTTPResponse(self.socket)
        self.answered = 0
        self.failed: dict[int, dict[str, Any]] = {}

    def send(self, data: bytes) -> None:
        """Sends one chunk. An empty one ends the request."""
        self.socket.sendall(b"%x\r\n%s\r\n" % (len(data), data))

    def answers(self) -> Iterator[dict[str, Any]]:
        """Each further line of the answer."""
        self.response.begin()
        assert self.response.status == 200, self.response.read()
        while line := self.response.readline():
            answer = json.loads(line)
            self.answered = answer["answered"]
            self.failed |= {failure["batch"]: failure for failure in answer.get("failed", [])}
            yield answer

    def statuses(self, count: int) -> list[int]:
        """Waits for the outcomes of the first `count` batches, or of all if the channel ends before."""
        answers = self.answers()
        while self.answered < count and next(answers, None):
            pass
        return [self.failed.get(batch, {}).get("status", 200) for batch in range(self.answered)]

    def close(self) -> None:
        self.response.close()
        self.socket.close()
