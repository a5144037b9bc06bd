"""A cluster whose every node and broker has its own network namespace, and ways to harm each.

It must itself run in private network, mount and process namespaces (see `ISOLATE`). So nothing here
can be seen from outside, and every process, link and rule ends with it.
"""

import contextlib
import json
import os
import re
import shutil
import signal
import subprocess

from support.harness import BINARY, ROOT
from support.secured import Credentials

ISOLATE = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
ISOLATE += ["--map-root-user"] if os.geteuid() else []
# Clients run here, on the bridge, and are never cut off: they must be able to ask a stale gateway.
CLIENTS = "192.0.2.1"
NODE_PORT, SQL_PORT, HTTP_PORT, KAFKA_PORT = 6870, 6875, 6876, 9092
# Servers listen below this, and the system picks clients' ports above it.
_SERVER = "tcp dport < 32768"
CUTS = {
    "both ways": {"input": "", "output": ""},
    "from packets in": {"input": ""},
    "from packets out": {"output": ""},
    "from connections in": {"input": _SERVER},
    "from connections out": {"output": _SERVER},
}
# Only the broker's own port suffers, so its heartbeats, its controller and its guard go on as before.
BROKER_CUTS = {
    "accepts no connections": {"input": f"tcp dport {KAFKA_PORT}"},
    "accepts connections and never answers": {"output": f"tcp sport {KAFKA_PORT} tcp flags & syn == 0 ip length > 52"},
}


def run(*command, **options):
    return subprocess.run(list(map(str, command)), check=True, text=True, **options)


def copy_disks(hosts):
    """Keeps their disks as a crash of them all would leave them now."""
    for host in hosts:
        shutil.rmtree(host.home / "old", ignore_errors=True)
    with contextlib.ExitStack() as pauses:
        for host in hosts:
            pauses.enter_context(host.paused())
        for host in hosts:
            os.waitid(os.P_PID, host.process.pid, os.WSTOPPED)
        for host in hosts:
            run("cp", "-a", "--sparse=always", host.disk, host.home / "old")


@contextlib.contextmanager
def all_killed(hosts, meanwhile):
    for host in hosts:
        host.process.kill()
    for host in hosts:
        host.process.wait()
    meanwhile()
    yield
    for host in hosts:
        host.start()


class Host:
    """One process and its disk."""

    def __init__(self, directory, role, number, address):
        self.role, self.number, self.name, self.address = role, number, f"{role}-{number}", address
        self.home, self.output = directory / self.name, directory / f"{self.name}.log"
        self.disk = self.home / self.name / "data" if role == "broker" else self.home / "cache"
        self.inside = ["ip", "netns", "exec", self.name]
        self.command, self.environment, self.process, self.is_harmed = [], {}, None, False
        (self.home if role == "broker" else self.disk).mkdir(parents=True)
        if role == "log":  # A disk of its own, which can be filled.
            (self.home / "log").mkdir()
            run("mount", "-t", "tmpfs", "-o", "size=512m", "tmpfs", self.home / "log")
        run("ip", "netns", "add", self.name)
        run("ip", "link", "add", self.name, "up", "master", "bridge0", "type", "veth", "peer", "eth0", "netns", self.name)
        run("ip", "-n", self.name, "-batch", "-", input=f"addr add {address}/24 dev eth0\nlink set eth0 up\nlink set lo up")

    def kafka(self, action, *arguments):
        return [ROOT / "scripts/kafka", action, self.home, *arguments]

    def start(self, *flags):
        if self.role == "broker" and not (self.disk / "meta.properties").exists():
            run(*self.kafka("format"))
        with open(self.output, "a") as output:
            command = map(str, [*self.inside, *self.command, *flags])
            self.process = subprocess.Popen(list(command), stdout=output, stderr=output, env=os.environ | self.environment)

    def has_died(self):
        """By itself, and not by `kill`."""
        return self.process is not None and self.process.poll() is not None

    def kill(self):
        assert not self.has_died(), f"{self.name} ended by itself: see {self.output}"
        self.process.kill()
        self.process.wait()
        self.process = None

    @contextlib.contextmanager
    def harmed(self):
        """Meanwhile nobody expects it to serve."""
        self.is_harmed = True
        yield
        self.is_harmed = False

    @contextlib.contextmanager
    def killed(self):
        self.kill()
        with self.harmed():
            yield
        self.start()

    @contextlib.contextmanager
    def paused(self):
        self.process.send_signal(signal.SIGSTOP)
        with self.harmed():
            yield
        self.process.send_signal(signal.SIGCONT)

    def cut_off(self, how="both ways", only=None):
        """Silently drops its traffic with every other node, or with `only` those."""
        others = f"{{ {', '.join(host.address for host in only)} }}" if only else f"!= {{ {CLIENTS}, {self.address} }}"
        return self._dropping({others: how})

    def cut_links(self, ways):
        """The same, but each link in a way of its own. `ways` has one of CUTS for each peer."""
        return self._dropping({peer.address: how for peer, how in ways.items()})

    @contextlib.contextmanager
    def _dropping(self, ways):
        rules = {"input": "", "output": ""}
        for others, how in ways.items():
            for hook, condition in (CUTS | BROKER_CUTS)[how].items():
                rules[hook] += f"ip {'s' if hook == 'input' else 'd'}addr {others} {condition} counter drop; "
        chains = (f"chain {hook} {{ type filter hook {hook} priority 0; {text}}};" for hook, text in rules.items())
        run(*self.inside, "nft", f"table ip cut {{ {' '.join(chains)} }}")
        with self.harmed():
            yield
        run(*self.inside, "nft", "delete table ip cut")

    def packets_dropped(self):
        """By the cut that is in force."""
        table = run(*self.inside, "nft", "list table ip cut", stdout=subprocess.PIPE).stdout
        return sum(map(int, re.findall(r"counter packets (\d+)", table)))

    @contextlib.contextmanager
    def disk_full(self):
        filler = self.home / "log" / "filler"
        with open(filler, "wb", buffering=0) as file, contextlib.suppress(OSError):
            while True:
                file.write(bytes(1 << 20))
        yield
        filler.unlink()

    def copy_disk(self):
        """Keeps the disk as a crash would leave it now."""
        copy_disks([self])

    def empty_disk(self):
        shutil.rmtree(self.disk, ignore_errors=True)

    def restore_disk(self):
        self.empty_disk()
        run("cp", "-a", "--sparse=always", self.home / "old", self.disk)

    def memory_mib(self):
        with open(f"/proc/{self.process.pid}/statm") as pages:
            return int(pages.read().split()[1]) * os.sysconf("SC_PAGE_SIZE") >> 20


