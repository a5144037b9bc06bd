"""A real Prometheus and a real Collector send their samples, and views compute with them as Prometheus does."""

import itertools
import math
import struct
import time
from collections.abc import Generator, Iterator, Mapping, Sequence
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path
from urllib.request import urlopen

import psycopg
import pyarrow as pa
import pytest

from support.clocks import Clocks, clocks  # noqa: F401
from support.harness import Cluster, eventually
from support.on_call import Collector, NodeExporter, Prometheus, Quiet, dropping_answers, job, listening
from support.remote_write import PROTOBUF, field, series, write
from support.secured import Credentials, SecuredCluster

ODD = 'a "b"\\\n é'
# An interval ends so many seconds ago.
DELAY = 9


class Service:
    """Metrics that grow with each scrape, and are reset at the tenth. `gone` ends at the fifth."""

    def __init__(self) -> None:
        self.scrapes, self.address = 0, ""

    def text(self) -> str:
        self.scrapes += 1
        age = self.scrapes if self.scrapes < 10 else self.scrapes - 9
        lines = ['odd{text="a \\"b\\"\\\\\\n é"} NaN', *(["gone 1"] * (self.scrapes < 5))]
        for shard in (1, 2, 3):
            lines.append(f'requests_total{{shard="{shard}"}} {shard * age * age}')
            for bound, share in [("0.1", 1), ("0.5", 2 + shard), ("2.5", 9), ("+Inf", 10)]:
                lines.append(f'seconds_bucket{{shard="{shard}",le="{bound}"}} {share * age}')
        return "\n".join([*lines, *([f"young_total {self.scrapes - 12}"] * (self.scrapes > 12)), ""])


@contextmanager
def service() -> Iterator[Service]:
    running = Service()

    class Handler(Quiet):
        def do_GET(self) -> None:
            self.answer(200, running.text().encode())

    with listening(Handler) as running.address:
        yield running


def sent_past(cluster: Cluster, view: str, seconds: float) -> bool:
    return cluster.sql(f"SELECT max(ts) > to_timestamp(%s) FROM {view}", [seconds]) == [(True,)]


def begin_between_scrapes(connection: psycopg.Connection, view: str) -> bool:
    """A view's interval goes by its version's time, and a query's by `now()`. Says whether both have the same samples."""
    connection.execute("ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ")
    until = f"SELECT count(*) FROM {view} WHERE ts <= {{}} - INTERVAL '{DELAY} seconds'"
    by_version, by_clock = (connection.execute(until.format(it)).fetchall() for it in ("current_version_time()", "now()"))
    return by_version == by_clock


def test_each_sample_of_prometheus_counts_once_though_answers_are_lost(cluster: Cluster, tmp_path: Path) -> None:
    cluster.sql("CREATE STREAM written WITH (metrics = '1 hour')")
    with service() as own, NodeExporter(tmp_path / "node") as node, dropping_answers(cluster) as proxy:
        jobs, to = {"own": job(own.address), "node": job(node.address)}, {"url": f"{proxy}/v1/streams/written/api/v1/write"}
        with Prometheus(tmp_path / "prometheus", jobs, remote_write=[to]) as prometheus:
            eventually(lambda: own.scrapes > 7)
            until = int(time.time())
            eventually(lambda: sent_past(cluster, "written", until + 3))
            expected = [
                (round(at * 1000), sorted(series["metric"].items()), repr(float(value)))
                for series in prometheus.ask('{job=~".+"}[1h]', time=until)
                for at, value in series["values"]
            ]
    rows = cluster.sql("SELECT ts, name, labels, value FROM written WHERE ts <= to_timestamp(%s) AND value IS NOT NULL", [until])
    found = [
        (round(ts.timestamp() * 1000), sorted({"__name__": name, **labels}.items()), repr(value))
        for ts, name, labels, value in rows
    ]
    assert sorted(found) == sorted(expected) and len(found) > 500
    assert cluster.sql("SELECT count(*) FROM written_sent WHERE ts <= to_timestamp(%s)", [until])[0][0] >= 2 * len(found)
    assert cluster.sql("SELECT DISTINCT labels ->> 'text' FROM written WHERE name = 'odd'") == [(ODD,)]
    assert cluster.sql("SELECT value FROM written WHERE name = 'gone' ORDER BY ts") == [(1,)] * 4 + [(None,)]


