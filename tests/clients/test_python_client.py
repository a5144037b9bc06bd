"""The Python client, on a running cluster."""

import math
import multiprocessing
import signal
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from datetime import UTC, datetime
from decimal import Decimal

import pandas as pd
import pyarrow as pa
import pytest

import skewproof
from skewproof.bodies import Taken, batches
from skewproof.gateways import Gateways
from support.harness import PATIENCE, Cluster

AT = datetime(2027, 1, 8, 6, tzinfo=UTC)


def has_records(path: str) -> bool:
    """A producer's first request only asks for the relation."""
    return "sequence=" in path


def test_pandas_arrow_and_dictionaries_give_the_same_rows(cluster):
    cluster.sql("CREATE TABLE kinds (id INT, n INT, at TIMESTAMPTZ, price DECIMAL(9, 2), kind TEXT, tags JSONB)")
    rows = [(1, 7, AT, Decimal("1.50"), "a", [1]), (2, None, None, None, None, None)]
    records = [dict(zip(["id", "n", "at", "price", "kind", "tags"], row, strict=True)) for row in rows]
    frame = pd.DataFrame(records).astype({"kind": "category"})
    with closing(skewproof.Client(cluster.http_urls).producer("kinds")) as producer:
        for data in (records, pa.Table.from_pylist(records), frame.iloc[[1, 0]], frame.set_index("id")):
            assert producer.send(data, visible=True).records == 2
    assert cluster.sql("SELECT * FROM kinds ORDER BY id") == [rows[0]] * 4 + [rows[1]] * 4


def test_a_bad_record_is_named_and_uses_up_no_number(cluster):
    cluster.sql("CREATE TABLE strict (x DOUBLE PRECISION)")
    client = skewproof.Client(cluster.http_urls)
    with closing(client.producer("strict", "p")) as producer:
        with pytest.raises(skewproof.Rejected) as refusal:
            producer.send([{"x": 1}, {"x": "high"}])
        assert (refusal.value.row, refusal.value.column, producer.pending) == (2, "x", 0)
        producer.send([{"x": math.inf}], visible=True)
    with closing(client.producer("strict", "p")) as again:
        assert again.send([{"x": math.inf}]) == skewproof.Saved(records=1, duplicates=1)
    assert cluster.sql("SELECT * FROM strict") == [(math.inf,)]


def test_records_whose_answer_is_lost_count_once_and_keep_their_numbers(cluster, monkeypatch):
    cluster.sql(
        "CREATE STREAM lost (n INT, padded CHAR(200)); CREATE MATERIALIZED VIEW found AS SELECT count(*), sum(n) FROM lost"
    )
    attempt, count = Gateways._attempt, 200_000

    def lose_the_answer(*arguments):
        if (answer := attempt(*arguments)).status == 200 and has_records(arguments[2]):
            raise ConnectionResetError
        return answer

    with closing(skewproof.Client(cluster.http_urls, patience=0).producer("lost")) as producer:
        with monkeypatch.context() as patch, pytest.raises(skewproof.Unavailable):
            patch.setattr(Gateways, "_attempt", lose_the_answer)
            producer.send(pa.table({"n": range(count)}))
        assert producer.pending == count
        monkeypatch.setattr(producer._gateways, "_patience", PATIENCE)
        producer.send([{"n": count}], visible=True)
    assert cluster.sql("SELECT * FROM found") == [(count + 1, sum(range(count + 1)))]


def test_a_dropped_column_frees_no_number_that_may_be_used(cluster, monkeypatch):
    cluster.sql("CREATE TABLE narrowed (n INT, note TEXT)")
    attempt = Gateways._attempt

    def lose_the_answer(*arguments):
        if (answer := attempt(*arguments)).status == 200 and has_records(arguments[2]):
            cluster.sql("ALTER TABLE narrowed DROP COLUMN IF EXISTS note")
            raise ConnectionResetError
        return answer

    with closing(skewproof.Client(cluster.http_urls).producer("narrowed")) as producer:
        with monkeypatch.context() as patch, pytest.raises(skewproof.Rejected, match="note"):
            patch.setattr(Gateways, "_attempt", lose_the_answer)
            producer.send([{"n": 1, "note": "saved"}])
        # With the first record's number, this one would be discarded as a repeat.
        with pytest.raises(skewproof.Rejected, match="note"):
            producer.send([{"n": 2}])
        assert producer.pending == 2


