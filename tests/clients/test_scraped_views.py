"""A real Prometheus scrapes views."""

import math
import subprocess
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from support.harness import Cluster, eventually
from support.on_call import Prometheus, job
from support.secured import Credentials, SecuredCluster
from support.suspension import resume, suspend

TEAMS = ["plain", 'a "quoted"\\n\nline', "é 日本", '"} 1\nup{a="', "007"]


def scrape(cluster: Cluster, path: str) -> tuple[int, str]:
    status, text = cluster.request("GET", f"/metrics/{path}")
    return status, text.decode()


def samples(cluster: Cluster, path: str) -> set[str]:
    status, text = eventually(lambda: (it := scrape(cluster, path))[0] != 503 and it)
    assert status == 200, text
    subprocess.run(["promtool", "check", "metrics"], input=text, text=True, check=True)
    return {line for line in text.splitlines() if not line.startswith("#")}


def test_prometheus_has_the_values_of_select_until_the_view_is_suspended(cluster: Cluster, tmp_path: Path) -> None:
    cluster.sql("CREATE STREAM s (team TEXT, rack INT, cpu DOUBLE PRECISION)")
    cluster.sql("CREATE MATERIALIZED VIEW load AS SELECT team, rack, count(*), avg(cpu) AS cpu FROM s GROUP BY 1, 2")
    for number, team in enumerate(TEAMS):
        cluster.sql("INSERT INTO s SELECT %s, i %% 40, i / %s::float8 FROM generate_series(1, 500) i", [team, number + 3])
    assert len(samples(cluster, "load")) == 400
    target = job(urlsplit(cluster.http_urls[1]).netloc, metrics_path="/metrics/load")
    with Prometheus(tmp_path / "prometheus", {"view": target}) as prometheus:
        eventually(lambda: prometheus.values("up") == [1])
        for column in ("count", "cpu"):
            found = eventually(lambda column=column: prometheus.ask(f"load_{column}"))
            rows = [(it["metric"]["team"], int(it["metric"]["rack"]), float(it["value"][1])) for it in found]
            assert sorted(rows) == sorted(cluster.sql(f"SELECT team, rack, {column} FROM load"))
        suspend(cluster, "load")
        eventually(lambda: (it := scrape(cluster, "load"))[0] == 503 and "suspended" in it[1])
        eventually(lambda: prometheus.values("up") == [0] and not prometheus.ask("load_cpu"))
        resume(cluster, "load")
        eventually(lambda: len(prometheus.ask("load_cpu")) == 200)


def test_each_type_has_a_value_and_null_has_none(cluster: Cluster) -> None:
    cluster.sql(
        'CREATE TABLE "9 odd" (id INT PRIMARY KEY, "a b" TEXT, x DOUBLE PRECISION, ok BOOLEAN, at TIMESTAMPTZ, n NUMERIC(5, 2))'
    )
    cluster.sql("""INSERT INTO "9 odd" VALUES (1, 'é', %s, true, '1970-01-01 00:01:00.5Z', 1.5)""", [-math.inf])
    cluster.sql("""INSERT INTO "9 odd" (id, x) VALUES (2, 'NaN')""")
    first = {
        f'x9_odd_{name}{{id="1",a_b="é"}} {value}' for name, value in [("x", "-Inf"), ("ok", 1), ("at", 60.5), ("n", "1.50")]
    }
    assert samples(cluster, "9%20odd") == first | {'x9_odd_x{id="2"} NaN'}
    assert 'x9_odd_id{a_b="é"} 1' in samples(cluster, "9%20odd?labels=a+b")


@pytest.mark.parametrize(
    ("path", "status", "words"),
    [
        ("twins", 400, "two rows have the labels"),
        ("twins?labels=host,n", 400, "choose the labels"),
        ("twins?labels=hots", 400, "hots"),
        ("twins?label=host", 400, "expected ?labels="),
        ("nothing", 404, "nothing"),
    ],
)
def test_what_cannot_be_scraped_is_refused_with_its_cause(cluster: Cluster, path: str, status: int, words: str) -> None:
    cluster.sql("CREATE TABLE IF NOT EXISTS twins (host TEXT, n INT)")
    cluster.sql("INSERT INTO twins VALUES ('', 1), (NULL, 2)")
    found, why = eventually(lambda: (it := scrape(cluster, path))[0] != 503 and it)
    assert found == status and words in why


@pytest.mark.parametrize("lost", ["worker", "coordinator"])
def test_a_scrape_needs_a_reader_and_gets_no_stale_values(tmp_path: Path, lost: str) -> None:
    credentials = Credentials(tmp_path / "credentials")
    credentials.add_user("prometheus", "--read")
    credentials.add_user("feed", "--produce", "s")
    with SecuredCluster(tmp_path / "cluster", credentials, "--no-restart", workers=1) as cluster:
        cluster.sql("CREATE STREAM s (k INT); CREATE MATERIALIZED VIEW v AS SELECT count(*) AS n FROM s")
        assert [cluster.request("GET", "/metrics/v", user=it)[0] for it in (None, "feed")] == [401, 403]
        eventually(lambda: cluster.request("GET", "/metrics/v", user="prometheus")[0] == 200)
        for node in cluster.nodes(lost):
            cluster.kill(node["id"])
        eventually(lambda: cluster.request("GET", "/metrics/v", headers={"X-Prometheus-Scrape-Timeout-Seconds": "1"})[0] == 503)


@pytest.mark.parametrize(
    ("name", "kind", "ending"),
    [
        ("top", "INT", "1, 2 ORDER BY cpu DESC LIMIT 10"),
        ("clock", "INT", "1, 2 HAVING max(at) > now() - INTERVAL '1 hour'"),
        ("subquery", "INT", "1, 2 HAVING avg(cpu) > (SELECT min(cpu) / 2 FROM subquery_usage)"),
        ("rolled", "INT", "team, ROLLUP (rack) HAVING rack > 0"),
        ("doubles", "DOUBLE PRECISION", "1, 2"),
    ],
)
def test_a_grouping_column_is_a_label_however_the_view_is_compiled(cluster: Cluster, name: str, kind: str, ending: str) -> None:
    cluster.sql(f"""CREATE STREAM {name}_usage (team TEXT, rack {kind}, cpu DOUBLE PRECISION, at TIMESTAMPTZ);
        CREATE MATERIALIZED VIEW {name} AS SELECT team, rack, avg(cpu) AS cpu FROM {name}_usage GROUP BY {ending}""")
    cluster.sql(f"INSERT INTO {name}_usage VALUES ('a', 7, 1, now()), ('a', 9, 1, now())")
    assert samples(cluster, name) == {f'{name}_cpu{{team="a",rack="{rack}"}} 1' for rack in (7, 9)}