def test_rates_and_quantiles_agree_with_prometheus_across_a_reset(cluster: Cluster, tmp_path: Path) -> None:
    cluster.sql("CREATE STREAM counted WITH (metrics = '1 hour')")
    hour = "INTERVAL '1 hour'"
    views = {
        "rates": f"SELECT labels ->> 'shard' AS shard, value FROM rate(counted, 'requests_total', {hour})",
        "increases": f"SELECT labels ->> 'shard' AS shard, value FROM increase(counted, 'requests_total', {hour})",
        "by_shard": f"SELECT * FROM histogram_quantile(counted, 'seconds_bucket', {hour}, 0.45, 'shard')",
        "highest": f"SELECT * FROM histogram_quantile(counted, 'seconds_bucket', {hour}, 0.99)",
        "lowest": f"SELECT * FROM histogram_quantile(counted, 'seconds_bucket', {hour}, 0.05)",
    }
    for name, query in views.items():
        cluster.sql(f"CREATE MATERIALIZED VIEW {name} AS {query}")
    to = {"url": f"{cluster.http_urls[0]}/v1/streams/counted/api/v1/write"}
    with service() as own, Prometheus(tmp_path / "prometheus", {"own": job(own.address)}, remote_write=[to]) as prometheus:
        eventually(lambda: cluster.sql(f"SELECT count(*) > 3 + {DELAY} FROM counted WHERE name = 'young_total'") == [(True,)])
        with cluster.connect() as connection:
            eventually(lambda: begin_between_scrapes(connection, "counted"))
            found = {name: sorted(connection.execute(f"SELECT * FROM {name}")) for name in views}
            for name, query in views.items():
                assert [it[-1] for it in sorted(connection.execute(query))] == pytest.approx([it[-1] for it in found[name]])
            [(last, count)] = connection.execute(
                f"SELECT max(ts), count(*) FROM counted WHERE name = 'up' AND ts <= current_version_time() - INTERVAL '{DELAY} seconds'"
            )

        def theirs(query: str) -> list[float]:
            rows = prometheus.ask(query, time=last.timestamp() + 0.001)
            return [float(it["value"][1]) for it in sorted(rows, key=lambda it: it["metric"].get("shard", ""))]

        # These series are younger than the range, so the two may differ by the growth of two scrapes.
        for name, function in [("rates", "rate"), ("increases", "increase")]:
            assert [it[1] for it in found[name]] == pytest.approx(theirs(f"{function}(requests_total[1h])"), rel=2 / count)
        for name, quantile, labels in [("by_shard", 0.45, "le, shard"), ("highest", 0.99, "le"), ("lowest", 0.05, "le")]:
            expected = theirs(f"histogram_quantile({quantile}, sum by ({labels}) (rate(seconds_bucket[1h])))")
            assert [it[-1] for it in found[name]] == pytest.approx(expected, rel=1e-6)


def test_a_series_that_spans_the_range_has_just_the_rate_of_prometheus(cluster: Cluster, tmp_path: Path) -> None:
    cluster.sql("CREATE STREAM spanning WITH (metrics = '1 hour')")
    cluster.sql("CREATE MATERIALIZED VIEW spanned AS SELECT value FROM rate(spanning, 'n', INTERVAL '10 minutes')")
    now = int(time.time()) - DELAY
    request = series({b"__name__": b"n"}, *[(now - 15 * (80 - at), 1000 + at % 60 * at) for at in range(81)])
    assert write(cluster, "spanning", request)[0] == 204
    eventually(lambda: cluster.sql("SELECT * FROM spanned"))
    prometheus = Prometheus(tmp_path / "prometheus", {})
    prometheus.command.append("--web.enable-remote-write-receiver")
    with prometheus:
        urlopen(f"{prometheus.url}/api/v1/write", pa.compress(request, "snappy", asbytes=True)).close()
        [(value, at)] = cluster.sql("SELECT value, current_version_time() FROM spanned")
        # Only while the last sample is fresh does the series span the range.
        expected = prometheus.values("rate(n[10m])", time=at.timestamp() - DELAY)
        assert [value] == pytest.approx(expected, rel=1e-9 if at.timestamp() - DELAY < now + 15 else 0.1)


