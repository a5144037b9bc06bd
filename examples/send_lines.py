#!/usr/bin/env python3
"""Sends each line of JSON on standard input to a stream, once. It needs only the standard library.

    send_lines.py STREAM PRODUCER http://g1:6876 http://g2:6876 < records.ndjson

A line's number is its sequence number, so after a crash just run it again on the same input.
$SKEWPROOF_TOKEN is the bearer token for a secured cluster, and $SSL_CERT_FILE its ca.pem.
"""

import http.client
import itertools
import json
import math
import os
import random
import sys
import time
import urllib.error
import urllib.request
import uuid
from urllib.parse import quote

FULL_BATCH_BYTES, FULL_BATCH_RECORDS = 1 << 20, 8192
FIRST_BACKOFF_SECONDS, LONGEST_BACKOFF_SECONDS = 0.02, 2
ANSWER_TIMEOUT_SECONDS = 15


class Rejected(Exception):
    """The cluster will not take a batch, and no retry can mend that."""


class TooLarge(Rejected):
    """The cluster may take the same records in smaller batches."""


class NoRedirects(urllib.request.HTTPRedirectHandler):
    """A redirect would be followed without the records, and its 200 would prove nothing."""

    def redirect_request(self, *_):
        return None


def json_value(value):
    """JSON has no numbers for NaN and the infinities, so the cluster reads them from strings."""
    return json.dumps(value) if isinstance(value, float) and not math.isfinite(value) else value


class Producer:
    """Sends records to one stream, in order. A batch leaves when it is full, or at `flush`.

    The cluster discards a number that it has seen. So reuse a `name` only for a source that can be
    read again, where a number means the same record every time. `saved` counts the records that
    have entered the stream, and `duplicates` those that were discarded.
    """

    def __init__(self, gateways, stream, name=None, sequence=0, token=None):
        self.gateways = itertools.cycle(gateways)
        self.counts_duplicates = bool(name)  # Nobody can have taken the numbers of a made-up name.
        name = name or f"producer-{uuid.uuid4().hex}"
        self.path = f"/v1/streams/{quote(stream, safe='')}/records?producer={quote(name, safe='')}"
        self.path += "&wait=counted" if self.counts_duplicates else ""
        self.headers = {"Content-Type": "application/x-ndjson"}
        if token:
            self.headers["Authorization"] = f"Bearer {token}"
        self.opener = urllib.request.build_opener(NoRedirects)
        self.sequence = sequence  # The number of the first of `lines`.
        self.saved, self.duplicates = 0, 0
        self.lines, self.bytes = [], 0

    def send(self, record):
        self.send_line(json.dumps({name: json_value(value) for name, value in record.items()}).encode())

    def send_line(self, line):
        """Takes one line of JSON as it is. Parsing it here would round a long decimal to a float."""
        if not line.strip():
            raise ValueError("a blank line is no record, and would upset the numbers")
        self.lines.append(line.strip() + b"\n")
        self.bytes += len(self.lines[-1])
        if self.bytes >= FULL_BATCH_BYTES or len(self.lines) >= FULL_BATCH_RECORDS:
            self.flush()

    def flush(self):
        """Saves the batch, in halves if it proves too large: short lines can stand for wide records."""
        count = len(self.lines)
        while batch := self.lines[:count]:
            earlier_duplicates = self.duplicates
            try:
                self._deliver(b"".join(batch))
            except TooLarge:
                if len(batch) == 1:
                    raise
                count = (len(batch) + 1) // 2
            else:
                self.sequence += len(batch)
                self.saved += len(batch) - (self.duplicates - earlier_duplicates)
                del self.lines[:count]
        self.bytes = 0

    def _deliver(self, body):
        """Sends a body, with the same numbers, to each gateway in turn until one has saved it."""
        backoff = FIRST_BACKOFF_SECONDS
        while (pause := self._attempt(body)) is not None:
            # The random part keeps producers that failed together from returning together.
            time.sleep(pause + backoff * random.uniform(0.5, 1))
            backoff = min(2 * backoff, LONGEST_BACKOFF_SECONDS)

    def _attempt(self, body):
        """None once the batch is saved, and otherwise the seconds that the cluster asks us to wait."""
        url = f"{next(self.gateways).rstrip('/')}{self.path}&sequence={self.sequence}"
        request = urllib.request.Request(url, body, self.headers)
        try:
            with self.opener.open(request, timeout=ANSWER_TIMEOUT_SECONDS) as answer:
                if self.counts_duplicates:
                    self.duplicates += json.load(answer)["duplicates"]
            return None
        except urllib.error.HTTPError as answer:
            if answer.code == 429:
                asked = answer.headers.get("Retry-After", "")
                return int(asked) if asked.isdigit() else 1
            if answer.code < 500 and answer.code != 408:
                reason = answer.read().decode(errors="replace")
                kind = TooLarge if answer.code == 413 else Rejected
                raise kind(f"the batch that starts at record {self.sequence}: {answer.code}: {reason}") from None
            problem = answer
        except (OSError, http.client.HTTPException) as error:
            problem = error
        print(f"{url}: {problem}; trying again", file=sys.stderr)
        return 0


if __name__ == "__main__":
    if len(sys.argv) < 4:
        sys.exit("usage: send_lines.py STREAM PRODUCER GATEWAY...")
    _, stream, name, *gateways = sys.argv
    producer = Producer(gateways, stream, name, token=os.environ.get("SKEWPROOF_TOKEN"))
    for line in sys.stdin.buffer:
        producer.send_line(line)
    producer.flush()
    print(f"saved {producer.saved} records")
    if producer.duplicates:
        print(
            f"discarded {producer.duplicates} duplicates, whose numbers an earlier run or attempt had taken: "
            "if this is new input, send it under a new producer's name"
        )
