"""One broker returns with a bad disk, and must not erase the two good copies. See docs/operating/kafka.md.

To save restarts, each sequence is run once, with a topic for each kind of harm.
"""

import shutil

import pytest

from support.broker_disks import EPOCHS, Brokers, another_clusters_disk, flip

BAD = 3
BAD_LEADS = (3, 1, 2)


def segments(folder):
    return sorted(folder.glob("*.log"))


def take_from(other, segment):
    shutil.copy(other / "other-input-0" / segment.name, segment)


def lose_start_without_trace(folder, _):
    """The list of epochs is made to agree, as it would after a trim."""
    segments(folder)[0].unlink()
    start = int(segments(folder)[0].stem)
    rows = [tuple(map(int, line.split())) for line in (folder / EPOCHS).read_text().splitlines()[2:]]
    kept = {max(offset, start): epoch for epoch, offset in rows}
    (folder / EPOCHS).write_text(f"0\n{len(kept)}\n" + "".join(f"{epoch} {offset}\n" for offset, epoch in kept.items()))


HARMS = {
    "first-segment": lambda folder, _: segments(folder)[0].unlink(),
    "first-segment-without-trace": lose_start_without_trace,
    "middle-segment": lambda folder, _: segments(folder)[1].unlink(),
    "bit-in-first-segment": lambda folder, _: flip(segments(folder)[0], 500, 1),
    "bit-in-older-segment": lambda folder, _: flip(segments(folder)[-2], 500, 1),
    "folder": lambda folder, _: shutil.rmtree(folder),
    "epochs-file": lambda folder, _: (folder / EPOCHS).unlink(),
    "blank-epochs-file": lambda folder, _: (folder / EPOCHS).write_text("0\n0\n"),
    "topic-id-file": lambda folder, _: (folder / "partition.metadata").unlink(),
    "foreign-first-segment": lambda folder, other: take_from(other, segments(folder)[0]),
    "foreign-last-segment": lambda folder, other: take_from(other, segments(folder)[-1]),
}


@pytest.fixture(scope="module")
def other_disk(tmp_path_factory):
    return another_clusters_disk(tmp_path_factory.mktemp("other"))


@pytest.fixture(scope="module", params=["crash", "clean-stop", "outage"])
def harmed(request, tmp_path_factory, other_disk):
    """A healed cluster. In the outage node 1 is behind, so only node 2 has everything."""
    with Brokers(tmp_path_factory.mktemp("kafka")) as kafka:
        kafka.create(dict.fromkeys(HARMS, BAD_LEADS))
        kafka.write()
        if request.param == "outage":
            kafka.script("kill", 1)
        kafka.write()
        kafka.await_copies(2, BAD)
        if request.param == "crash":
            kafka.script("kill", BAD)
        elif request.param == "clean-stop":
            kafka.script("stop", 1)
            kafka.script("stop", 2, BAD)
        else:
            kafka.outage(BAD)
        for topic, harm in HARMS.items():
            harm(kafka.folder(BAD, topic), other_disk)
        kafka.heal()
        yield kafka


@pytest.mark.parametrize("harm", HARMS)
def test_a_bad_disk_erases_nothing(harmed, harm):
    harmed.assert_whole(harm)
    assert all(folder.parent.parent.name == f"broker-{BAD}" for folder in harmed.set_aside(harm) if "whole" in folder.name)
    if harm.startswith("first-segment"):
        assert any(segments(folder) for folder in harmed.set_aside(harm)), "the rest of the copy was deleted"
