"""A bit flips in the offset of one of Kafka's acknowledgements. See journal/bug-shifted-batch.md."""

import time

import pytest

from support.harness import Cluster, eventually, ndjson, patiently
from support.rewritten_topics import Relays

# The topic's name, one partition, its number, no error, and the high half of the offset.
ACKNOWLEDGEMENT = b"-input\x02" + bytes(4 + 2 + 4)


class Flips:
    """Changes the offset in the next acknowledgement of input, each time that it is told how."""

    def __init__(self):
        self.due = []

    def __call__(self, message):
        if ACKNOWLEDGEMENT not in message or not self.due:
            return message
        at = message.index(ACKNOWLEDGEMENT) + len(ACKNOWLEDGEMENT) - 4
        offset = self.due.pop()(int.from_bytes(message[at : at + 8], "big"))
        return message[:at] + offset.to_bytes(8, "big") + message[at + 8 :]


def raised(offset):
    return offset | 1 << 32


def lowered(offset):
    return offset & ~(1 << offset.bit_length() >> 1)


@pytest.fixture
def flips():
    return Flips()


@pytest.fixture
def relayed(tmp_path, kafka, flips):
    with Relays(kafka, flips) as relays, Cluster(tmp_path, "--input-partitions", 1, workers=2, kafka=relays) as cluster:
        yield cluster


@pytest.mark.alone
def test_a_gateway_takes_input_after_a_bit_flips_in_the_offset_of_an_acknowledgement(relayed, flips):
    relayed.sql("CREATE STREAM s (n INT)")
    flips.due.append(raised)
    relayed.produce("s", "p", 0, ndjson([{"n": 0}]))
    assert not flips.due
    time.sleep(3.5)  # Longer than the views may be behind.
    eventually(lambda: relayed.post("s", "p", 1, ndjson([{"n": 1}]))[0] == 200, seconds=3)


@pytest.mark.timeout(300)
@pytest.mark.parametrize("flip", [lowered, raised])
def test_a_write_returns_when_it_is_visible_and_no_sooner(relayed, flips, flip):
    relayed.sql("CREATE TABLE t (n INT)")
    patiently(lambda: relayed.sql("INSERT INTO t VALUES (0)"))
    with relayed.connect() as session:
        for n in range(1, 6):
            flips.due.append(flip)
            patiently(lambda: session.execute(f"INSERT INTO t VALUES ({n})"))
            assert patiently(lambda: session.execute("SELECT count(*) FROM t").fetchall()) == [(n + 1,)]
            assert not flips.due
