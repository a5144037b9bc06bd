"""One broker's files are damaged in drawn ways, and every acknowledged record must be read back.

A seed draws how the broker stops and who is behind. It then damages a file in each of ten partitions, and one of the
metadata or of the broker's own. `SKEWPROOF_DISK_SEEDS=1-12` (or `3,7`) runs other seeds than the usual ones.
"""

import os
import shutil
from random import Random

import pytest

from support.broker_disks import EPOCHS, NODES, ROUND, Brokers, another_clusters_disk, batch_starts, flip
from support.harness import eventually

# Add any seed that ever fails.
USUAL_SEEDS = "1,6,7"
TOPICS = [f"drawn{number}" for number in range(10)]
STOPS = ["clean stop", "crash", "clean stop of all", "outage"]
HARMS = ["removed", "cut short", "flipped", "older", "another cluster's"]
PARTITION_FILES = [*["*.log"] * 5, EPOCHS, EPOCHS, "*.index", "*.timeindex", "*.snapshot", "partition.metadata"]
METADATA_FILES = ["*.log", "*.log", "*.index", "*.checkpoint", EPOCHS, "quorum-state", "partition.metadata"]
NODE_FILES = [*(f"__cluster_metadata-0/{name}" for name in METADATA_FILES), "*-checkpoint", "*-checkpoint", "meta.properties"]


def seeds():
    for item in os.environ.get("SKEWPROOF_DISK_SEEDS", USUAL_SEEDS).split(","):
        first, _, last = item.partition("-")
        yield from range(int(first), int(last or first) + 1)


@pytest.fixture(scope="module")
def other_disk(tmp_path_factory):
    return another_clusters_disk(tmp_path_factory.mktemp("other"))


def damage(random, folder, patterns, older, foreign):
    """Harms one file, and returns it and what it held. Where no older or foreign file has its name, it is removed."""
    pattern, harm = random.choice(patterns), random.choice(HARMS)
    files = sorted(folder.glob(pattern)) or sorted(folder.glob("*.log"))
    file = files[int(random.random() * len(files))]
    # Zeros that pad an index do not count. Half of a segment's damage goes to headers, which are a small part of it.
    content = file.read_bytes()
    size = len(content.rstrip(b"\0"))
    place = int(random.random() * size)
    if file.suffix == ".log" and size and random.random() < 0.5:
        place = random.choice(batch_starts(file)) + random.choice([0, random.randrange(61)])
    source = (older if harm == "older" else foreign) / file.relative_to(folder)
    print(f"{file} is {harm} (byte {place} of {size})")
    if harm == "cut short":
        os.truncate(file, place)
    elif harm == "flipped" and size:
        flip(file, place, 1 << random.randrange(8))
    elif harm in ("older", "another cluster's") and source.exists():
        shutil.copy(source, file)
    else:
        file.unlink()
    return file, content


def start(kafka, victim, file, content):
    """A node may refuse to start without one of its own files.

    An operator would empty its disk. Here the file is put back, so that the damaged partitions still meet the guard.
    """
    is_formatted = (kafka.data(victim) / "meta.properties").exists()
    kafka.script("start", *(node for node in NODES if is_formatted or node != victim), "--no-wait")
    if eventually(lambda: {"serving", "stopped"} & {kafka.status(victim)["state"]}) == {"stopped"}:
        print(f"node {victim} does not start without {file}")
        file.write_bytes(content)
    kafka.heal()


@pytest.mark.parametrize("seed", list(seeds()))
def test_no_drawn_damage_to_one_broker_loses_a_record(tmp_path, other_disk, seed):
    random = Random(seed)
    victim, *others = random.sample(NODES, 3)
    stop, behind = STOPS[seed % len(STOPS)], random.choice([None, victim, others[0]])
    last = random.choice([node for node in (victim, victim, *others) if node != behind])
    print(f"node {victim} is damaged after: {stop}; {behind} is behind; {last} is the last to stop")
    with Brokers(tmp_path / "kafka") as kafka:
        kafka.create({topic: random.sample(NODES, 3) for topic in TOPICS})
        kafka.write()
        kafka.await_copies(*NODES)
        older = kafka.back_up(victim)
        kafka.script("wait")
        if behind:
            kafka.script("stop" if "clean" in stop else "kill", behind)
        kafka.write()
        for topic in random.sample(TOPICS, 3):
            kafka.trim(topic, random.randrange(1, 2 * ROUND + 1))

        if stop == "outage":
            kafka.outage(last)
        elif stop == "clean stop of all":
            kafka.script("stop", next(node for node in (behind, *NODES) if node not in (None, last)))
            kafka.script("stop")
        else:
            kafka.script("kill" if stop == "crash" else "stop", victim)

        # Which files there are depends on timing, so each draw has a generator of its own.
        for topic in TOPICS:
            folder = kafka.folder(victim, topic)
            damage(Random(f"{seed} {topic}"), folder, PARTITION_FILES, older / folder.name, other_disk / "other-input-0")
        file, content = damage(Random(f"{seed} node"), kafka.data(victim), NODE_FILES, older, other_disk)

        start(kafka, victim, file, content)
        kafka.write()
        for topic in TOPICS:
            kafka.assert_whole(topic)
