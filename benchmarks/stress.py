#!/usr/bin/env python3
"""Runs `skewproof bench` on a cluster whose workers are rationed, or whose nodes are killed.

    benchmarks/stress.py --json out.json --quota 0.02 --up '--workers 64' -- --seconds 40 --give-up
    benchmarks/stress.py --json out.json --link-mbit 20 --up '--workers 100' -- --seconds 40
    benchmarks/stress.py --json out.json --kill worker@15 --up '--workers 200' -- --seconds 40

What follows `--` goes to `bench`. The JSON gains `kills`, and `visible_rate`: the records a second
that became visible after the first ten seconds, which is the highest rate if more was offered.
With a quota it gains `quota_used`: the part of its quota that the mean worker used, and the busiest.
A quota or a capped link needs root. A quota ends with the feed, so that a backlog does not delay the check.
"""

import argparse
import contextlib
import ctypes
import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
BINARY = os.environ.get("SKEWPROOF_BIN", str(ROOT / "target/release/skewproof"))
PERIOD_US = 100_000
LINK_QUEUE_S = 0.25
CLONE_NEWNET = 0x40000000


def parse():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--json", type=Path, required=True)
    parser.add_argument("--up", default="", help="flags for `skewproof up`")
    parser.add_argument("--quota", type=float, help="the share of a core that each worker gets")
    parser.add_argument("--link-mbit", type=float, help="the most Mbit/s that can reach each worker")
    # Gains the log that a real cluster has, and brokers to kill; it is no gain in speed. Off because the brokers need
    # Java, and share the host's cores. Turn it on to measure faults of the log. See journal/kafka.md.
    parser.add_argument("--kafka", action="store_true", help="keep the log on three brokers")
    parser.add_argument("--kill", action="append", default=[], metavar="ROLE@SECOND", help="`broker` too")
    # Gains the slower way of noticing a death, by silence; the difference was not measured. Off because a killed
    # process does close its connections. Turn it on to stand in for a lost machine. See journal/losing-a-machine.md.
    parser.add_argument("--silently", action="store_true", help="close no connections, like a lost machine")
    parser.add_argument("--lead", type=int, default=5, help="seconds for `bench` to preload and open its dashboards")
    parser.add_argument("bench", nargs="+")
    return parser.parse_args()


def kafka(command, directory, *arguments):
    line = [ROOT / "scripts/kafka", command, directory / "kafka", *arguments]
    return subprocess.run(line, check=True, stdout=subprocess.PIPE, text=True).stdout


@contextlib.contextmanager
def cluster(directory, flags):
    """Yields the nodes of a running cluster."""
    up = subprocess.Popen([BINARY, "up", "--dir", directory, *flags], stdout=sys.stderr)
    try:
        while not (directory / "cluster.json").exists():
            if up.poll() is not None:
                sys.exit("the cluster did not start")
            time.sleep(0.1)
        yield json.loads((directory / "cluster.json").read_text())["nodes"]
    finally:
        up.terminate()
        up.wait()


@contextlib.contextmanager
def rationed(pid, share):
    """Holds a process to a share of a core, under either version of cgroups."""
    top, micros = Path("/sys/fs/cgroup"), round(share * PERIOD_US)
    unified = (top / "cgroup.controllers").exists()
    top = top if unified else top / "cpu"
    group = top / f"skewproof-{pid}"
    group.mkdir()
    try:
        (group / ("cpu.max" if unified else "cpu.cfs_quota_us")).write_text(str(micros))
        (group / "cgroup.procs").write_text(str(pid))
        yield
    finally:
        with contextlib.suppress(ProcessLookupError):
            (top / "cgroup.procs").write_text(str(pid))
        group.rmdir()


