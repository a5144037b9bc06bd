"""Records that are on their way while their table is rotated. Each test states what should hold."""

from concurrent.futures import ThreadPoolExecutor

from support import late_gateways
from support.harness import PATIENCE, Cluster, ndjson
from support.stalls import known_issue

cluster, relay = late_gateways.cluster, late_gateways.relay


# On a slow host the append is given up, and its sender is told so.
@known_issue("nothing fences a producer's append when its table is renamed", strict=False)
def test_a_put_that_is_confirmed_is_not_lost_with_a_rotated_table(cluster: Cluster, relay: late_gateways.Relay) -> None:
    cluster.sql("CREATE TABLE t (v TEXT PRIMARY KEY); CREATE TABLE archive (v TEXT PRIMARY KEY)")
    late_gateways.catch_up(cluster)
    with ThreadPoolExecutor(1) as pool:
        with relay.holding(b"a late put"):
            posting = pool.submit(cluster.post, "t", "p", 0, ndjson([{"v": "a late put"}]), gateway=1)
            assert relay.is_holding.wait(PATIENCE)
            cluster.sql("ALTER TABLE t RENAME TO old; CREATE TABLE t (v TEXT PRIMARY KEY)")
            cluster.sql("INSERT INTO archive SELECT * FROM old; DROP TABLE old")
        status, _ = posting.result()
    cluster.sql("INSERT INTO t VALUES ('a later row')")
    assert status != 200 or ("a late put",) in cluster.sql("SELECT v FROM t UNION ALL SELECT v FROM archive")
