"""Kafka, with its guard bypassed, comes back without entries that it had acknowledged.

The races that bring this about are forced in crates/storage/log/tests/kafka_outage.rs. Here every broker
is simply given an old disk, which leaves the same log.
"""

import contextlib
import http.client
import shutil
import time
from urllib.parse import urlsplit

from support.history import journal
from support.history.recorder import wait_until

from .rig import copy_disks, run
from .trial import OUTAGE, Trial


def readiness(url):
    with contextlib.closing(http.client.HTTPConnection(urlsplit(url).netloc, timeout=5)) as connection:
        try:
            connection.request("GET", "/readyz")
            answer = connection.getresponse()
            return answer.status, answer.read().decode()
        except (OSError, http.client.HTTPException) as error:
            return None, repr(error)


def _restore_topic(broker, topic):
    for partition in broker.disk.glob(f"*{topic}-*"):
        shutil.rmtree(partition)
        run("cp", "-a", "--sparse=always", broker.home / "old" / partition.name, partition)


def shortened(directory, witness, restart=True, topic=None):
    """Only one node, of the role `witness`, remembers the lost cuts. If only `topic` is lost, none need."""
    trial = Trial(directory)
    rig, brokers = trial.rig, trial.rig.all("broker")
    trial.clients.fault("copying the brokers' disks")
    # At one moment: plain Kafka can crash on disks that disagree about who was elected.
    with trial.outage():
        copy_disks(brokers)
    trial.recover("copying")
    time.sleep(OUTAGE)
    assert trial.clients.progresses()
    trial.calm()

    trial.clients.fault(f"the brokers lose the end of {topic or 'every topic'}")
    kept = rig.all(witness)[:1]
    forgetful = [node for node in rig.nodes if restart or node not in kept]
    for host in forgetful + brokers:
        host.kill()
    for node in set(rig.nodes) - set(kept):
        node.empty_disk()
    for broker in brokers:
        _restore_topic(broker, topic) if topic else broker.restore_disk()
        broker.start("--unguarded")
    lost_at = trial.clients.journal.now()
    for node in rig.nodes:
        node.command.append("--kafka-durable")  # Otherwise a node does not start on such brokers.
    for node in set(forgetful) - set(kept):
        node.start()
    if restart and kept:
        # The worst order: all the others have the log, and time to act on it, before the witness starts.
        assert wait_until(lambda: any(readiness(url)[0] for url in rig.http)), "no gateway reached the log"
        time.sleep(2 * OUTAGE)
        kept[0].start()

    def says_so(url):
        status, reason = readiness(url)
        return status == 503 and "halted" in reason and "log" in reason and ("shortened" in reason or "lacks" in reason)

    reported = wait_until(lambda: all(map(says_so, rig.http)))
    print(*map(readiness, rig.http), sep="\n")
    reported_at = trial.clients.journal.now()
    time.sleep(OUTAGE)
    trial.clients.stop()
    trial.verdict(may_halt=True)
    assert reported, "the shortened log was not reported"
    events = journal.load(trial.path)
    newest = max(event["version"] for event in events if event.get("version") and event["began"] < lost_at)
    published = [event for event in events if event.get("version") and event["began"] > lost_at]
    assert not published, f"after version {newest}, published from the shortened log: {str(published[0])[:300]}"
    # No node needs a witness to lost input, and so none waits: there, records are taken until the halt.
    closed_at = reported_at if topic else lost_at
    saved = [event for event in events if event.get("status") == 200 and event["began"] > closed_at]
    assert not saved, f"a halted cluster took records: {saved[0]}"
