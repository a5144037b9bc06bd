"""A gateway that reaches everything but the log. See journal/bug-copier-without-log.md."""

import itertools
import time

from support.harness import eventually
from support.late_gateways import cluster, relay  # noqa: F401
from support.stalls import repeating
from support.topics import Topic

COUNT = "SELECT count FROM counts"


def test_another_gateway_copies_the_share_of_one_that_cannot_save(cluster, relay, kafka):
    topic = Topic(kafka, 2)
    topic.read_into(cluster)
    cluster.sql("CREATE MATERIALIZED VIEW halves AS SELECT n % 2 AS half, max(n) AS highest FROM s GROUP BY 1")
    cluster.await_rows("SELECT count(*) FROM skewproof.nodes WHERE role = 'gateway' AND state = 'up'", [(2,)])
    cluster.await_rows("SELECT count FROM counts", [(0,)], gateway=1)

    def write(first):
        topic.write([first], 0)
        topic.write([first + 1], 1)
        cluster.await_rows("SELECT count, apart FROM counts", [(first + 2, first + 2)])

    write(0)
    cluster.await_rows("SELECT source_state FROM skewproof.streams WHERE stream = 's'", [("live",)])
    numbers = itertools.count(2)
    write_one = lambda: (topic.write([number := next(numbers)], number % 2), time.sleep(0.01))
    with repeating(write_one):
        eventually(lambda: cluster.sql(COUNT)[0][0] > 50)
        with relay.holding():
            wanted = cluster.sql(COUNT)[0][0] + 200
            eventually(lambda: cluster.sql("SELECT count(*) FROM halves WHERE highest > %s", [wanted]) == [(2,)])
    total = next(numbers)
    cluster.await_rows("SELECT count, apart FROM counts", [(total, total)])