def increases_beside_prometheus(
    cluster: Cluster, directory: Path, name: str, counters: Mapping[str, Sequence[tuple[float, float]]]
) -> Generator[dict[str, tuple[float, float]], None, None]:
    """Again and again, each counter's increase in five minutes: in a view, and by Prometheus at that view's time."""
    query = f"SELECT labels ->> 'case' AS name, value FROM increase({name}, 'n', INTERVAL '5 minutes')"
    cluster.sql(f"CREATE STREAM {name} WITH (metrics = '1 hour')")
    cluster.sql(f"CREATE MATERIALIZED VIEW of_{name} AS {query}")
    request = b"".join(series({b"__name__": b"n", b"case": case.encode()}, *it) for case, it in counters.items())
    assert write(cluster, name, request)[0] == 204
    cluster.await_rows(f"SELECT count(*) FROM {name}", [(sum(map(len, counters.values())),)])
    prometheus = Prometheus(directory, {})
    prometheus.command.append("--web.enable-remote-write-receiver")
    with prometheus:
        urlopen(f"{prometheus.url}/api/v1/write", pa.compress(request, "snappy", asbytes=True)).close()
        for source in itertools.cycle([f"of_{name}", f"({query}) AS it"]):
            clock = "now()" if source.startswith("(") else "current_version_time()"
            rows = cluster.sql(f"SELECT name, value, {clock} FROM {source}")
            at = rows[0][2]
            # Every sample is on a whole second, where the two may round the time differently.
            if 1000 < at.microsecond < 999_000:
                theirs = prometheus.ask("increase(n[5m])", time=at.timestamp() - DELAY)
                expected = {it["metric"]["case"]: float(it["value"][1]) for it in theirs}
                assert sorted(expected) == sorted(it[0] for it in rows)
                yield {case: (value, expected[case]) for case, value, _ in rows}


def test_samples_from_a_clock_that_is_ahead_count_when_their_time_comes(cluster: Cluster, tmp_path: Path) -> None:
    now = int(time.time()) - DELAY
    counters = {
        "faster": [(now + at, 5000 + at + max(at, 0) ** 2) for at in range(-600, 590)],
        "reset": [(now + at, 5000 + at if at < 400 else at) for at in range(-600, 590, 15)],
        "unborn": [(now + at, at) for at in range(500, 590, 15)],
    }
    seen = set()
    with closing(increases_beside_prometheus(cluster, tmp_path / "prometheus", "ahead", counters)) as answers:
        while len(seen) < 4:
            answer = next(answers)
            assert [ours for ours, _ in answer.values()] == pytest.approx([theirs for _, theirs in answer.values()], rel=1e-9)
            seen.add(round(answer["faster"][0]))


def test_counters_that_begin_end_or_are_near_zero_differ_by_no_more_than_is_stated(cluster: Cluster, tmp_path: Path) -> None:
    now, growth = int(time.time()) - DELAY, 10
    cases = itertools.product(range(-330, -100, 7), [-60, -20, 500], [0, 3, 8, 1000], [15, 17])
    counters = {
        f"{start} {end} {first} {step}": [(now + at, first + growth * n) for n, at in enumerate(range(start, end, step))]
        for start, end, first, step in cases
    }
    counters["rare"] = [(now + at, int(at > -20)) for at in range(-600, 590, 15)]
    counters["young"] = [(now - 30, 0), (now - 15, 100)]
    with closing(increases_beside_prometheus(cluster, tmp_path / "prometheus", "awkward", counters)) as answers:
        for answer in itertools.islice(answers, 6):
            rare, (young, _) = answer.pop("rare"), answer.pop("young")
            assert abs(rare[0] - rare[1]) <= 0.5 / 19 + 1e-9
            # Half a scrape after its last sample, and nothing from below zero.
            assert young == pytest.approx(150)
            assert max(abs(ours - theirs) for ours, theirs in answer.values()) <= 1.7 * growth


