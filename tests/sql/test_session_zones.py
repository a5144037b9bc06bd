"""A session's time zone counts as it does in PostgreSQL, and a view that cannot follow it is refused."""

from datetime import UTC, date, datetime

import psycopg
import pytest

from support.differential.compare import Answer, run
from support.postgres import Postgres

ZONES = [
    "Europe/Berlin",
    "america/new_york",
    "Asia/Kathmandu",
    "Australia/Lord_Howe",
    "America/Sao_Paulo",
    "Japan",
    "GMT-02:00",
    "-7.5",
    "+03:00",
]
# Beside and inside the hours that clocks skip or repeat, and outside the years that the database lists.
TIMES = [
    "2024-01-01 23:30",
    "2024-03-31 00:30",
    "2024-03-31 01:30",
    "2024-03-31 02:30",
    "2024-03-30 01:30",
    "2024-10-27 00:30:01.25",
    "2024-10-27 02:30",
    "2024-11-03 05:30",
    "2024-03-10 02:30",
    "2017-10-15 03:30",
    "2024-01-31 22:59",
    "2140-03-27 12:00",
    "9999-07-01 00:00",
    "1965-07-01 12:00",
]
COLUMNS = "k INT PRIMARY KEY, z TIMESTAMPTZ, t TIMESTAMP, d DATE, s TEXT"
EXPRESSIONS = [
    "z",
    "z::text",
    "z::date",
    "z::timestamp",
    "t::timestamptz",
    "d::timestamptz",
    "s::timestamptz",
    "t::timestamptz::timestamp",
    "z::timestamp::timestamptz",
    "date(z)",
    "z + interval '1 day'",
    "z - interval '1 month 1 day 1 hour'",
    "z + interval '24 hours'",
    "z + k * interval '1 day'",
    "z - t",
    "age(z, '2024-01-01')",
    "date_trunc('day', z)",
    "date_trunc('hour', z)",
    "date_trunc('week', z)",
    "date_trunc('month', d)",
    "extract(hour FROM z)",
    "extract(minute FROM z)",
    "extract(dow FROM z)",
    "date_part('epoch', z)",
    "to_char(z, 'YYYY-MM-DD HH24:MI TZ OF TZH:TZM')",
    "to_char(d, 'HH24 TZ')",
    "to_timestamp(s, 'YYYY-MM-DD HH24:MI')",
    "z AT TIME ZONE 'UTC'",
    "t AT TIME ZONE 'UTC'",
    "(z AT TIME ZONE 'UTC')::date",
    "ARRAY[z, NULL]",
    "ARRAY[z]::text",
    "ARRAY[t]::timestamptz[]",
    "array_to_string(ARRAY[z, NULL], '|', '-')",
    "concat(z, '!')",
    "'at ' || z",
    "z > t",
    "z < d",
    "coalesce(t, z)",
    "z > '2024-03-31 02:00'",
    "t >= timestamptz '2024-03-31 01:00+00'",
    "z < date '2024-01-02'",
    "d = timestamptz '2024-01-01 00:00+00'",
    "z IN ('2024-01-02 00:30', t)",
    "date_bin('1 day', z, '1960-01-01')",
    "'{2024-06-01 12:00}'::timestamptz[]",
    "z::varchar(16)",
]


@pytest.fixture(scope="module")
def postgres(cluster):
    rows = ", ".join(f"({k}, '{at}+00', '{at}', '{at[:10]}', '{at[:16]}')" for k, at in enumerate(TIMES))
    with Postgres() as server, cluster.connect() as ours, server.connect() as theirs:
        for connection in (ours, theirs):
            connection.execute(
                f"CREATE TABLE times ({COLUMNS}); CREATE TABLE written ({COLUMNS}); INSERT INTO times VALUES {rows}"
            )
            connection.execute("CREATE VIEW plain AS SELECT k, z::date AS day, z > '2024-03-31 01:00' AS later FROM times")
        yield server


@pytest.fixture
def both(cluster, postgres):
    with cluster.connect() as ours, postgres.connect() as theirs:
        yield ours, theirs


@pytest.fixture
def berlin(cluster, postgres, monkeypatch):
    monkeypatch.setenv("PGTZ", "Europe/Berlin")
    with cluster.connect() as ours, postgres.connect() as theirs:
        monkeypatch.delenv("PGTZ")
        yield ours, theirs


