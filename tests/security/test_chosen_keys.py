"""Someone who has read the source, or who runs a cluster of their own, cannot choose where data goes."""

from urllib.request import Request, urlopen

from support.harness import NDJSON, PATIENCE, Cluster, eventually, ndjson

WORKERS = 4


def mix(state, value):
    """The hypercube's fixed mixing function."""
    bits = (state ^ value) * 0x9E3779B97F4A7C15 % 2**64
    bits = (bits ^ bits >> 32) * 0xD6E8FEB86659FD93 % 2**64
    return bits ^ bits >> 32


def test_keys_chosen_against_the_fixed_part_of_routing_are_balanced(tmp_path):
    salt = mix(0x5BD1E995C6A4A793, 0)
    keys = [key for key in range(80_000) if mix(salt, key) * WORKERS >> 64 == 0]
    with Cluster(tmp_path, "--partitioning", "static", workers=WORKERS) as cluster:
        cluster.sql("CREATE STREAM s (k BIGINT)")
        cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT k, count(*) FROM s GROUP BY k")
        cluster.produce("s", "p", 0, ndjson({"k": key} for key in keys))

        def all_received():
            rows = cluster.sql("SELECT records_received FROM skewproof.workers WHERE view = 'v'")
            return sum(count for (count,) in rows) >= len(keys) and rows

        (busiest,) = max(eventually(all_received))
        assert busiest < 1.15 * len(keys) / WORKERS


def test_each_cluster_has_its_own_seed_and_keeps_it_through_a_restart(tmp_path):
    def affinities(cluster):
        cluster.sql("CREATE STREAM IF NOT EXISTS s (k BIGINT)")

        def affinity(producer):
            url = f"{cluster.http_urls[0]}/v1/streams/s/records?producer={producer}&sequence=0"
            with urlopen(Request(url, ndjson([{"k": 1}]), {"Content-Type": NDJSON}), timeout=PATIENCE) as answer:
                return answer.headers["Skewproof-Affinity"]

        return [affinity(f"p{n}") for n in range(8)]

    with Cluster(tmp_path / "first", workers=1) as cluster:
        first = affinities(cluster)
        cluster.crash()
        cluster.start()
        assert affinities(cluster) == first
    with Cluster(tmp_path / "second", workers=1) as cluster:
        assert affinities(cluster) != first


def test_no_answer_depends_on_the_order_of_a_hash_table(cluster):
    cluster.sql("CREATE STREAM s (k INT); CREATE MATERIALIZED VIEW v AS SELECT k, count(*) AS n FROM s GROUP BY k")
    cluster.sql("INSERT INTO s VALUES " + ", ".join(f"({k})" for k in range(100)))
    for query in [
        "SELECT array_agg(k) FROM v",
        "SELECT ARRAY(SELECT k FROM v)",
        "SELECT DISTINCT ON (n) k FROM v",
        "SELECT sum(k * place) FROM (SELECT k, row_number() OVER (ORDER BY n) AS place FROM v) numbered",
        "SELECT a.k, b.k FROM v a JOIN v b USING (n) ORDER BY n LIMIT 3",
    ]:
        assert cluster.sql(query) == cluster.sql(query) == cluster.sql(query, gateway=1), query
