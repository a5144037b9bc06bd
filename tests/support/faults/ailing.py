"""`assorted` on either log, with transactions, metrics, a pager and the Python client, and with nodes that are unwell.

It takes the same variables.
"""

import contextlib
import functools
import itertools
import json
import os
import random
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path

from confluent_kafka import Consumer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic

from support.history import detours, followed, hedged, incidents, ledger, model, recent, samples, sinks
from support.history.journal import Journal
from support.history.recorder import PATIENCE, wait_until

from .assorted import CALM_SECONDS, Assorted
from .rig import CLIENTS, KAFKA_PORT, run
from .sick import SICKNESSES, stopped
from .trial import RATE

NODES = ("coordinator", "router", "gateway", "worker")
TOPIC = "paged"


class Ailing(Assorted):
    def __init__(self, directory: Path, draw: random.Random, kafka: bool) -> None:
        super().__init__(directory, draw, kafka)
        self.kafka, self.log = kafka, "broker" if kafka else "log"
        self.clients.rate = RATE / 20
        for host in self.rig.all("log"):
            run("mount", "-o", "remount,size=8g", host.home / "log")
        self._keep_transacting()
        self._keep_watching()
        if kafka:
            self._keep_using_topics()
        self.clients.rate = RATE

    def _send(self, target: Callable, *arguments: object) -> None:
        self.clients.sending.append(threading.Thread(target=target, args=arguments, daemon=True))
        self.clients.sending[-1].start()

    def _keep_transacting(self) -> None:
        clients = self.clients
        for statement in ledger.SCHEMA:
            clients.sql(statement)
        self.books = sinks.Receiver(clients.journal, CLIENTS, "books")
        clients.sql(f"CREATE SINK IF NOT EXISTS bookkeeper FROM books WITH (webhook = '{self.books.url}')")
        self.clerks = clerks = ledger.Clerks(clients.journal, clients.sql_urls)
        for work, pause in (
            [(clerks.transfer, 0.1)] * 4 + [(clerks.take_turn, 0.3)] * 3 + [(clerks.reload, 3), (clerks.audit, 0.5)] * 2
        ):
            self._send(clerks.keep, work, pause, clients.input_over)

    def _keep_watching(self) -> None:
        clients, journal, over = self.clients, self.clients.journal, self.clients.input_over
        for statement in samples.SCHEMA:
            clients.sql(statement)
        for protocol in samples.PATHS:
            self._send(samples.keep_sending, journal, clients.http_urls, protocol, over)
        self._send(self.clerks.keep, lambda: samples.count(journal, random.choice(clients.sql_urls)), 5, over)
        self._send(incidents.keep_paging, journal, clients.sql, self.directory / "alertmanager", CLIENTS, over, PATIENCE)
        clients.producers.append(hedged.ClientProducer(clients.poster, clients.shift, "samples", "python", lambda: RATE / 100))
        self._send(clients.producers[-1].run, over)
        self.top: Counter[tuple] = Counter()
        clients.read("python", "", hedged.follow, clients.http_urls, "busiest_pairs", self.top)
        clients.read("scraper", clients.http_urls[-1], hedged.scrape)

    def _keep_using_topics(self) -> None:
        clients, over = self.clients, self.clients.input_over
        self.brokers = {"bootstrap.servers": self.rig.addresses("broker", KAFKA_PORT)}
        admin = AdminClient(self.brokers)
        for name, partitions in (TOPIC, 1), (followed.TOPIC, followed.PARTITIONS):
            admin.create_topics([NewTopic(name, partitions, 3, config={"min.insync.replicas": "2"})])[name].result()
        time.sleep(2)  # Until every broker has heard of them.
        clients.sql(f"CREATE SINK IF NOT EXISTS feed FROM paged WITH (kafka_topic = '{TOPIC}')")
        clients.sql(followed.TABLE)
        self.followed_rows: list[tuple[int, int]] = []
        self._send(lambda: self.followed_rows.extend(followed.keep_writing(clients.journal, self.brokers, over)))
        self._send(self.clerks.keep, lambda: followed.read(clients.journal, clients.sql), 1, over)
        self._send(self.clerks.keep, lambda: followed.read_topic_again(clients.sql), 20, over)

    def before_trimming(self) -> None:
        """Adds a reader of a range. Unlike `recent`, this range reads no table, so its frozen rows are attached when a cell moves."""
        clients, band = self.clients, "CASE WHEN s.units = 2 THEN s.level / 32 END"
        views = {
            "lately": f"""SELECT task, {band} AS band, count(*) AS matches, sum(units) AS units, max(level) AS peak
                FROM samples s WHERE {recent.condition(clients.shift, clients.unix_time)} GROUP BY 1, 2""",
            "lately_by_task": "SELECT task, sum(matches) AS matches, sum(units) AS units, max(peak) FROM lately GROUP BY 1",
        }
        for name, query in views.items():
            clients.sql(f"CREATE MATERIALIZED VIEW IF NOT EXISTS {name} AS {query}")
        detour = detours.Detour({}, "SELECT * FROM lately_by_task", recent.QUESTION)
        clients.subscribers.append(clients.read("lately", clients.sql_urls[0], detours.follow, detour))

    def sickness(self, role: str, how: str) -> None:
        host = self.trial.victim(role)
        self.trial.suffer(f"{host.name} {how}", SICKNESSES[how](host), seconds=self.draw.uniform(8, 14))

    def handover(self, role: str) -> None:
        host = self.trial.victim(role)
        self.trial.suffer(f"{host.name} stopped by SIGTERM", stopped(host), seconds=1)

    def troubled_handover(self) -> None:
        host = self.trial.victim(self.draw.choice(["worker", "router"]))
        other = self.draw.choice([it for it in self.rig.nodes if it is not host and it.role in (host.role, "coordinator")])

        def crash() -> None:
            time.sleep(self.draw.uniform(0, 1))
            with other.killed():
                time.sleep(1)

        self.trial.suffer(f"{other.name} killed as {host.name} hands over", stopped(host, crash, patience=10), seconds=1)

    def log_fault(self) -> None:
        if self.kafka:
            return self.one_node("broker")
        [host] = self.rig.all("log")
        what, fault = self.draw.choice([("killed", host.killed), ("paused", host.paused), ("cut off", host.cut_off)])
        self.trial.suffer(f"{host.name} {what}", fault(), seconds=self.draw.uniform(0, 12))

    def events(self) -> Iterator[Callable[[], None]]:
        """Nodes that are unwell take turns with the other faults. The store is never lost, since audits read its archive."""
        ways = itertools.cycle(self.draw.sample(list(SICKNESSES), len(SICKNESSES)))
        sick: list[Callable[[], None]] = [functools.partial(self._any_sickness, role, ways) for role in (*NODES, self.log)]
        sick += [functools.partial(self.handover, role) for role in NODES] + [self.troubled_handover]
        others: list[Callable[[], None]] = [functools.partial(self.one_node, role) for role in NODES]
        others += [self.log_fault, self.blackout, self.router_behind, self.suspension, self.replacement, self.options]
        others += [self.drain, self.receiver_down, self.clocks_ahead]
        others += [self.two_nodes, self.some_links, self.useless_broker, self.store_down] * self.kafka
        first = [*others, *[self.backup] * self.kafka]
        decks = [itertools.repeat(sick), itertools.chain([first], itertools.repeat(others))]
        drawn = [(event for deck in it for event in self.draw.sample(deck, len(deck))) for it in decks]
        return itertools.chain.from_iterable(zip(*drawn, strict=True))

    def _any_sickness(self, role: str, ways: Iterator[str]) -> None:
        self.sickness(role, next(ways))

    def last_reads(self) -> None:
        """Once all input is visible."""
        clients = self.clients
        for url in clients.sql_urls:
            self.clerks.urls = [url]
            self.clerks.audit()
            samples.count(clients.journal, url, is_final=True)
        assert wait_until(lambda: [tuple(map(int, it)) for it in self.books.rows.copy()] == clients.sql("SELECT * FROM books"))
        assert wait_until(lambda: self.top == Counter(clients.sql(model.sql_of("busiest_pairs"))))
        if self.kafka:
            assert wait_until(lambda: clients.sql("SELECT backlog FROM skewproof.sinks WHERE sink = 'feed'") == [(0,)])
            wait_until(lambda: followed.read(clients.journal, clients.sql) == self.followed_rows)
            _copy_topic(clients.journal, self.brokers)