def test_a_quantile_is_that_of_prometheus_while_instances_have_different_buckets(cluster: Cluster, tmp_path: Path) -> None:
    cluster.sql("CREATE STREAM uneven WITH (metrics = '1 hour')")
    buckets = {b"old": {b"0.5": 6, b"1": 9, b"+Inf": 10}, b"new": {b"0.5": 6, b"0.75": 8, b"1": 9, b"+Inf": 10}}
    now = int(time.time())
    request = b"".join(
        series({b"__name__": b"b", b"instance": name, b"le": le}, *[(now - 15 * (9 - at), n * (at + 9)) for at in range(9)])
        for name, counts in buckets.items()
        for le, n in counts.items()
    )
    assert write(cluster, "uneven", request)[0] == 204
    prometheus = Prometheus(tmp_path / "prometheus", {})
    prometheus.command.append("--web.enable-remote-write-receiver")
    with prometheus:
        urlopen(f"{prometheus.url}/api/v1/write", pa.compress(request, "snappy", asbytes=True)).close()
        for percent in (50, 70, 85):
            query = f"SELECT * FROM histogram_quantile(uneven, 'b', INTERVAL '1 hour', 0.{percent})"
            cluster.sql(f"CREATE MATERIALIZED VIEW p{percent} AS {query}")
            expected = prometheus.values(f"histogram_quantile(0.{percent}, sum by (le) (rate(b[1h])))")
            for read in (query, f"SELECT * FROM p{percent}"):
                assert list(eventually(lambda read=read: cluster.sql(read))[0]) == pytest.approx(expected, rel=1e-9)


def test_remote_write_saves_what_it_can_and_names_the_rest(cluster: Cluster) -> None:
    cluster.sql("CREATE STREAM mixed WITH (metrics = '10 minutes')")
    now, named = time.time(), {b"__name__": b"m"}
    for count, (bad, words) in enumerate(
        [
            (series(named, (now - 700, 1)), b"older than"),
            (series(named, (now + 9000, 1)), b"future"),
            (series(named, more=field(4, b"")), b"native histogram"),
            (series({b"a": b"b"}, (now, 1)), b"no name"),
            (series({**named, b"a": b"\xff"}, (now, 1)), b"UTF-8"),
            (series({**named, b"a": b"\0"}, (now, 1)), b"zero byte"),
        ]
    ):
        status, why = write(cluster, "mixed", bad + series(named, (now - count, 1)))
        assert status == 400 and words in why
        cluster.await_rows("SELECT count(*) FROM mixed", [(count + 1,)])
    # Neither the order of labels nor an empty one makes another series.
    for labels in ({b"a": b"1", b"b": b"2"}, {b"b": b"2", b"c": b"", b"a": b"1"}):
        assert write(cluster, "mixed", series({b"__name__": b"twice", **labels}, (now, 1)))[0] == 204
    cluster.await_rows("SELECT count(*) FROM mixed_sent WHERE name = 'twice'", [(2,)])
    assert cluster.sql("SELECT labels FROM mixed WHERE name = 'twice'") == [({"a": "1", "b": "2"},)]
    assert write(cluster, "mixed", series(named, (now, 1))[:-1])[0] == 400
    assert write(cluster, "mixed", series({**named, b"a": b"x" * 60_000}, *[(now, 1)] * 3000))[0] == 413
    assert write(cluster, "nothing", b"")[0] == 404
    second = {"Content-Type": "application/x-protobuf;proto=io.prometheus.write.v2.Request"}
    assert cluster.request("POST", "/v1/streams/mixed/api/v1/write", b"", second)[0] == 415


