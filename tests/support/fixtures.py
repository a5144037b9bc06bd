"""Packs the files of a stopped cluster into a fixture, and brings one back to life.

A fixture is an archive of `cluster` (the --dir of `up`), of `s3` and `kafka` if the cluster used those, and of `facts.json`.
"""

import json
import subprocess
import tarfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import asdict, dataclass
from pathlib import Path

from support.checkpoints import S3
from support.harness import BINARY, ROOT, Cluster, Kafka, reserve_port

FIXTURES = ROOT / "tests/upgrades/fixtures"
FLAGS = ["--checkpoint-interval-ms", 500]
PACKED = ["facts.json", "cluster/up.json", "cluster/log", "cluster/checkpoints", "cluster/*-[0-9]", "s3/bucket"]
PACKED_OF_KAFKA = ["kafka/kafka.json", "kafka/broker-*/data"]


@dataclass
class Facts:
    """What clients knew when the cluster stopped."""

    rounds: int
    version: int
    is_trimmed: bool
    pings: list[str]


@dataclass
class Stored:
    """A fixture whose S3 server and brokers are running, and whose cluster is not."""

    cluster: Cluster
    kafka: Kafka | None
    facts: Facts

    def upgrade_command(self) -> list[str]:
        brokers = ["--kafka", self.kafka.bootstrap] if self.kafka else []
        return [BINARY, "upgrade", "--dir", str(self.cluster.directory), *brokers]

    def upgrade(self) -> str:
        return subprocess.run(self.upgrade_command(), check=True, stdout=subprocess.PIPE, text=True).stdout


def pack(directory: Path, facts: Facts, archive: Path) -> None:
    def anonymous(member: tarfile.TarInfo) -> tarfile.TarInfo:
        member.uid, member.gid, member.uname, member.gname = 0, 0, "", ""
        return member

    (directory / "facts.json").write_text(json.dumps(asdict(facts)))
    with tarfile.open(archive, "w:xz", preset=9) as packed:
        for path in sorted(path for pattern in PACKED + PACKED_OF_KAFKA for path in directory.glob(pattern)):
            packed.add(path, path.relative_to(directory), filter=anonymous)


@contextmanager
def unpacked(name: str, directory: Path) -> Iterator[Stored]:
    s3 = S3(directory)
    with tarfile.open(FIXTURES / f"{name}.tar.xz") as packed:
        packed.extractall(directory)
    _forget_ports(directory / "cluster/up.json")
    with ExitStack() as running:
        flags, kafka = list(FLAGS), None
        if s3.folder.exists():
            s3.start()
            running.callback(s3.stop)
            flags += s3.flags
        if (directory / "kafka").exists():
            _give_new_ports(directory / "kafka/kafka.json")
            kafka = running.enter_context(Kafka(directory / "kafka"))
            flags += ["--checkpoints", directory / "cluster/checkpoints", "--checkpoints-durable"]
        facts = Facts(**json.loads((directory / "facts.json").read_text()))
        yield Stored(Cluster(directory / "cluster", *flags, workers=2, kafka=kafka), kafka, facts)


def _forget_ports(saved: Path) -> None:
    """All copies of a fixture have one id, and would reach each other at the addresses in their logs."""
    saved.write_text(json.dumps({**json.loads(saved.read_text()), "first_port": None}))


def _give_new_ports(description: Path) -> None:
    brokers = json.loads(description.read_text())
    for node in brokers["nodes"]:
        node["ports"] = {service: reserve_port() for service in node["ports"]}
    description.write_text(json.dumps(brokers))
