"""Brokers that take connections and do not answer."""

import contextlib

from confluent_kafka import KafkaException
from confluent_kafka.admin import AdminClient

from support.rewritten_topics import Relays


class Mutes(Relays):
    """Drops all that the broker at one port says."""

    def __init__(self, kafka):
        self.muted = None
        super().__init__(kafka, lambda message: message)

    def carry(self, source, target, change):
        with contextlib.suppress(OSError):
            super().carry(source, Gag(target, self, source.getpeername()[1]), change)


class Gag(contextlib.closing):
    def __init__(self, socket, mutes, port):
        super().__init__(socket)
        self.mutes, self.port, self.is_broken = mutes, port, False

    def sendall(self, message):
        self.is_broken |= self.mutes.muted == self.port
        if not self.is_broken:
            self.thing.sendall(message)


def leaders(kafka, ending):
    with contextlib.suppress(KafkaException):
        topics = kafka.client(AdminClient).list_topics(timeout=5).topics
        return {it.leader for name, topic in topics.items() if name.endswith(ending) for it in topic.partitions.values()}
    return set()
