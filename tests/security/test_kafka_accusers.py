"""Secured brokers heed only those who may write to a log. See journal/bug-strangers-complaints.md."""

import contextlib
import json
import time

import pytest
from confluent_kafka import KafkaException
from confluent_kafka.admin import AclBinding, AdminClient, ConfigResource, NewTopic

from support.broker_disks import NODES, QUIET, Brokers
from support.complaints import assert_for_a_while, standing_aside
from support.harness import eventually, reserve_port
from support.stalls import repeating

USERS = 'org.apache.kafka.common.security.plain.PlainLoginModule required user_ours="sesame" user_tenant="sesame";'


@pytest.fixture
def secured(tmp_path):
    """Brokers with an authorizer and a listener that asks for a password, and the address of that for each."""
    kafka = Brokers(tmp_path / "kafka")
    kafka.script("create")
    status, addresses = json.loads(kafka.script("status", "--json")), [f"127.0.0.1:{reserve_port()}" for _ in NODES]
    kafka.bootstrap = status["bootstrap"]
    try:
        for broker, address in zip(status["brokers"], addresses):
            settings = {
                "listeners": f"PLAINTEXT://{broker['broker']},CONTROLLER://{broker['controller']},LOGIN://{address}",
                "listener.security.protocol.map": "PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT,LOGIN:SASL_PLAINTEXT",
                "listener.name.login.sasl.enabled.mechanisms": "PLAIN",
                "listener.name.login.plain.sasl.jaas.config": USERS,
                "authorizer.class.name": "org.apache.kafka.metadata.authorizer.StandardAuthorizer",
                "super.users": "User:ANONYMOUS",
            }
            kafka.script("start", broker["id"], "--no-wait", *(f"--set={name}={value}" for name, value in settings.items()))
        kafka.script("wait")
        yield kafka, ",".join(addresses)
    finally:
        kafka.script("kill")


def log_in(bootstrap, user):
    login = {"security.protocol": "SASL_PLAINTEXT", "sasl.mechanism": "PLAIN", "sasl.username": user, "sasl.password": "sesame"}
    return AdminClient({"bootstrap.servers": bootstrap, **login, **QUIET})


def give(admin, user, topic, settings):
    """Whether the topic exists and the user may write to it."""
    with contextlib.suppress(KafkaException):
        admin.create_topics([NewTopic(topic, 1, 3, config=settings)])[topic].result()
    with contextlib.suppress(KafkaException):
        (allowed,) = admin.create_acls([AclBinding("topic", topic, "literal", f"User:{user}", "*", "write", "allow")]).values()
        allowed.result()
        return topic in admin.list_topics(timeout=5).topics


def accusing(admin, accused):
    def complain():
        for hearer in NODES:
            resources = [ConfigResource("broker", str(hearer)), ConfigResource("topic", f"skewproof-cannot-reach-{accused}")]
            admin.describe_configs(resources, request_timeout=1)
        time.sleep(0.25)

    return repeating(complain)


def test_neither_a_stranger_nor_another_tenant_takes_a_secured_broker_out_of_service(secured):
    kafka, bootstrap = secured
    stranger = kafka.client(AdminClient)
    eventually(lambda: give(stranger, "ours", "log-control", {"flush.messages": 1, "max.message.bytes": 33 << 20}))
    eventually(lambda: give(stranger, "tenant", "orders-input", {}))
    with accusing(stranger, 1), accusing(log_in(bootstrap, "tenant"), 2):
        assert_for_a_while(lambda: not standing_aside(kafka))
        with accusing(log_in(bootstrap, "ours"), 3):
            eventually(lambda: standing_aside(kafka) == {3})
