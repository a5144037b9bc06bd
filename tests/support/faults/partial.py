"""From tests/: python -m support.faults.partial CASE DIRECTORY. Cuts only some links, with healthy nodes to spare.

It exits with 0 if the cluster goes on, with STALLED if it does not, and with 1 if the case could not be set up.
"""

import os
import sys
import threading
import time
from pathlib import Path

import psycopg
from confluent_kafka.admin import AdminClient, NewTopic

from support.harness import Cluster, eventually, ndjson

from .rig import ISOLATE, KAFKA_PORT, Rig

STALLED = 3
# Several times what it takes to replace a node that has died.
SECONDS_TO_GO_ON = 12
PRODUCERS = 24
MEMORY_MIB = 20


class Client(Cluster):
    """The harness's requests, sent to a rig."""

    def __init__(self, rig):
        self.sql_urls, self.http_urls = rig.sql, rig.http
        self.rounds = 0
        # Queries whose answers the remedy must not cost.
        self.must_remain = {}

    def states(self):
        try:
            return dict(self.sql("SELECT node, state FROM skewproof.nodes"))
        except psycopg.OperationalError:
            return {}

    def write_and_read(self):
        """Saves records in every input partition, and reads them from every worker."""
        for producer in range(PRODUCERS):
            keys = range(100 * producer, 100 * producer + 100)
            self.produce("s", f"p{producer}", 100 * self.rounds, ndjson({"k": k} for k in keys))
        self.rounds += 1
        self.await_rows("SELECT sum(n) FROM v", [(100 * PRODUCERS * self.rounds,)])


def router(rig, client):
    """One of two routers reaches only one of four workers."""
    return rig.named("router-1").cut_off("from connections out", only=rig.all("worker")[:3]), client.write_and_read


def gateway(rig, client):
    """A gateway cannot reach one worker."""
    return rig.named("gateway-1").cut_off("from connections out", only=rig.all("worker")[:1]), client.write_and_read


def worker(rig, client):
    """One worker cannot reach the gateways."""
    return rig.named("worker-1").cut_off("from connections out", only=rig.all("gateway")), client.write_and_read


def fill(client, rows=0):
    """Adds to the `rows` of the view `big` until a worker holds over half of its memory limit."""
    while client.sql("SELECT max(state_bytes) FROM skewproof.workers")[0][0] < (MEMORY_MIB << 20) * 0.6:
        client.produce("t", "p", rows, ndjson({"k": rows + k, "x": os.urandom(1500).hex()} for k in range(500)))
        rows += 500
        client.await_rows("SELECT count(*) FROM big", [(rows,)])
    client.must_remain = {"SELECT count(*) FROM big": [(rows,)]}
    return rows


def half_full(rig, client):
    """As `worker`, while the workers hold over half of their memory limit."""
    client.sql("CREATE STREAM t (k INT, x TEXT)")
    client.sql("CREATE MATERIALIZED VIEW big AS SELECT k, x FROM t")
    fill(client)
    return worker(rig, client)


def half_full_of_copies(rig, client):
    """The same, with a view whose plan sends some rows to several cells."""
    client.sql("CREATE STREAM t (k INT, x TEXT); CREATE STREAM one (n INT)")
    client.sql("INSERT INTO one VALUES (1)")
    client.sql("CREATE MATERIALIZED VIEW big AS SELECT k, x, n FROM t, one")
    client.produce("t", "p", 0, ndjson({"k": -k, "x": ""} for k in range(1, 20_001)))
    time.sleep(10)  # The first plan is only a guess, and its cells count until they are released.
    fill(client, 20_000)
    return worker(rig, client)


def stuck_routers(rig, client):
    """No router reaches the log. They must keep their partitions, and the gateway must say that it cannot serve."""

    def await_unready():
        eventually(lambda: b"not reaching the workers" in client.request("GET", "/readyz")[1])

    return rig.all("log")[0].cut_off(only=rig.all("router")), await_unready


