"""A gateway that reaches everything but the log. See journal/bug-copier-without-log.md."""

from support.harness import eventually
from support.late_gateways import cluster, relay  # noqa: F401
from support.topics import COUNTS, Topic


def test_a_stream_that_is_created_during_the_cut_is_copied_whole(cluster, relay, kafka):
    topic = Topic(kafka, 2)
    for partition in 0, 1:
        topic.write([partition], partition)
    cluster.await_rows("SELECT count(*) FROM skewproof.nodes WHERE role = 'gateway' AND state = 'up'", [(2,)], gateway=1)
    with relay.holding():
        topic.read_into(cluster)
        eventually(lambda: cluster.sql(COUNTS) == [(2, 2, 1)], seconds=15)