def _copy_topic(journal: Journal, brokers: dict) -> None:
    with contextlib.closing(Consumer({**brokers, "group.id": "unused", "enable.partition.eof": True})) as consumer:
        consumer.assign([TopicPartition(TOPIC, 0, 0)])
        while (message := consumer.poll(PATIENCE)) and not message.error():
            journal.write("delivery", sink="topic", changes=[sinks.as_list(json.loads(message.value() or b""))])


def ailing(directory: Path, kafka: bool) -> None:
    seed, seconds = int(os.environ.get("SKEWPROOF_TRIAL_SEED", "1")), int(os.environ.get("SKEWPROOF_TRIAL_SECONDS", "480"))
    trial = Ailing(directory, random.Random(seed), kafka)
    clients = trial.clients
    assert wait_until(clients.is_trimmed)
    with clients.calm():
        time.sleep(CALM_SECONDS)
    clients.fault("each disk is copied")
    for host in trial.rig.hosts:
        host.copy_disk()
    try:
        for event in itertools.takewhile(lambda _: clients.journal.now() < seconds - CALM_SECONDS, trial.events()):
            event()
    finally:
        _conclude(trial)


def _conclude(trial: Ailing) -> None:
    """A history is worth judging even if the cluster was too slow to get over a fault."""
    clients = trial.clients
    with clients.calm():
        time.sleep(CALM_SECONDS)
    print(f"{clients.journal.now():7.1f} the input ends")
    trial.report_use()
    print("views with frozen rows:", *clients.sql("SELECT DISTINCT view FROM skewproof.workers WHERE frozen_bytes > 0"))
    clients.settle(trial.last_reads)
    trial.trial.assert_nobody_died()
    figures = trial.trial.verdict()
    assert min(figures[it] for it in ("audits", "pages", "transfers: committed", "turns: committed", "reads of metrics")) > 5
