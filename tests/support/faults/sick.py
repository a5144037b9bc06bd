"""Nodes that are unwell without being dead: slow, flapping, lossy, or told to stop."""

import contextlib
import random
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator

from .rig import CLIENTS, Host, run

# A node hands its work over within a minute.
HANDOVER_SECONDS = 75


@contextlib.contextmanager
def _again_and_again(fault: Callable[[], contextlib.AbstractContextManager], ill: float, well: float) -> Iterator[None]:
    """For about so many seconds each time."""
    over = threading.Event()

    def repeat() -> None:
        while not over.wait(well * random.uniform(0.5, 1.5)):
            with fault():
                time.sleep(ill * random.uniform(0.5, 1.5))

    thread = threading.Thread(target=repeat)
    thread.start()
    yield
    over.set()
    thread.join()


@contextlib.contextmanager
def _lossy(host: Host) -> Iterator[None]:
    rule = f"ip daddr != {{ {CLIENTS}, {host.address} }} numgen random mod 100 < 15 drop"
    run(*host.inside, "nft", f"table ip lossy {{ chain output {{ type filter hook output priority 0; {rule}; }}; }}")
    yield
    run(*host.inside, "nft", "delete table ip lossy")


@contextlib.contextmanager
def _narrow(host: Host) -> Iterator[None]:
    run("tc", "qdisc", "add", "dev", host.name, "root", "tbf", "rate", "2mbit", "burst", "128k", "latency", "400ms")
    yield
    run("tc", "qdisc", "del", "dev", host.name, "root")


SICKNESSES: dict[str, Callable[[Host], contextlib.AbstractContextManager]] = {
    "runs a tenth of the time": lambda host: _again_and_again(host.paused, 0.18, 0.02),
    "keeps pausing": lambda host: _again_and_again(host.paused, 1.2, 1.2),
    "has a flapping link": lambda host: _again_and_again(host.cut_off, 1.2, 1.2),
    "keeps crashing": lambda host: _again_and_again(host.killed, 0.3, 3),
    "loses 15% of its packets": _lossy,
    "receives 2 Mbit/s": _narrow,
}


@contextlib.contextmanager
def stopped(host: Host, meanwhile: Callable[[], None] = lambda: None, patience: float | None = None) -> Iterator[None]:
    """By SIGTERM. `meanwhile` runs as it hands its work over. After `patience` seconds it is told again."""
    host.process.send_signal(signal.SIGTERM)
    with host.harmed():
        meanwhile()
        if patience:
            with contextlib.suppress(subprocess.TimeoutExpired):
                host.process.wait(patience)
            host.process.send_signal(signal.SIGTERM)
        host.process.wait(HANDOVER_SECONDS)
        host.process = None
        yield
    host.start()