def isolate():
    """Moves this process to a network of its own, whose links it may cap."""
    if ctypes.CDLL(None).unshare(CLONE_NEWNET):
        sys.exit("a capped link needs root")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def cap_links(nodes, mbit):
    """Makes whatever is sent to a worker wait in one queue, which drops what would wait for long."""
    rules = ["qdisc add dev lo root handle 1: htb"]
    for index, node in enumerate((node for node in nodes if node["role"] == "worker"), start=1):
        rules += [
            f"class add dev lo parent 1: classid 1:{index:x} htb rate {mbit}mbit quantum 65536",
            f"qdisc add dev lo parent 1:{index:x} bfifo limit {round(mbit * 125_000 * LINK_QUEUE_S)}",
            f"filter add dev lo parent 1: prio 1 u32 match ip dport {node['address'].rpartition(':')[2]} 0xffff flowid 1:{index:x}",
        ]
    subprocess.run(["tc", "-batch", "-"], input="\n".join(rules), text=True, check=True)


def victim(role, nodes, directory):
    """The process id of the leading coordinator, the active controller, or a role's last node."""
    if role == "broker":
        status = json.loads(kafka("status", directory, "--json"))
        return next(broker["pid"] for broker in status["brokers"] if broker["id"] == status["controller"])
    candidates = [node for node in nodes if node["role"] == role]
    return (max(candidates, key=cpu_ticks) if role == "coordinator" else candidates[-1])["pid"]


def cpu_ticks(node):
    return sum(map(int, Path(f"/proc/{node['pid']}/stat").read_text().rpartition(")")[2].split()[11:13]))


def measure(args, directory, nodes):
    seconds, start = int(args.bench[args.bench.index("--seconds") + 1]), int(time.time()) + args.lead
    flags = ["--cluster", directory / "cluster.json", "--json", args.json, "--start-at", str(start)]
    bench = subprocess.Popen([BINARY, "bench", *flags, *args.bench], stderr=subprocess.PIPE, text=True)
    visible, kills = [], []

    def follow():
        for line in bench.stderr:
            sys.stderr.write(line)
            if progress := re.match(r" *(\d+) s: .* (\d+) visible", line):
                visible.append((int(progress[1]), int(progress[2])))

    follower = threading.Thread(target=follow)
    follower.start()
    with contextlib.ExitStack() as quotas:
        time.sleep(max(0, start - time.time()))
        workers = [node for node in nodes if args.quota and node["role"] == "worker"]
        for node in workers:
            quotas.enter_context(rationed(node["pid"], args.quota))
        before = list(map(cpu_ticks, workers))
        for role, second in (text.split("@") for text in args.kill):
            time.sleep(max(0, start + float(second) - time.time()))
            pid = victim(role, nodes, directory)
            nodes = [node for node in nodes if node["pid"] != pid]
            os.kill(pid, signal.SIGSTOP if args.silently else signal.SIGKILL)
            if args.silently:
                quotas.callback(os.kill, pid, signal.SIGKILL)
            kills.append({"role": role, "at_s": time.time() - start})
        time.sleep(max(0, start + seconds + 0.2 - time.time()))
        allowed = (args.quota or 0) * seconds * os.sysconf("SC_CLK_TCK")
        used = [(cpu_ticks(node) - ticks) / allowed for node, ticks in zip(workers, before)]
    follower.join()
    if bench.wait():
        sys.exit(bench.returncode)
    run = json.loads(args.json.read_text()) | {"kills": kills, "quota": args.quota}
    if used:
        run["quota_used"] = {"mean": sum(used) / len(used), "busiest": max(used)}
    if len(during := [point for point in visible if point[0] <= seconds]) > 1:
        run["visible_rate"] = (during[-1][1] - during[0][1]) / (during[-1][0] - during[0][0])
    args.json.write_text(json.dumps(run))


def main():
    args = parse()
    if args.quota:
        # Clearing one huge page can take a VM several milliseconds, which a small quota makes a long stall.
        os.environ.setdefault("MIMALLOC_ALLOW_THP", "0")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    if args.link_mbit:
        isolate()
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="skewproof-stress-")))
        flags = [*args.up.split(), "--no-restart"]
        if args.kafka:
            stack.callback(kafka, "kill", directory)
            flags += ["--kafka", json.loads(kafka("start", directory, "--json"))["bootstrap"]]
        nodes = stack.enter_context(cluster(directory, flags))
        if args.link_mbit:
            cap_links(nodes, args.link_mbit)
        measure(args, directory, nodes)


main()