class Rig:
    """Four workers, two each of routers, gateways and coordinators, and three brokers or the embedded log."""

    def __init__(self, directory, kafka=True, tuning=(), secured=False):
        run("mount", "-t", "tmpfs", "tmpfs", "/run")
        setup = f"link set lo up\nlink add bridge0 up type bridge\naddr add {CLIENTS}/24 dev bridge0"
        run("ip", "-batch", "-", input=setup)
        counts = {"broker": 3} if kafka else {"log": 1}
        counts |= {"coordinator": 2, "router": 2, "gateway": 2, "worker": 4}
        places = [(role, number) for role, count in counts.items() for number in range(1, count + 1)]
        self.hosts = [Host(directory, *place, f"192.0.2.{n}") for n, place in enumerate(places, 10)]
        self.nodes = [host for host in self.hosts if host.role != "broker"]
        self.sql = [f"postgresql://skewproof@{host.address}:{SQL_PORT}/skewproof" for host in self.all("gateway")]
        self.http = [f"http://{host.address}:{HTTP_PORT}" for host in self.all("gateway")]
        log = ["--kafka", self.addresses("broker", KAFKA_PORT)] if kafka else ["--log", self.addresses("log", NODE_PORT)]
        # As with `up`, checkpoints share the embedded log's disk, and are refused when that is full.
        self.checkpoints = (directory if kafka else self.all("log")[0].home / "log") / "checkpoints"
        access = self.secure(directory / "keys") if secured else ["--allow-unauthenticated-network"]
        for host in self.nodes:
            host.command = [
                *(BINARY, "node", "--role", host.role, "--name", host.name, "--dir", host.disk, "--threads", 2),
                *("--listen", f"{host.address}:{NODE_PORT}", "--coordinators", self.addresses("coordinator", NODE_PORT)),
                *("--sql-listen", f"{host.address}:{SQL_PORT}", "--http-listen", f"{host.address}:{HTTP_PORT}"),
                *("--input-partitions", 4, "--checkpoints", self.checkpoints, "--checkpoints-durable"),
                *("--checkpoint-interval-ms", 4000, *tuning),
                *("--log-dir", host.home / "log" / "data", *log, *access),
            ]
        self.create_brokers()

    def secure(self, keys):
        """Makes credentials, has the clients check them strictly, and returns the nodes' flags."""
        gateways = [host.address for host in self.all("gateway")]
        self.credentials = Credentials(keys)
        self.credentials.command("node", "--out", keys, "--hosts", ",".join(gateways))
        user, authority = f"skewproof:{self.credentials.tokens['skewproof']}", keys / "ca.pem"
        options = f"sslmode=verify-full&sslrootcert={authority}"
        self.sql = [f"postgresql://{user}@{at}:{SQL_PORT}/skewproof?{options}" for at in gateways]
        self.http = [f"https://{user}@{at}:{HTTP_PORT}" for at in gateways]
        os.environ["SSL_CERT_FILE"] = str(authority)
        return ["--credentials", keys]

    def create_brokers(self):
        brokers = self.all("broker")
        hosts = ",".join(host.address for host in brokers)
        flags = ["--hosts", hosts, "--allow-unauthenticated-network"]
        creating = [subprocess.Popen(b.kafka("create", *flags, "--node", str(b.number))) for b in brokers]
        assert not any([process.wait() for process in creating])
        for broker in brokers:
            broker.command = broker.kafka("run")

    def all(self, role):
        return [host for host in self.hosts if host.role == role]

    def named(self, name):
        return next(host for host in self.hosts if host.name == name)

    def addresses(self, role, port):
        return ",".join(f"{host.address}:{port}" for host in self.all(role))

    def status(self):
        """Kafka's."""
        return json.loads(run(*self.all("broker")[0].kafka("status", "--json"), stdout=subprocess.PIPE).stdout)

    def do_brokers_serve(self):
        return sum(broker["state"] == "serving" for broker in self.status()["brokers"]) >= len(self.all("broker"))

    def await_brokers(self):
        """Until every replica has caught up."""
        for broker in self.all("broker")[:1]:
            run(*broker.kafka("wait", "--timeout", 180))