def drain(rig, client):
    """No other worker reaches one worker, and a third is drained."""

    def drain_one():
        client.sql("SELECT skewproof.drain('worker-4')")
        eventually(lambda: client.states().get("worker-4") == "drained")

    return rig.named("worker-1").cut_off("from connections in", only=rig.all("worker")[1:]), drain_one


def broker(rig, client):
    """Only the other brokers reach one broker."""
    return rig.named("broker-1").cut_off(only=rig.nodes), client.write_and_read


def control_broker(rig, client):
    """Only the other brokers reach the one that leads the control partition."""
    admin = AdminClient({"bootstrap.servers": rig.addresses("broker", KAFKA_PORT)})

    def leader():
        topics = admin.list_topics().topics
        return max(0, *(topic.partitions[0].leader for name, topic in topics.items() if name.endswith("-control")))

    return rig.named(f"broker-{eventually(leader)}").cut_off(only=rig.nodes), client.write_and_read


def needed_broker(rig, client):
    """The same, while each broker holds the only copy of a partition of another topic."""
    admin = AdminClient({"bootstrap.servers": rig.addresses("broker", KAFKA_PORT)})
    lone = NewTopic("lone", 3, replica_assignment=[[host.number] for host in rig.all("broker")])
    admin.create_topics([lone])["lone"].result()
    return control_broker(rig, client)


ON_KAFKA = (broker, control_broker, needed_broker)
CASES = {case.__name__: case for case in (router, gateway, worker, half_full, half_full_of_copies, stuck_routers, drain, *ON_KAFKA)}


def ends_within(seconds, action):
    """Whether `action` ends in time. If it does not, it is left to end with this process."""
    outcome = []

    def attempt():
        try:
            action()
            outcome.append(None)
        except Exception as error:
            outcome.append(error)

    thread = threading.Thread(target=attempt, daemon=True)
    thread.start()
    thread.join(seconds)
    if outcome and outcome[0]:
        raise outcome[0]
    return bool(outcome)


def goes_on(case, directory):
    rig = Rig(directory, kafka=case in ON_KAFKA)
    for host in rig.hosts:
        host.start(*(["--frozen-limit-mib=0", "--memory-limit-mib", MEMORY_MIB] if case in (half_full, half_full_of_copies) and host.role == "worker" else []))
    rig.await_brokers()
    client = Client(rig)
    members = [host.name for host in rig.nodes if host.role != "log"]
    eventually(lambda: all(map(client.states().__contains__, members)))
    client.sql("CREATE STREAM s (k INT)")
    client.sql("CREATE MATERIALIZED VIEW v AS SELECT k, count(*) AS n FROM s GROUP BY k")
    client.write_and_read()
    client.await_rows("SELECT count(*) FROM skewproof.workers WHERE cells > 0", [(4,)])
    cut, action = case(rig, client)
    with cut:
        began = time.monotonic()
        has_ended = ends_within(SECONDS_TO_GO_ON, action)
        print(f"waited for {time.monotonic() - began:.1f} s")
        if has_ended:
            for query, rows in client.must_remain.items():
                client.await_rows(query, rows)
        return has_ended


if __name__ == "__main__":
    if os.getppid() != 0:  # Not yet the first process of a namespace, and so still on the real network.
        os.environ["SKEWPROOF_KAFKA_JAVA"] = "-Xms128m -Xmx384m -XX:-UsePerfData -XX:+UseSerialGC -XX:TieredStopAtLevel=1"
        os.environ["PATH"] += ":/usr/sbin:/sbin"
        os.execvp(ISOLATE[0], [*ISOLATE, sys.executable, "-u", "-m", "support.faults.partial", *sys.argv[1:]])
    # The kernel ends every node with this process.
    os._exit(0 if goes_on(CASES[sys.argv[1]], Path(sys.argv[2]).resolve()) else STALLED)
