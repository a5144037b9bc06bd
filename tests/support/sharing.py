"""Views that differ only in a constant."""

from support.harness import eventually

QUERY = """SELECT a.service, count(*) FROM alerts a
    JOIN alerts b ON b.service = a.service AND b.at > a.at
    JOIN alerts c ON c.service = a.service AND c.at > b.at WHERE a.service = {} GROUP BY 1"""


def define_alike(cluster):
    cluster.sql("CREATE STREAM alerts (service INT, at BIGINT)")
    for service in range(2, 10):
        cluster.sql(f"CREATE MATERIALIZED VIEW v{service} AS {QUERY.format(service)}")
    eventually(lambda: cluster.sql("SELECT shared_view FROM skewproof.views WHERE view = 'v2'")[0][0])
