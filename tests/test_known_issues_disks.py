"""Damage to one broker's disk that the guard does not yet survive. See journal/bug-foreign-metadata-segment.md."""

import struct

import pytest

from broker_disks import EPOCHS, NODES, Brokers, batch_starts
from harness import eventually

METADATA, FIRST = "__cluster_metadata-0", f"{0:020}.log"


@pytest.mark.xfail(reason="the controllers' logs are compared only by where they end", strict=False)
def test_a_longer_metadata_segment_from_another_cluster_does_not_replace_the_good_ones(tmp_path):
    with Brokers(tmp_path / "other") as other:
        other.create({f"other{number}": NODES for number in range(100)})
    with Brokers(tmp_path / "kafka") as kafka:
        kafka.create({"ours": NODES})
        kafka.write()
        kafka.script("kill")
        # The two clusters are made to have had the same elections, as young ones often have.
        folder, foreign = kafka.data(3) / METADATA, other.data(1) / METADATA / FIRST
        epochs = [tuple(map(int, line.split())) for line in (folder / EPOCHS).read_text().splitlines()[2:]]
        content = bytearray(foreign.read_bytes())
        for start in batch_starts(foreign):
            (offset,) = struct.unpack_from("!q", content, start)
            struct.pack_into("!i", content, start + 12, max(epoch for epoch, first in epochs if first <= offset))
        (folder / FIRST).write_bytes(content)

        kafka.script("start", "--no-wait")
        assert "ours" in eventually(lambda: kafka.partitions(1) or kafka.partitions(2), 30)
        assert not any(b"other0-input" in (kafka.data(node) / METADATA / FIRST).read_bytes() for node in (1, 2))