def agree(both, statement):
    ours, theirs = (run(connection, statement) for connection in both)
    assert isinstance(theirs, Answer) and isinstance(ours, Answer) and ours.rows == theirs.rows, (statement, ours, theirs)


@pytest.mark.parametrize("zone", ZONES)
def test_reads_follow_the_zone(both, zone):
    agree(both, f"SET TimeZone = '{zone}'")
    for expression in EXPRESSIONS:
        agree(both, f"SELECT k, {expression} FROM times")
    agree(both, "SELECT z::date, count(*), max(z) FROM times GROUP BY 1")
    agree(both, "SELECT a.k, b.k FROM times a JOIN times b ON a.z::date = b.d")
    agree(both, "SELECT k FROM times WHERE z::date = '2024-03-31' ORDER BY extract(hour FROM z) DESC LIMIT 2")
    agree(both, "SELECT generate_series(timestamptz '2024-03-08', '2024-04-09', '1 day')")
    agree(both, "SELECT k, count(*) OVER (ORDER BY z RANGE interval '1 day' PRECEDING) FROM times WHERE k <> 3")
    agree(both, "SELECT current_date = now()::date, localtimestamp = now()::timestamp")
    agree(both, "SELECT *, timestamptz '2024-01-01' FROM plain")


def test_the_zone_is_shown_reported_and_restored(berlin):
    for statement in [
        "SELECT '2024-01-01 23:30+00'::timestamptz::date",
        "SET TIME ZONE 'asia/tokyo'",
        "SET TIME ZONE -7",
        "SET TIME ZONE 0",
        "SET TIME ZONE INTERVAL '+05:30' HOUR TO MINUTE",
        "SET timezone = 'gmt+3'",
        "SET TIME ZONE LOCAL",
        "SET timezone TO 'utc'",
        "RESET timezone",
        "BEGIN",
        "SET LOCAL TIME ZONE 'UTC'",
        "COMMIT",
        "BEGIN",
        "SET TIME ZONE 'EST5EDT'",
        "ROLLBACK",
        "SET TIME ZONE 2",
        "DISCARD ALL",
    ]:
        agree(berlin, statement)
        agree(berlin, "SHOW TIME ZONE")
        agree(berlin, "SELECT current_setting('TimeZone'), to_timestamp(0)")
        assert len({connection.info.parameter_status("TimeZone") for connection in berlin}) == 1, statement
    assert [run(connection, "SET TIME ZONE 'Mars/Olympus'").code for connection in berlin] == ["22023"] * 2


def test_writes_and_parameters_follow_the_zone(berlin):
    instant, local = datetime(2024, 7, 1, 22, 30, tzinfo=UTC), datetime(2024, 7, 1, 22, 30)
    for connection in berlin:
        connection.execute(
            "INSERT INTO written VALUES (100, '2024-07-01', timestamptz '2024-07-01 00:00Z', timestamptz '2024-07-01 23:00Z', to_timestamp(0))"
        )
        connection.execute("INSERT INTO written SELECT k, t, z, z, z FROM times")
        connection.execute("UPDATE written SET z = d, d = z WHERE z < '2024-03-31 01:00'")
        connection.execute("DELETE FROM written WHERE z = '2024-03-31 01:30'")
        for k, (form, value) in enumerate((form, value) for form in "tb" for value in (instant, local, date(2024, 7, 1))):
            connection.execute(f"INSERT INTO written (k, z, t, d) VALUES ({200 + k}, %{form}, %{form}, %{form})", [value] * 3)
        connection.execute("INSERT INTO written (k, z) VALUES (250, %t)", ["2024-07-01 12:00"])
        with connection.cursor().copy("COPY written (k, z) FROM STDIN") as copy:
            copy.write("300\t2024-07-01 12:00\n301\t2024-07-01 12:00+05\n")
        with connection.cursor().copy("COPY written (k, z) FROM STDIN (FORMAT binary)") as copy:
            copy.set_types(["int4", "timestamptz"])
            copy.write_row((400, instant))
    agree(berlin, "SELECT * FROM written")
    exported = []
    for connection in berlin:
        with connection.cursor().copy("COPY (SELECT * FROM written ORDER BY k) TO STDOUT") as copy:
            text = b"".join(copy)
        exported.append((text, connection.execute("SELECT * FROM written ORDER BY k", binary=True).fetchall()))
    assert exported[0] == exported[1]