def test_each_sample_of_the_collector_counts_once_and_the_rest_is_named(cluster: Cluster, tmp_path: Path) -> None:
    cluster.sql("CREATE STREAM collected WITH (metrics = '1 hour')")
    at = {"timeUnixNano": str(time.time_ns())}
    attributes = [
        ("text", {"stringValue": ODD}),
        ("n", {"intValue": "7"}),
        ("list", {"arrayValue": {"values": [{"boolValue": True}]}}),
    ]
    cumulative, delta = {"aggregationTemporality": 2}, {"aggregationTemporality": 1}
    buckets = {"count": "6", "sum": 4.5, "bucketCounts": ["1", "2", "3"], "explicitBounds": [0.5, 1]}
    metrics = [
        {
            "name": "g",
            "gauge": {
                "dataPoints": [{**at, "asDouble": "Infinity", "attributes": [{"key": k, "value": v} for k, v in attributes]}]
            },
        },
        {"name": "c", "sum": {**cumulative, "dataPoints": [{**at, "asInt": "-3"}]}},
        {"name": "stale", "gauge": {"dataPoints": [{**at, "flags": 1}]}},
        {"name": "h", "histogram": {**cumulative, "dataPoints": [{**at, **buckets}]}},
        {
            "name": "s",
            "summary": {"dataPoints": [{**at, "count": "2", "sum": 3, "quantileValues": [{"quantile": 0.5, "value": 9}]}]},
        },
        {"name": "e", "exponentialHistogram": {**cumulative, "dataPoints": [at]}},
        {"name": "d", "sum": {**delta, "dataPoints": [{**at, "asInt": "1"}]}},
    ]
    resource = {"attributes": [{"key": "n", "value": {"stringValue": "mine"}}]}
    with dropping_answers(cluster) as proxy, Collector(tmp_path / "collector", f"{proxy}/v1/streams/collected") as collector:
        collector.send({"resourceMetrics": [{"resource": resource, "scopeMetrics": [{"metrics": metrics}]}]})
        eventually(lambda: "a sample of e" in collector.output() and "exponential histogram" in collector.output())
        cluster.await_rows("SELECT count(*) FROM collected_sent WHERE name = 'c'", [(2,)])
        loads = "FROM {} WHERE name = 'system.cpu.load_average.1m' GROUP BY ts"
        eventually(lambda: (2,) in cluster.sql("SELECT count(*) " + loads.format("collected_sent")))
    assert cluster.sql("SELECT DISTINCT count(*) " + loads.format("collected")) == [(1,)]
    mine = {"n": "mine"}
    assert cluster.sql("SELECT name, labels, value FROM collected WHERE name NOT LIKE 'system.%' ORDER BY 1, 3") == [
        ("c", mine, -3),
        ("g", {"text": ODD, "n": "7", "outer_n": "mine", "list": "[true]"}, math.inf),
        *[("h_bucket", {**mine, "le": le}, count) for le, count in [("0.5", 1), ("1", 3), ("+Inf", 6)]],
        ("h_count", mine, 6),
        ("h_sum", mine, 4.5),
        ("s", {**mine, "quantile": "0.5"}, 9),
        ("s_count", mine, 2),
        ("s_sum", mine, 3),
        ("stale", mine, None),
    ]
    status, why = cluster.request("POST", "/v1/streams/collected/v1/metrics", b"{}", {"Content-Type": "application/json"})
    assert status == 415 and why.startswith(b"\x12") and b"x-protobuf" in why