def test_a_renamed_column_frees_no_number_of_a_producer_that_ignores_fields(cluster, monkeypatch):
    cluster.sql("CREATE TABLE renamed (n INT NOT NULL, note TEXT)")
    attempt = Gateways._attempt

    def lose_the_answer(*arguments):
        if (answer := attempt(*arguments)).status == 200 and has_records(arguments[2]):
            cluster.sql("ALTER TABLE renamed RENAME n TO m")
            raise ConnectionResetError
        return answer

    with closing(skewproof.Client(cluster.http_urls).producer("renamed", ignore_unknown=True)) as producer:
        with monkeypatch.context() as patch, pytest.raises(skewproof.Rejected):
            patch.setattr(Gateways, "_attempt", lose_the_answer)
            producer.send([{"n": 1, "note": "saved"}])
        assert producer.pending == 1


@pytest.mark.filterwarnings("ignore:.*fork")
def test_forked_processes_lose_no_records_to_each_other(cluster):
    cluster.sql("CREATE TABLE forked (n INT)")
    with closing(skewproof.Client(cluster.http_urls).producer("forked")) as producer:
        for n in range(3):
            child = multiprocessing.get_context("fork").Process(target=producer.send, args=([{"n": n}],), daemon=True)
            child.start()
            child.join(PATIENCE)
            assert child.exitcode == 0
            producer.send([{"n": 3 + n}], visible=True)
    assert cluster.sql("SELECT n FROM forked ORDER BY n") == [(n,) for n in range(6)]


def test_threads_that_share_a_producer_lose_no_records_to_each_other(cluster):
    cluster.sql("CREATE TABLE threaded (n INT)")
    client = skewproof.Client(cluster.http_urls, patience=PATIENCE)
    with closing(client.producer("threaded")) as producer, ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda n: producer.send([{"n": n}], visible=True), range(40)))
    assert cluster.sql("SELECT n FROM threaded ORDER BY n") == [(n,) for n in range(40)]


def test_a_subscriber_and_a_producer_outlive_each_gateway(tmp_path):
    with Cluster(tmp_path, "--gateways", 2, workers=1) as cluster:
        cluster.sql("CREATE STREAM s (n INT); CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM s")
        client = skewproof.Client(cluster.http_urls, patience=PATIENCE)
        with pytest.raises(skewproof.Rejected, match="missing"):
            next(client.subscribe("SELECT * FROM missing"))
        with closing(client.subscribe("SELECT * FROM v")) as updates, closing(client.producer("s")) as producer:
            first = next(updates)
            producer.send([{"n": 1}])
            second = next(updates)
            for gateway in cluster.nodes("gateway"):
                cluster.kill(gateway["id"], signal.SIGKILL)
            producer.send([{"n": 2}], visible=True)
            seen = [first, second, next(updates)]
        expected = [(True, [{"count": 0}], []), (False, [{"count": 1}], [{"count": 0}]), (True, [{"count": 2}], [])]
        assert [(it.is_snapshot, it.added, it.removed) for it in seen] == expected
        assert first.version < second.version < seen[2].version


def test_an_interrupt_while_encoding_leaves_the_records_pending() -> None:
    interrupts = [KeyboardInterrupt()]

    class Interrupted(datetime):
        def isoformat(self, *_):
            if interrupts:
                raise interrupts.pop()
            return "2027-01-08"

    producer = skewproof.Client("http://unused").producer("s")
    with pytest.raises(KeyboardInterrupt):
        producer.send(iter([{"at": AT}, {"at": Interrupted(2027, 1, 8)}, {"at": AT}]))
    assert producer.pending == 3


def test_a_batch_does_not_share_the_callers_frame() -> None:
    numbers = pd.Series([1, 2]).to_numpy(copy=True)
    [batch] = batches(pd.DataFrame({"n": numbers}, copy=False))
    numbers[:] = 0
    assert batch.rows.to_pydict() == {"n": [1, 2]}


def test_documents_keep_their_own_keys_and_numbers() -> None:
    [batch] = batches(pd.DataFrame({"v": [{"a": Decimal("1.5")}, {"b": [1]}, {}, None]}))
    assert batch.rows.to_pydict() == {"v": ['{"a":1.5}', '{"b":[1]}', "{}", None]}
    assert batches([{"v": {"a": Decimal("1.5")}, "at": pd.NaT}])[0].rows == [b'{"v":{"a":1.5},"at":null}']


