"""A partition of a stream's topic has no leader. See journal/bug-leaderless-partition.md."""

from confluent_kafka.admin import NewTopic

from support.harness import Cluster, Kafka, eventually
from support.topics import COUNTS, Topic

SOURCE = "SELECT source_state, source_error FROM skewproof.streams WHERE stream = 's'"


def test_a_partition_without_a_leader_holds_back_no_other_after_a_restart(tmp_path):
    with Kafka(tmp_path / "kafka") as kafka, Cluster(tmp_path / "cluster", "--no-restart", workers=1) as cluster:
        topic = Topic(kafka, 1)
        topic.name += "-apart"
        apart = NewTopic(topic.name, 2, replica_assignment=[[1], [3]], config={"min.insync.replicas": "1"})
        topic.admin.create_topics([apart])[topic.name].result()
        topic.write([1])
        topic.read_into(cluster)
        cluster.await_rows(COUNTS, [(1, 1, 1)])
        cluster.kill("gateway-0")
        topic.write([4], 1)
        kafka.script("kill", 3)
        cluster.revive("gateway-0")
        topic.write([2])
        cluster.await_rows("SELECT 1", [(1,)])
        eventually(lambda: cluster.sql(COUNTS) == [(2, 2, 3)], seconds=20)
        cluster.await_rows(SOURCE, [("failing", "partition 1 has no leader")])
        kafka.script("start", 3)
        cluster.await_rows(COUNTS, [(3, 3, 7)])
        cluster.await_rows(SOURCE, [("live", None)])
