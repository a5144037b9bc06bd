"""A gateway whose link to the log can be held up."""

import contextlib
import socket
import subprocess
import threading

import pytest

from support.harness import Cluster


class Relay:
    """Stands between a gateway and the log, and can hold their traffic."""

    def __init__(self, log):
        host, port = log.rsplit(":", 1)
        self.log, self.server = (host, int(port)), socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.server.getsockname()[1]}"
        self.trigger, self.is_holding, self.released = None, threading.Event(), threading.Event()
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        with contextlib.suppress(OSError):
            while True:
                ends = self.server.accept()[0], socket.create_connection(self.log)
                for pair in ends, ends[::-1]:
                    pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(target=self.carry, args=pair, daemon=True).start()

    def carry(self, source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if (trigger := self.trigger) is not None and trigger in data:
                    self.is_holding.set()
                    self.released.wait()
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    @contextlib.contextmanager
    def holding(self, trigger=b""):
        """Holds each connection from the first bytes that contain `trigger`."""
        self.is_holding.clear()
        self.released.clear()
        self.trigger = trigger
        try:
            yield
        finally:
            self.trigger = None
            self.released.set()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    flags = ["--gateways", 2, "--no-restart", "--checkpoint-interval-ms", 200]
    with Cluster(tmp_path_factory.mktemp("late"), *flags, workers=2) as running:
        yield running


@pytest.fixture(scope="module")
def relay(cluster):
    """Gateway 1 reaches the log through this."""
    command = cluster.node("gateway-1")["command"]
    at = command.index("--log") + 1
    relay = Relay(command[at])
    command[at] = relay.address
    cluster.kill("gateway-1")
    cluster.by_hand.append(subprocess.Popen(command))
    with relay.server:
        yield relay


def catch_up(cluster):
    cluster.await_rows("SELECT current_version() > 0", [(True,)], gateway=1)


def names(cluster):
    return {name for (name,) in cluster.sql("SELECT matviewname FROM pg_matviews")}