@pytest.mark.parametrize(
    "records", [[[{"k": 1}]], pd.DataFrame({"v": [AT.date(), AT]}), pd.DataFrame({"v": pd.period_range("2027-01-08", periods=1)})]
)
def test_what_would_be_sent_as_something_else_is_refused(records) -> None:
    with pytest.raises(TypeError):
        batches(records)


def test_numbers_of_an_unanswered_attempt_are_not_used_again(monkeypatch) -> None:
    def reject_the_retry(gateways, path, *_):
        if not has_records(path):
            raise skewproof.Rejected(405, "")
        gateways.unanswered += 1
        raise skewproof.Rejected(400, "row 1: expected an integer", 1, "level")

    monkeypatch.setattr(Gateways, "request", reject_the_retry)
    producer = skewproof.Client("http://unused").producer("s")
    with pytest.raises(skewproof.Rejected):
        producer.send([{"level": "high"}])
    assert producer.pending == 1


def test_a_silent_gateway_does_not_outlast_the_patience(monkeypatch) -> None:
    monkeypatch.setattr("skewproof.gateways.ANSWER_SECONDS", 10 * PATIENCE)
    monkeypatch.setattr("skewproof.gateways.LEAST_ANSWER_SECONDS", 0.1)
    with ThreadPoolExecutor() as pool, socket.create_server(("127.0.0.1", 0)) as silent:
        producer = skewproof.Client(f"http://127.0.0.1:{silent.getsockname()[1]}", patience=0.1).producer("s")
        assert isinstance(pool.submit(producer.send, [{"k": 1}]).exception(PATIENCE), skewproof.Unavailable)


def test_a_source_that_fails_leaves_nothing_pending() -> None:
    class Once:
        def __init__(self, *records):
            self.records = iter(records)

        def __iter__(self):
            return ({"n": 1 // n if isinstance(n, int) else n} for n in self.records)

    producer = skewproof.Client("http://unused").producer("s")
    for bad, error in [(b"", TypeError), (0, ZeroDivisionError)]:
        with pytest.raises(error):
            producer.send(Once(1, bad, 1))
        assert producer.pending == 0


def test_a_source_may_fill_one_dictionary_again() -> None:
    record = {}
    taken = Taken(record.update(n=n) or record for n in range(2))
    taken.take_all()
    assert taken.batches()[0].rows == [b'{"n":0}', b'{"n":1}']


def test_nested_values_of_one_shape_stay_nested_and_missing_ones_are_null() -> None:
    def sent(*values):
        return batches(pd.DataFrame({"v": list(values)}))[0].rows["v"].to_pylist()

    assert sent({"host": "a"}, {"host": math.nan}) == [{"host": "a"}, {"host": None}]
    assert sent({"a": [pd.NA, math.nan]}, {"b": pd.Series([0.1], dtype="float32")[0]}) == ['{"a":[null,null]}', '{"b":0.1}']
    assert sent(*(pd.Series([it]).to_numpy() for it in ({"a": 1}, {"b": 2}))) == ['[{"a":1}]', '[{"b":2}]']
    with pytest.raises(TypeError):
        sent(AT, 1_700_000_000)


def test_an_interrupt_inside_the_source_leaves_what_it_gave_pending(caplog) -> None:
    def read(n):
        if n == 1:
            raise KeyboardInterrupt
        return {"n": n}

    producer = skewproof.Client("http://unused").producer("s")
    with pytest.raises(KeyboardInterrupt):
        producer.send(map(read, range(3)))
    assert producer.pending == 1 and "inside its source" in caplog.text


def test_records_outlast_a_second_interrupt() -> None:
    interrupts = [KeyboardInterrupt(), KeyboardInterrupt()]

    class Source:
        def __iter__(self):
            if interrupts:
                raise interrupts.pop()
            return iter([{"n": 1}, {"n": 2}])

    producer = skewproof.Client("http://unused").producer("s")
    for call in (lambda: producer.send(Source()), producer.flush):
        with pytest.raises(KeyboardInterrupt):
            call()
    assert (producer.interrupted_calls, producer.pending) == (1, 2)


def test_no_value_is_encoded_as_another() -> None:
    assert batches([{"v": Decimal("1.5")}, {"v": 2.0**60}])[0].rows == [b'{"v":1.5}', b'{"v":%d}' % 2**60]
    assert batches(pd.DataFrame({"v": [{"a": 1.5}, {"a": True}]}))[0].rows["v"].to_pylist() == ['{"a":1.5}', '{"a":true}']
    with pytest.raises(TypeError, match="mixes dates"):
        batches(pd.DataFrame({"v": pd.Series([AT.date(), AT], dtype="category")}))
