"""TLS and SASL to real brokers."""

import json
import subprocess
from types import SimpleNamespace

import psycopg
import pytest
from confluent_kafka import Producer
from confluent_kafka.admin import AdminClient, NewTopic

from support.harness import BINARY, PATIENCE, ROOT, Cluster, Kafka, ndjson, reserve_port
from support.secured import Credentials

PLAIN = "org.apache.kafka.common.security.plain.PlainLoginModule required user_ann=\"sesame\";"
SCRAM = "org.apache.kafka.common.security.scram.ScramLoginModule required;"


@pytest.fixture(scope="module")
def brokers(tmp_path_factory):
    """Brokers with two more listeners each: `clear` asks for a password, and `sealed` for TLS and SCRAM."""
    home = tmp_path_factory.mktemp("kafka-security")
    keys = Credentials(home / "keys").directory
    (keys / "broker.pem").write_text((keys / "node.key").read_text() + (keys / "node.pem").read_text())
    kafka = Kafka(home / "brokers")
    kafka.script("create")
    ports = [reserve_port() for _ in range(6)]
    try:
        for broker, clear, sealed in zip(json.loads(kafka.script("status", "--json"))["brokers"], ports, ports[3:]):
            settings = {
                "listeners": f"PLAINTEXT://{broker['broker']},CONTROLLER://{broker['controller']},"
                f"CLEAR://127.0.0.1:{clear},SEALED://127.0.0.1:{sealed}",
                "listener.security.protocol.map": "PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT,CLEAR:SASL_PLAINTEXT,SEALED:SASL_SSL",
                "listener.name.clear.sasl.enabled.mechanisms": "PLAIN",
                "listener.name.clear.plain.sasl.jaas.config": PLAIN,
                "listener.name.sealed.sasl.enabled.mechanisms": "SCRAM-SHA-256",
                "listener.name.sealed.scram-sha-256.sasl.jaas.config": SCRAM,
                "ssl.keystore.type": "PEM",
                "ssl.keystore.location": keys / "broker.pem",
            }
            kafka.script("start", broker["id"], "--no-wait", *(f"--set={name}={value}" for name, value in settings.items()))
        kafka.script("wait")
        add_user = ["--alter", "--entity-type", "users", "--entity-name", "ann", "--add-config", "SCRAM-SHA-256=[password=sesame]"]
        jars = subprocess.check_output([ROOT / "scripts/kafka", "fetch"], text=True).strip()
        tool = ["java", "-cp", jars, "org.apache.kafka.tools.ConfigCommand", "--bootstrap-server", broker["broker"]]
        subprocess.run([*tool, *add_user], check=True, timeout=PATIENCE)
        yield {
            "clear": (f"127.0.0.1:{ports[0]}", "security.protocol=SASL_PLAINTEXT\nsasl.mechanism=PLAIN"),
            "sealed": (
                f"127.0.0.1:{ports[3]}",
                f"security.protocol=SASL_SSL\nsasl.mechanism=SCRAM-SHA-256\nssl.ca.location={keys / 'ca.pem'}",
            ),
        }
    finally:
        kafka.script("kill")


@pytest.mark.parametrize("listener", ["clear", "sealed"])
def test_a_cluster_logs_in_to_kafka(brokers, listener, tmp_path):
    bootstrap, protocol = brokers[listener]
    settings = tmp_path / "kafka.properties"

    settings.write_text(f"{protocol}\nsasl.username=ann\nsasl.password=guess\n")
    line = [BINARY, "node", "--role", "router", "--dir", tmp_path / "router", "--kafka", bootstrap, "--kafka-settings", settings]
    with subprocess.Popen(line, stderr=subprocess.PIPE, text=True) as router:
        try:
            verdict = next(said for said in router.stderr if "SASL authentication error" in said or said.startswith("error:"))
        finally:
            router.kill()
    assert "SASL authentication error" in verdict

    settings.write_text(f"{protocol}\nsasl.username=ann\nsasl.password=sesame\n")
    with Cluster(tmp_path / "up", "--kafka-settings", settings, kafka=SimpleNamespace(bootstrap=bootstrap)) as cluster:
        cluster.sql("CREATE STREAM s (n INT); CREATE MATERIALIZED VIEW v AS SELECT SUM(n) FROM s")
        cluster.produce("s", "p", 0, ndjson({"n": n} for n in range(1000)))
        cluster.await_rows("SELECT * FROM v", [(499_500,)])
        cluster.crash()
        cluster.start()
        cluster.await_rows("SELECT * FROM v", [(499_500,)])
        assert "sesame" not in (cluster.directory / "cluster.json").read_text()


def test_a_gateway_logs_in_to_read_a_topic(brokers, tmp_path, monkeypatch):
    bootstrap, protocol = brokers["clear"]
    settings = f"{protocol}\nsasl.username=ann\nsasl.password=sesame"
    connection = {"bootstrap.servers": bootstrap, **dict(line.split("=") for line in settings.splitlines())}
    admin, producer = AdminClient(connection), Producer(connection)
    # A broker asks a slow controller twice, and is then told that the topic exists.
    refusal = admin.create_topics([NewTopic("feed", 1, 3)])["feed"].exception()
    assert not refusal or refusal.args[0].name() == "TOPIC_ALREADY_EXISTS"
    producer.produce("feed", '{"n": 7}')
    assert producer.flush(PATIENCE) == 0
    (tmp_path / "source.properties").write_text(settings)
    monkeypatch.setenv("SKEWPROOF_SOURCE_KAFKA", bootstrap)
    monkeypatch.setenv("SKEWPROOF_SOURCE_KAFKA_SETTINGS", str(tmp_path / "source.properties"))
    with Cluster(tmp_path / "up") as cluster:
        cluster.sql("CREATE STREAM s (n INT) WITH (kafka_topic = 'feed'); CREATE MATERIALIZED VIEW v AS SELECT n FROM s")
        cluster.await_rows("SELECT * FROM v", [(7,)])


@pytest.mark.parametrize("setting", ["sasl.pasword=sesame", 'sasl.jaas.config=Module required password="sesame";', "sasl.password sesame"])
def test_a_refused_setting_is_not_quoted(setting, tmp_path):
    settings = tmp_path / "kafka.properties"
    settings.write_text(f"sasl.username=ann\n{setting}\n")
    line = [BINARY, "node", "--role", "router", "--dir", tmp_path / "router", "--kafka", "127.0.0.1:1", "--kafka-settings", settings]
    said = subprocess.run(line, capture_output=True, text=True, timeout=PATIENCE).stderr
    assert "sesame" not in said and "line 2" in said


def test_a_password_in_sql_is_refused_and_appears_nowhere(brokers, tmp_path, monkeypatch):
    bootstrap, protocol = brokers["clear"]
    (tmp_path / "source.properties").write_text(f"{protocol}\nsasl.username=ann\nsasl.password=not-sesame")
    monkeypatch.setenv("SKEWPROOF_SOURCE_KAFKA", bootstrap)
    monkeypatch.setenv("SKEWPROOF_SOURCE_KAFKA_SETTINGS", str(tmp_path / "source.properties"))
    with Cluster(tmp_path / "up", workers=1) as cluster:
        for options in [", kafka_password = 'sesame'", f", kafka_brokers = 'ann:sesame@{bootstrap}'", ""]:
            with pytest.raises(psycopg.Error) as refusal:
                cluster.sql(f"CREATE STREAM s (n INT) WITH (kafka_topic = 'feed'{options})")
            assert "sesame" not in str(refusal.value)
    assert not [path for path in cluster.directory.rglob("*") if path.is_file() and b"sesame" in path.read_bytes()]
