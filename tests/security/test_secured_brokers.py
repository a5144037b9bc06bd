"""The brokers, controllers and guards of scripts/kafka know their callers by the cluster's credentials."""

import json
import socket
import ssl
import subprocess
from pathlib import Path

import pytest

from support.harness import BINARY, PATIENCE, ROOT, Kafka, patiently
from support.secured import Credentials, SecuredCluster

# Kafka's ApiVersions, which needs no login.
QUESTIONS = dict.fromkeys(["broker", "controller"], bytes.fromhex("0000000a0012000000000000ffff"))
QUESTIONS["guard"] = b"GET /report HTTP/1.0\r\n\r\n"


def is_answered(address: str, question: bytes, uses_tls: bool, keys: Path | None = None) -> bool:
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
    if keys:
        tls.load_cert_chain(keys / "node.pem", keys / "node.key")
    host, port = address.split(":")
    with socket.create_connection((host, int(port)), PATIENCE) as plain:
        try:
            with tls.wrap_socket(plain) if uses_tls else plain as stream:
                stream.sendall(question)
                # Anything else is an alert of TLS.
                return stream.recv(1) in (b"\0", b"H")
        except (ssl.SSLError, ConnectionError):
            return False


def test_brokers_that_are_secured_later_keep_their_log_and_answer_only_nodes(tmp_path: Path) -> None:
    credentials, strangers = Credentials(tmp_path / "keys"), Credentials(tmp_path / "other").directory
    keys = credentials.directory
    with Kafka(tmp_path / "kafka") as kafka:
        with SecuredCluster(tmp_path / "cluster", credentials, workers=1, kafka=kafka) as cluster:
            cluster.sql("CREATE TABLE t (k INT PRIMARY KEY); INSERT INTO t VALUES (1)")
        kafka.script("stop")
        kafka.script("secure", "--credentials", keys)
        kafka.script("start")
        for broker in json.loads(kafka.script("status", "--json"))["brokers"]:
            for service, question in QUESTIONS.items():
                assert is_answered(broker[service], question, True, keys)
                assert not is_answered(broker[service], question, True, strangers)
                assert not is_answered(broker[service], question, True)
                assert not is_answered(broker[service], question, False)
        # Nodes use their credentials beyond loopback. This address counts as that, and leads to the same brokers.
        beyond = kafka.bootstrap.replace("127.0.0.1", "0.0.0.0")
        with SecuredCluster(tmp_path / "cluster", credentials, "--kafka", beyond, workers=1) as cluster:
            patiently(lambda: cluster.sql("INSERT INTO t VALUES (2)"))
            # After a crash of them all, the guards compare their disks.
            kafka.script("kill")
            kafka.script("start")
            patiently(lambda: cluster.sql("INSERT INTO t VALUES (3)"))
            cluster.await_rows("SELECT k FROM t ORDER BY k", [(1,), (2,), (3,)])


@pytest.mark.parametrize("program", ["brokers", "node"])
def test_nothing_goes_beyond_loopback_without_credentials(tmp_path: Path, program: str) -> None:
    # That address is no loopback, and yet leads only to this machine.
    commands: dict[str, list[str | Path]] = {
        "brokers": [ROOT / "scripts/kafka", "create", tmp_path, "--hosts", "0.0.0.0,0.0.0.0,0.0.0.0", "--node", "1"],
        "node": [BINARY, "backup", "--kafka", "0.0.0.0:1", "--checkpoints", tmp_path, "--to", tmp_path / "backups"],
    }
    refused = subprocess.run(commands[program], capture_output=True, text=True, timeout=PATIENCE)
    assert refused.returncode == 1 and "without authentication" in refused.stderr, refused.stderr
