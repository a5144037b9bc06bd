"""Runs every kind of client against a cluster, each on its own thread, into one history file."""

import contextlib
import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

from . import detours, model, sinks, tables, tickets
from .channelled import ChannelProducer
from .journal import Journal
from .producers import Poster, Producer, spoil
from .readers import Reader, connect

# Every wait ends as soon as it can. This bounds it, generously enough for two busy cores.
PATIENCE = 180
INPUT_IS_GONE = "55000"
SHIFT_SECONDS = 6
# Samples come from six producers: (requests in flight, whether it gives up on 429).
SAMPLERS = [(1, False), (1, False), (4, False), (4, False), (4, True), (1, True)]
SAMPLES_SHARE = 0.97


def wait_until(holds, seconds=PATIENCE):
    """Whether `holds()` came true in time."""
    deadline = time.monotonic() + seconds
    while not holds():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.05)
    return True


def _spawn(target, *arguments):
    thread = threading.Thread(target=target, args=arguments, daemon=True)
    thread.start()
    return thread


class Recorder:
    """`rate`, in records a second, may be changed while it runs. With a `retention`, input gets trimmed."""

    def __init__(self, path, sql_urls, http_urls, rate, all_give_up=False, retention=None):
        self.stream_options = f"WITH (retention = '{retention}')" if retention else ""
        self.journal, self.sql_urls, self.http_urls, self.rate = Journal(path), sql_urls, http_urls, rate
        self.input_over, self.over = threading.Event(), threading.Event()
        shift = self.shift = int(rate * SHIFT_SECONDS / len(SAMPLERS))
        self.unix_time = time.time()
        self.journal.write("start", shift=shift, unix_time=self.unix_time)
        self.poster = Poster(self.journal, http_urls)
        self.producers = [
            Producer(self.poster, shift, "samples", f"sampler-{n}", self._sampler_rate, *manner)
            for n, manner in enumerate([(4, True)] * len(SAMPLERS) if all_give_up else SAMPLERS)
        ]
        self.producers += [
            Producer(self.poster, shift, "tasks", "scheduler", lambda: self.rate * (1 - SAMPLES_SHARE), 3, all_give_up),
            Producer(self.poster, shift, "jobs", "scheduler", lambda: 40),
            Producer(self.poster, shift, "machines", "fleet", lambda: 10, 2),
            ChannelProducer(self.poster, shift, "samples", "channelled", lambda: self.rate / 100, 1, all_give_up),
        ]
        self.sending, self.probes, self.holders, self.subscribers = [], [], [], []
        self.definer, self.receiver, self.ticket_senders = None, None, []

    def _sampler_rate(self):
        return self.rate * SAMPLES_SHARE / len(SAMPLERS)

    def sql(self, statement):
        """The rows of a statement that is safe to repeat, from whichever gateway will answer."""
        deadline = time.monotonic() + PATIENCE
        while True:
            for url in self.sql_urls:
                try:
                    with connect(url) as connection:
                        cursor = connection.execute(statement)
                        return cursor.fetchall() if cursor.description else None
                except psycopg.OperationalError as error:
                    if error.sqlstate == INPUT_IS_GONE or time.monotonic() > deadline:
                        raise
            time.sleep(0.2)

    def start(self):
        for statement in model.schema(self.stream_options):
            self.sql(statement)
        self.sending = [_spawn(producer.run, self.input_over) for producer in self.producers]
        self.sending.append(_spawn(spoil, self.poster, self.input_over))
        for n, (sql, http) in enumerate(zip(self.sql_urls, self.http_urls)):
            self.read(f"poller-{n}", sql, Reader.poll)
            self.holders.append(self.read(f"holder-{n}", sql, Reader.transact, *((5, 20) if n else (62, 63))))
            self.probes.append(self.read(f"transaction-{n}", sql, Reader.transact, 0, 0.6))
            for question in (model.PRODUCERS, "highest_jobs", "busiest_machines" if n else "by_machine"):
                self.subscribers.append(self.read(f"{question}-{n}", sql, Reader.subscribe, question))
            self.subscribers.append(self.read(f"events-{n}", http, Reader.listen, "one_task" if n else "few_jobs"))
        return self

    def keep_defining_views(self):
        """Each new view reads the log from its start, so this is for short runs."""
        self.definer = self.read("definer", self.sql_urls[0], Reader.define, self.sql_urls[-1], [])

    def keep_polling(self):
        """Adds two dashboards to each gateway, whose reads the cluster keeps."""
        for n, url in enumerate(self.sql_urls * 2):
            self.read(f"dashboard-{n}", url, Reader.poll, True)

    def replace_view(self, name):
        """Replaces a view by itself, which drops all that is kept for its readers."""
        self.sql(f"CREATE OR REPLACE MATERIALIZED VIEW {name} AS {model.VIEWS[name]}")

    def keep_sending_tickets(self, tokens=None):
        """`tokens` has, by name, the users of a secured cluster who may send to any stream."""
        self.sql(f"CREATE STREAM IF NOT EXISTS {tickets.STREAM} {self.stream_options}")
        self.sql(f"CREATE MATERIALIZED VIEW IF NOT EXISTS {tickets.VIEW}")
        gateways = list(zip(self.sql_urls, self.http_urls))
        for manner in [(tickets.UNNUMBERED,)] * 3 + [(tickets.INSERT,), ("skewproof",), *(tokens or {}).items()]:
            self.ticket_senders.append(tickets.Sender(self.journal, gateways, *manner))
            self.sending.append(_spawn(self.ticket_senders[-1].run, self.input_over))

    def keep_changing_rows(self):
        for statement in tables.SCHEMA:
            self.sql(statement)
        gateways = list(zip(self.sql_urls, self.http_urls))
        self.sending += [_spawn(tables.Writer(self.journal, gateways, key).run, self.input_over) for key in range(4)]

    def keep_paging(self, address: str) -> sinks.Receiver:
        """Has a sink send to a web server at this address, which must be one of this machine's."""
        self.receiver = sinks.Receiver(self.journal, address)
        for statement in self.receiver.schema:
            self.sql(statement)
        return self.receiver

    def keep_altering(self) -> None:
        """Adds a column to the busiest stream and drops it again, which no producer and no view may notice."""

        def alter() -> None:
            for change in itertools.cycle(["ADD COLUMN IF NOT EXISTS note TEXT", "DROP COLUMN IF EXISTS note"]):
                try:
                    self.sql(f"ALTER STREAM samples {change}")
                except psycopg.Error as error:
                    self.journal.write("error", client="alterer", sqlstate=error.sqlstate, message=str(error))
                if self.input_over.wait(2):
                    return

        self.sending.append(_spawn(alter))

    def keep_growing(self) -> None:
        """Adds a view with about one row for each sample, which soon goes quiet. It must add up to `by_task`."""
        totals = "SUM(matches)::bigint, SUM(units)::bigint, MAX(level)"
        question = f"SELECT current_version(), current_version_time(), task, {totals} FROM by_level GROUP BY task"
        self.sql("""CREATE MATERIALIZED VIEW IF NOT EXISTS by_level AS
            SELECT level, task, COUNT(*) AS matches, SUM(units) AS units FROM samples GROUP BY level, task""")

        def read() -> None:
            while not self.input_over.wait(5):
                began = self.journal.now()
                with contextlib.suppress(psycopg.OperationalError):
                    rows = self.sql(question)
                    cut_at = rows[0][1].isoformat(timespec="microseconds")
                    facts = {"version": rows[0][0], "version_time": cut_at, "transaction": None, "began": began}
                    self.journal.write("read", client="by_level", question="by_task", rows=[it[2:] for it in rows], **facts)

        self.sending.append(_spawn(read))

    def keep_ranking(self) -> None:
        self.sql(f"CREATE MATERIALIZED VIEW IF NOT EXISTS by_pair WITH (priority = 'critical') AS {model.PAIRS['by_pair']}")
        for question, url in zip(("busiest_pairs", "highest_pairs"), itertools.cycle(self.sql_urls)):
            self.subscribers.append(self.read(question, url, Reader.subscribe, question))

    def keep_taking_detours(self) -> dict[str, detours.Detour]:
        """Adds the views of detours.py, with a reader for each kind. The rows of their table keep changing."""
        for statement in detours.LISTS:
            self.sql(statement.format(self.stream_options))
        kinds = detours.detours(self.shift, self.unix_time)
        views = [f"{name} {rest}" for detour in kinds.values() for name, rest in detour.views.items()]
        with ThreadPoolExecutor(len(views)) as pool:
            list(pool.map(lambda view: self.sql(f"CREATE MATERIALIZED VIEW IF NOT EXISTS {view}"), views))
        for (kind, detour), url in zip(kinds.items(), itertools.cycle(self.sql_urls)):
            self.subscribers.append(self.read(kind, url, detours.follow, detour))

        def change() -> None:
            for turn in itertools.takewhile(lambda _: not self.input_over.wait(1), itertools.count(1)):
                with contextlib.suppress(psycopg.OperationalError):
                    self.sql(f"UPDATE task_rows SET turn = {turn} WHERE task = {turn * 11 % model.TASKS}")

        self.sending.append(_spawn(change))
        return kinds

    def _count_tickets(self):
        """On every gateway, once the writes that did not wait have had time to show."""
        saved = set().union(*(sender.saved for sender in self.ticket_senders))
        wait_until(lambda: saved <= {ticket for (ticket,) in self.sql("SELECT ticket FROM by_ticket")})
        for url in self.sql_urls:
            with connect(url) as connection:
                tickets.count(self.journal, connection)

    def is_trimmed(self):
        """Whether the log has forgotten some input, which a new view then cannot be built from."""
        try:
            self.sql("CREATE MATERIALIZED VIEW IF NOT EXISTS probe AS SELECT COUNT(*) FROM jobs")
        except psycopg.errors.ObjectNotInPrerequisiteState:
            return True
        self.sql("DROP MATERIALIZED VIEW IF EXISTS probe FORCE")
        return False

    def read(self, name, url, *way):
        reader = Reader(self.journal, name, url, self.over)
        _spawn(reader.keep, *way)
        return reader

    def fault(self, text):
        print(f"{self.journal.now():7.1f} {text}", flush=True)
        self.journal.write("fault", text=text)

    @contextlib.contextmanager
    def calm(self):
        began = self.journal.now()
        yield
        self.journal.write("calm", began=began)

    def progresses(self, gateways=all, seconds=PATIENCE):
        """Whether, from now, new records of every producer come to be read through `all` or `any` gateways."""
        sent = {(producer.stream, producer.name): producer.next for producer in self.producers}

        def sees_more(probe):
            ends = {(s, p): int(beyond.split("-")[-1]) if beyond else end for s, p, end, beyond in probe.producers}
            return all(ends.get(producer, 0) > count for producer, count in sent.items())

        return wait_until(lambda: gateways(map(sees_more, self.probes)), seconds)

    def settle(self, last_reads=lambda: None):
        """Ends the input, gives the cluster time to show all of it to every client, and ends the history."""
        self.input_over.set()
        if wait_until(lambda: not any(thread.is_alive() for thread in self.sending)):
            wait_until(lambda: any(self.poster.is_within(probe.producers) for probe in self.probes))
            version = max(probe.version for probe in self.probes)
            wait_until(lambda: all(reader.version >= version for reader in self.probes + self.subscribers))
            self.journal.write("settled", version=version, clients=[r.name for r in self.probes + self.subscribers])
            if self.receiver:
                wait_until(lambda: sorted(self.receiver.rows.copy()) == sorted(self.sql("SELECT * FROM paged")))
            if self.ticket_senders:
                self._count_tickets()
            last_reads()
        self.stop()

    def stop(self):
        self.input_over.set()
        self.journal.close()
        self.over.set()