def test_subscribers_in_two_zones_each_get_their_own_times(cluster, postgres):
    def snapshot(connection, zone, item):
        connection.execute(f"SET TIME ZONE '{zone}'")
        connection.pgconn.exec_(f"COPY (SUBSCRIBE (SELECT {item} FROM times WHERE k = 0)) TO STDOUT".encode())
        return bytes(connection.pgconn.get_copy_data(0)[1]).decode().split("\t")[2].strip()

    for item, wanted in [("z", ["2024-01-02 08:30:00+09", "2024-01-01 23:30:00+00"]), ("z::date", ["2024-01-02", "2024-01-01"])]:
        connections = [cluster.connect(), cluster.connect()]
        try:
            assert [
                snapshot(connection, zone, item) for connection, zone in zip(connections, ["Asia/Tokyo", "UTC"], strict=True)
            ] == wanted
        finally:
            for connection in connections:
                connection.close()


def test_a_kept_read_is_not_shared_between_zones(both):
    both[0].execute("SET keep_reads = 0")
    for zone in ["UTC"] * 6 + ["Asia/Tokyo"] * 6 + ["UTC"]:
        agree(both, f"SET TIME ZONE '{zone}'")
        agree(both, "SELECT date_trunc('day', z), count(*) FROM times GROUP BY 1")
        agree(both, "SELECT k FROM times WHERE z::date = '2024-01-02'")


@pytest.mark.parametrize(
    "definition, named",
    [
        (
            "MATERIALIZED VIEW refused AS SELECT z::date, count(*) FROM times GROUP BY 1",
            "converting timestamp with time zone to date",
        ),
        ("MATERIALIZED VIEW refused AS SELECT date_trunc('day', z) FROM times", "date_trunc"),
        ("MATERIALIZED VIEW refused AS SELECT day FROM plain", "converting"),
        (
            "MATERIALIZED VIEW refused AS SELECT k FROM times WHERE k IN (SELECT k FROM times WHERE z > '2024-01-01')",
            "'2024-01-01'",
        ),
        ("VIEW refused AS SELECT k FROM times WHERE z > '2024-01-01'", "'2024-01-01'"),
    ],
)
def test_a_view_that_depends_on_the_zone_is_refused_with_a_remedy(berlin, definition, named):
    ours = berlin[0]
    with pytest.raises(psycopg.errors.FeatureNotSupported, match=f"{named}.*Europe/Berlin.*SET TIME ZONE 'UTC'"):
        ours.execute(f"CREATE {definition}")
    ours.execute(f"BEGIN; SET LOCAL TIME ZONE 'UTC'; CREATE {definition}; ROLLBACK")


def test_a_view_that_means_the_same_in_every_zone_is_accepted(berlin):
    query = """SELECT (z AT TIME ZONE 'Europe/Berlin')::date AS day, date_trunc('hour', z) AS hour, max(z + interval '1 hour'), min(t::date)
        FROM times WHERE z BETWEEN '2000-01-01 00:00+00' AND '2030-01-01 00:00+00' GROUP BY 1, 2"""
    agree(berlin, f"CREATE MATERIALIZED VIEW daily AS {query}; CREATE VIEW days AS SELECT z::date FROM times")
    agree(berlin, "SELECT * FROM daily")
    agree(berlin, "SELECT * FROM days")
    agree(berlin, "CREATE MATERIALIZED VIEW IF NOT EXISTS daily AS SELECT z::date FROM times")
    berlin[0].execute("CREATE STREAM events (z TIMESTAMPTZ, t TIMESTAMP)")
    berlin[0].execute("CREATE MATERIALIZED VIEW recent AS SELECT count(*) FROM events WHERE z > now() - interval '1 hour'")
    berlin[0].execute(
        "CREATE MATERIALIZED VIEW in_utc AS SELECT count(*) FROM events WHERE t > now() AT TIME ZONE 'UTC' - interval '1 day'"
    )
