"""A batch that is sent again after its stream was rotated. Each test states what should hold."""

from support.harness import Cluster, ndjson
from support.stalls import known_issue


@known_issue("without `relation`, a gateway cannot tell a batch that is sent again from a new load")
def test_a_batch_that_names_no_relation_counts_once_across_a_rotation(cluster: Cluster) -> None:
    cluster.sql("CREATE STREAM s (n INT)")
    cluster.produce("s", "p", 5, ndjson([{"n": 5}]))
    cluster.sql("ALTER STREAM s RENAME TO old; CREATE STREAM s (n INT)")
    cluster.produce("s", "p", 5, ndjson([{"n": 5}]))
    cluster.produce("s", "p", 6, ndjson([{"n": 6}]))
    cluster.await_rows("SELECT max(n) FROM s", [(6,)])
    assert cluster.sql("SELECT n FROM old UNION ALL SELECT n FROM s ORDER BY n") == [(5,), (6,)]
