"""A producer that keeps a channel open, and writes down each batch as if it had been a request."""

import itertools
import json
import random
import time
from typing import Any
from urllib.parse import urlsplit

from support.channels import Channel, labelled

from . import model, web
from .producers import ARROW, TIMEOUT, Producer, encode

# One answer covers several batches, which are far enough apart to be in different entries of the log.
ANSWER_EVERY_MS = 50
BETWEEN_BATCHES = 0.01
MOST_BATCHES = 3


class ChannelProducer(Producer):
    """It must have only one delivery in flight. After a failure, it may go on in the same channel."""

    channel: Channel | None = None
    gateway = ""

    def post(self, first: int, end: int, due: float | None) -> int | None:
        """Returns 200 if all these records were acknowledged, and 429 only if none can have been saved."""
        cuts = sorted({first, end, *(random.randint(first, end) for _ in range(MOST_BATCHES - 1))})
        batches, began = list(itertools.pairwise(cuts)), self.poster.journal.now()
        outcomes = self.exchange(batches)
        for (start, stop), outcome in zip(batches, outcomes, strict=True):
            request = {"stream": self.stream, "producer": self.name, "first": start, "end": stop}
            facts = {"valid": True, "in_order": False, "due": due, "in_channel": True}
            self.poster.note(self.gateway, began, request, outcome["status"], None, outcome.get("error"), facts)
        statuses = {outcome["status"] for outcome in outcomes}
        if None in statuses or random.random() < (0.01 if statuses == {200} else 0.5):
            self.close()
        return statuses.pop() if len(statuses) == 1 else None

    def exchange(self, batches: list[tuple[int, int]]) -> list[dict[str, Any]]:
        """Each batch's outcome. Those that were answered before the channel broke keep theirs."""
        try:
            channel = self.channel = self.channel or self.open()
        except web.FAILURES as error:
            return [{"status": None, "error": repr(error)}] * len(batches)
        numbers, why = range(channel.answered, channel.answered + len(batches)), "the channel ended"
        try:
            for start, stop in batches:
                body = encode(model.records(self.stream, self.name, start, stop, self.shift))
                channel.send(labelled(self.stream, start, body))
                time.sleep(BETWEEN_BATCHES)
            channel.statuses(numbers.stop)
        except (*web.FAILURES, json.JSONDecodeError) as error:
            why = repr(error)
        unanswered = {"status": None, "error": why}
        return [channel.failed.get(n, {"status": 200}) if n < channel.answered else unanswered for n in numbers]

    def open(self) -> Channel:
        self.gateway = self.poster.choose()
        token = urlsplit(self.gateway).password
        headers = {"Authorization": f"Bearer {token}"} if token else {}
        query = f"producer={self.name}&answer_every_ms={ANSWER_EVERY_MS}"
        return Channel(web.connect(self.gateway, TIMEOUT), query, Content_Type=ARROW, **headers)

    def close(self) -> None:
        if self.channel:
            self.channel.close()
        self.channel = None