def test_a_sender_needs_the_right_to_produce(tmp_path: Path) -> None:
    credentials = Credentials(tmp_path / "credentials")
    credentials.add_user("agent", "--produce", "samples_sent")
    credentials.add_user("reader", "--read")
    with SecuredCluster(tmp_path / "cluster", credentials, workers=1) as cluster:
        cluster.sql("CREATE STREAM samples WITH (metrics = '1 hour')")
        request = series({b"__name__": b"m"}, (time.time(), 1))
        for user, status in [(None, 401), ("reader", 403), ("agent", 204)]:
            assert write(cluster, "samples", request, user=user)[0] == status
            found, _ = cluster.request("POST", "/v1/streams/samples/v1/metrics", b"", PROTOBUF, user=user)
            assert found == {204: 200}.get(status, status)


@pytest.mark.parametrize(
    ("statement", "words"),
    [
        ("CREATE STREAM bad (k INT) WITH (metrics = '1 hour')", "takes no columns"),
        ("CREATE STREAM bad WITH (metrics = '1 second')", "at least 10 seconds"),
        ("CREATE STREAM taken WITH (metrics = '1 hour')", "already exists"),
        ("SELECT * FROM rate(taken, 'm', INTERVAL '2 hours')", "keeps only 3609 seconds"),
        ("CREATE MATERIALIZED VIEW v AS SELECT value FROM increase(taken, 'm', INTERVAL '1 day')", "keeps only 3609 seconds"),
        ("SELECT * FROM rate(taken, 'm')", "rate takes a relation"),
        ("SELECT * FROM histogram_quantile(taken, 'm', INTERVAL '1 minute', 99)", "from 0 to 1"),
    ],
)
def test_misuse_is_refused_by_name(cluster: Cluster, statement: str, words: str) -> None:
    cluster.sql("CREATE STREAM IF NOT EXISTS taken WITH (metrics = '1 hour')")
    with pytest.raises(psycopg.Error, match=words):
        cluster.sql(statement)


def test_a_nan_and_a_bucket_without_a_bound_spoil_nothing(cluster: Cluster) -> None:
    cluster.sql("CREATE STREAM spoilt WITH (metrics = '1 hour')")
    cluster.sql("CREATE MATERIALIZED VIEW median AS SELECT * FROM histogram_quantile(spoilt, 'b', INTERVAL '1 hour', 0.5)")
    # A renamed view is reached by its new name.
    cluster.sql("ALTER MATERIALIZED VIEW spoilt RENAME TO renamed")
    now, counts = time.time() - DELAY, [0, 5, math.nan, 15, math.inf, 25]
    bounds = [(b"1e+01", 1), (b"+Inf", 1), (b"slow", 3)]
    request = [series({b"__name__": b"b", b"le": le}, *[(now + at, n * it) for at, it in enumerate(counts)]) for le, n in bounds]
    assert write(cluster, "renamed", b"".join(request))[0] == 204
    cluster.await_rows("SELECT round(value::numeric, 6)::float8 FROM median", [(5,)])


def test_samples_that_are_on_their_way_change_no_rate_or_quantile(cluster: Cluster) -> None:
    """At every version, the last five seconds of one series are missing."""
    cluster.sql("CREATE STREAM partial WITH (metrics = '1 hour')")
    now = int(time.time())
    with cluster.connect() as connection:
        for bound, missing in [("0.1", 5), ("1e+100", 0), ("+Inf", 0)]:
            samples = [(now + at, 10**6 + 100 * at) for at in range(-100, 590)]
            labels = {b"__name__": b"b", b"le": bound.encode(), b"missing": b"%d" % missing}
            assert write(cluster, "partial", series(labels, *samples))[0] == 204
        cluster.await_rows("SELECT count(*) FROM partial", [(3 * 690,)])
        arrived = "WITH arrived AS (SELECT * FROM partial WHERE ts <= now() - (labels ->> 'missing')::int * INTERVAL '1 second')"
        rates = connection.execute(f"{arrived} SELECT value FROM rate(arrived, 'b', INTERVAL '20 seconds')")
        assert [it for (it,) in rates] == pytest.approx([100] * 3)
        quantiles = connection.execute(f"{arrived} SELECT * FROM histogram_quantile(arrived, 'b', INTERVAL '20 seconds', 0.99)")
        assert [it for (it,) in quantiles] == pytest.approx([0.099])


