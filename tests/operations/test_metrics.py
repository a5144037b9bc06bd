"""A real Prometheus scrapes a secured cluster, and runs the alert rules and the dashboard's queries."""

import json
import re
import subprocess
from contextlib import contextmanager
from urllib.error import HTTPError
from urllib.parse import urlencode, urlsplit
from urllib.request import urlopen

from support.harness import ROOT, eventually, ndjson, reserve_port
from support.secured import Credentials, SecuredCluster
from support.topics import Topic

RULES = ROOT / "deploy/prometheus/alerts.yml"
DASHBOARD = ROOT / "deploy/grafana/skewproof.json"
VIEW = 'odd "\\ name'


@contextmanager
def prometheus(directory, cluster):
    """Yields a function from a query to its values. Alerts here fire without their usual wait."""
    directory.mkdir()
    targets = json.dumps([urlsplit(url).netloc for url in cluster.http_urls])
    config = RULES.with_name("prometheus.yml").read_text().replace("10s", "2s")
    (directory / "prometheus.yml").write_text(re.sub(r"targets: .*", f"targets: {targets}", config))
    (directory / RULES.name).write_text(re.sub(r"for: \w+\n", "for: 0s\n", RULES.read_text()))
    (directory / "skewproof-ca.pem").write_text((cluster.credentials.directory / "ca.pem").read_text())
    (directory / "skewproof.token").write_text(cluster.tokens["prometheus"])
    address = f"127.0.0.1:{reserve_port()}"

    def ask(query):
        try:
            with urlopen(f"http://{address}/api/v1/query?{urlencode({'query': query})}") as answer:
                return [float(series["value"][1]) for series in json.load(answer)["data"]["result"]]
        except OSError as error:
            assert not isinstance(error, HTTPError) or error.code == 503, f"{query}: {error.read()}"
            return []

    flags = ["--config.file=prometheus.yml", "--storage.tsdb.path=data", f"--web.listen-address={address}"]
    with subprocess.Popen(["prometheus", *flags], cwd=directory) as server:
        try:
            yield ask
        finally:
            server.kill()


def test_promtool_accepts_the_rules():
    subprocess.run(["promtool", "check", "rules", RULES], check=True)


def test_prometheus_sees_the_whole_cluster_and_its_faults(tmp_path, kafka):
    credentials = Credentials(tmp_path / "credentials")
    credentials.add_user("prometheus", "--read")
    cluster = SecuredCluster(tmp_path / "cluster", credentials, "--gateways", 2, "--coordinators", 1, "--no-restart")
    with cluster, prometheus(tmp_path / "prometheus", cluster) as ask:
        cluster.sql("CREATE STREAM s (k BIGINT)")
        cluster.sql('CREATE MATERIALIZED VIEW "%s" AS SELECT k, COUNT(*) FROM s GROUP BY k' % VIEW.replace('"', '""'))
        for gateway in (0, 1):
            cluster.produce("s", f"p{gateway}", 0, ndjson({"k": k} for k in range(100)), gateway=gateway)

        # Each gateway tells of both.
        eventually(lambda: ask("sum by (instance) (skewproof_ingest_saved_records_total)") == [200, 200])
        eventually(lambda: ask(f"count by (instance) (skewproof_worker_state_bytes{{view={json.dumps(VIEW)}}})") == [3, 3])
        status, text = cluster.request("GET", "/metrics")
        assert status == 200
        subprocess.run(["promtool", "check", "metrics"], input=text, check=True)
        for name in set(re.findall(r"skewproof_\w+", RULES.read_text())):
            eventually(lambda: ask(name))
        for panel in json.loads(DASHBOARD.read_text())["panels"]:
            for target in panel["targets"]:
                eventually(lambda: ask(target["expr"].replace("$job", "skewproof").replace("$__rate_interval", "1m")))

        def fires(alert, labels=""):
            return ask(f'ALERTS{{alertname="Skewproof{alert}",{labels}}}')

        eventually(lambda: ask("absent(ALERTS)"))
        cluster.produce("s", "p0", 0, ndjson({"k": k} for k in range(100)))
        assert cluster.post("s", "p0", 100, b"bad")[0] == 400
        eventually(lambda: all(fires(alert, 'stream="s"') for alert in ("ManyDuplicates", "SteadyDuplicates", "BadInput")))
        topic = Topic(kafka, partitions=1)
        cluster.sql(f"CREATE STREAM copied (k BIGINT) WITH (kafka_topic = '{topic.name}', kafka_brokers = '{kafka.bootstrap}')")
        eventually(lambda: ask('skewproof_stream_source_up{stream="copied"}') == [1, 1] and not fires("SourceDown"))
        topic.admin.delete_topics([topic.name])[topic.name].result()
        eventually(lambda: fires("SourceDown", 'stream="copied"'))
        cluster.sql("CREATE MATERIALIZED VIEW inverse AS SELECT MAX(1 / k) FROM s")
        eventually(lambda: fires("ViewFailing", 'view="inverse"') and ask("max(skewproof_view_errors)") == [2])
        cluster.sql("ALTER MATERIALIZED VIEW inverse SET (on_error = 'skip')")
        cluster.sql("INSERT INTO s VALUES (0)")
        eventually(lambda: fires("ViewSkipping", 'view="inverse"') and not fires("ViewFailing"))
        cluster.kill("worker-1")
        eventually(lambda: fires("NodeDown", 'node="worker-1"'))
        cluster.kill("coordinator-0")
        eventually(lambda: fires("NoCoordinator") and fires("Stale") and not fires("NodeDown"))
        for gateway in cluster.nodes("gateway"):
            cluster.kill(gateway["id"])
        eventually(lambda: fires("Unreachable"))
