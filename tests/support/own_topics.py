"""A log on topics of its own, and a topic that has one copy."""

import os
import uuid

from confluent_kafka import KafkaException
from confluent_kafka.admin import AdminClient, AlterConfigOpType, ConfigEntry, ConfigResource, NewPartitions, NewTopic

from support.harness import eventually
from support.topics import Topic

VIEW = "CREATE MATERIALIZED VIEW counts AS SELECT COUNT(*), COUNT(DISTINCT n) AS apart, SUM(n) FROM s"


def succeeds(request):
    try:
        for done in request().values():
            done.result()
        return True
    except KafkaException:
        return False


class OwnTopics:
    """The topics of a cluster's log."""

    def __init__(self, cluster, kafka):
        command = cluster.node("gateway-0")["command"]
        self.prefix = command[command.index("--kafka-prefix") + 1]
        self.connection = {"bootstrap.servers": kafka.bootstrap}
        self.admin = AdminClient(self.connection)

    def set(self, part, name, value):
        entry = ConfigEntry(name, value, incremental_operation=AlterConfigOpType.SET)
        resource = ConfigResource("topic", f"{self.prefix}-{part}", incremental_configs=[entry])
        eventually(lambda: succeeds(lambda: self.admin.incremental_alter_configs([resource])))

    def grow(self, part, count):
        name = f"{self.prefix}-{part}"

        def has_grown():
            succeeds(lambda: self.admin.create_partitions([NewPartitions(name, count)]))
            return len(self.admin.list_topics(name).topics[name].partitions) == count

        eventually(has_grown)


class OneCopy(Topic):
    """A topic that only broker 1 holds, so that it can lose its tail."""

    def __init__(self, kafka):
        self.kafka = kafka
        super().__init__(kafka, partitions=1, name=f"fragile-{uuid.uuid4().hex}")

    def create(self):
        def exists():
            wanted = NewTopic(self.name, 1, replica_assignment=[[1]], config={"min.insync.replicas": "1"})
            succeeds(lambda: self.admin.create_topics([wanted]))
            return self.name in self.admin.list_topics().topics

        eventually(exists)
        self.producer = self.new_producer()

    def segment(self):
        return self.kafka.directory / f"broker-1/data/{self.name}-0/{0:020}.log"

    def history(self):
        """What another replica would hold, if it stopped now."""
        return {path: path.read_bytes() for path in (self.segment(), self.segment().with_name("leader-epoch-checkpoint"))}

    def cut_to(self, size):
        self.while_down(lambda: os.truncate(self.segment(), size))

    def return_to(self, history):
        self.while_down(lambda: [path.write_bytes(held) for path, held in history.items()])

    def while_down(self, change):
        self.kafka.script("kill", 1)
        change()
        self.kafka.script("start")
        self.producer = self.new_producer()