def test_scrapes_that_overtake_one_another_are_no_reset(cluster: Cluster) -> None:
    cluster.sql("CREATE STREAM doubled WITH (metrics = '1 hour')")
    now = int(time.time())
    # The replica that begins its scrape first gets its answer last.
    samples = [(now + at + lag, 10**7 + 1000 * at + more) for at in range(-400, 590, 2) for lag, more in [(0, 60), (0.02, 30)]]
    assert write(cluster, "doubled", series({b"__name__": b"n"}, *samples))[0] == 204
    cluster.await_rows("SELECT abs(value - 1000) < 20 FROM rate(doubled, 'n', INTERVAL '5 minutes')", [(True,)])


def test_an_interval_must_fit_every_window_that_its_samples_come_through(cluster: Cluster) -> None:
    cluster.sql("""CREATE STREAM brief WITH (metrics = '1 minute'); CREATE TABLE teams (job TEXT, since TIMESTAMPTZ);
        CREATE VIEW plain AS SELECT * FROM brief WHERE name = 'n';
        CREATE MATERIALIZED VIEW stored AS SELECT * FROM brief WHERE name = 'n';
        CREATE VIEW joined AS SELECT stored.* FROM stored JOIN teams ON job = labels ->> 'job'""")
    for relation in "brief", "plain", "stored", "joined", "named":
        query = f"WITH named AS (SELECT * FROM plain) SELECT value FROM rate({relation}, 'n', INTERVAL '%d minutes')"
        assert cluster.sql(query % 1) == []
        for statement in query % 2, f"CREATE MATERIALIZED VIEW too_long AS {query % 2}":
            with pytest.raises(psycopg.Error, match='"brief" keeps only'):
                cluster.sql(statement)


def test_an_altered_stream_still_takes_samples(cluster: Cluster) -> None:
    cluster.sql("CREATE STREAM altered WITH (metrics = '1 hour')")
    for count, change in enumerate(["ADD COLUMN note TEXT", "RENAME TO raw"], 1):
        cluster.sql(f"ALTER STREAM altered_sent {change}")
        assert write(cluster, "altered", series({b"__name__": b"m"}, (time.time() - count, 1)))[0] == 204
        cluster.await_rows("SELECT count(*) FROM altered", [(count,)])


def test_a_refused_data_point_counts_once(cluster: Cluster) -> None:
    cluster.sql("CREATE STREAM points WITH (metrics = '1 hour')")
    point = b"\x19" + struct.pack("<Q", 10**9) + field(6, struct.pack("<2Q", 1, 1)) + field(7, struct.pack("<d", 1))
    request = field(1, field(2, field(2, field(1, b"h") + field(9, field(1, point) + b"\x10\x02"))))
    status, answer = cluster.request("POST", "/v1/streams/points/v1/metrics", request, PROTOBUF)
    assert status == 200 and answer[2:4] == b"\x08\x01"


def test_a_full_gateway_or_one_with_a_wrong_clock_makes_no_sender_drop_a_sample(tmp_path: Path, clocks: Clocks) -> None:  # noqa: F811
    with Cluster(tmp_path, "--no-restart", "--max-connections", 20, workers=3) as cluster:
        cluster.sql("CREATE STREAM samples WITH (metrics = '1 hour')")
        request = series({b"__name__": b"m"}, (time.time(), 1))
        with ExitStack() as dashboards:
            with pytest.raises(psycopg.OperationalError):
                for _ in range(100):
                    dashboards.enter_context(cluster.connect())
            # A connection that was only just closed may still have had a place.
            assert write(cluster, "samples", request)[0] in (204, 503)
        for seconds in 7200, -7200:
            clocks.shift(time_of_day=seconds)
            clocks.restart(cluster, "gateway-0")
            cluster.await_rows("SELECT count(*) < 2 FROM samples", [(True,)])
            assert eventually(lambda: (status := write(cluster, "samples", request)[0]) != 503 and status) == 204
