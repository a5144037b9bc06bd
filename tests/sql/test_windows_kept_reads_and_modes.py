"""Answers that were silently wrong, from the third check of the promises. See journal/checking-the-list-a-third-time.md.

Each test accepts a refusal by name in place of PostgreSQL's answer.
"""

from collections import Counter

import pytest

from support.differential.compare import Failure, is_refusal, run
from support.harness import Cluster, eventually, patiently
from support.postgres import Postgres

TABLES = """
CREATE TABLE t (id INT PRIMARY KEY, k INT, n NUMERIC);
INSERT INTO t VALUES (1, NULL, 0.3), (2, 1, 1.0), (3, 1, 1.00), (4, 1, 1.00)
"""
TIME, BYTEA, BIT, REAL_ARRAY = 1083, 17, 1560, 1021


@pytest.fixture(scope="module")
def postgres(cluster):
    patiently(lambda: cluster.sql(TABLES))
    with Postgres() as server:
        with server.connect() as connection:
            connection.execute(TABLES)
        yield server


@pytest.fixture
def ours(cluster):
    with cluster.connect() as connection:
        yield connection


@pytest.fixture
def theirs(postgres):
    with postgres.connect() as connection:
        yield connection


def ask(connection, statement):
    """The outcome of a statement, which is sent again while a busy cluster refuses it."""

    def attempt():
        outcome = run(connection, statement)
        is_busy = isinstance(outcome, Failure) and ("nothing was saved" in outcome.message or "is lagging" in outcome.message)
        return None if is_busy else outcome

    return eventually(attempt)


def do(connection, *statements):
    for statement in statements:
        outcome = ask(connection, statement)
        assert not isinstance(outcome, Failure), outcome


def is_refused(outcome):
    return isinstance(outcome, Failure) and is_refusal(outcome)


def assert_rows(outcome, expected):
    assert is_refused(outcome) or getattr(outcome, "rows", outcome) == expected


@pytest.mark.parametrize(
    "call",
    ["count(*) OVER (ORDER BY n RANGE BETWEEN 0.7 PRECEDING AND CURRENT ROW)", "ntile(k) OVER (ORDER BY id)"],
    ids=["range", "ntile"],
)
def test_a_window_has_postgresqls_rows(ours, theirs, call):
    query = f"SELECT id, {call} FROM t"
    assert_rows(ask(ours, query), run(theirs, query).rows)


def ask_until_kept(connection, query):
    """The answer once the read is kept, or else after many askings."""
    do(connection, "SET keep_reads = 1")
    for _ in range(300):
        ask(connection, query)
        if any(line.startswith("kept") and "(live)" in line for (line,) in ask(connection, f"EXPLAIN {query}").rows):
            break
    return ask(connection, query)


def test_a_kept_aggregate_filters_rows_and_not_groups(ours, theirs):
    query = "SELECT count(*) FROM t WHERE scale(n) = 2 GROUP BY n"
    assert_rows(ask_until_kept(ours, query), run(theirs, query).rows)


def make_spans(connection, name):
    do(
        connection,
        f"CREATE TABLE {name}_parts (id INT PRIMARY KEY, months INT, days INT)",
        f"INSERT INTO {name}_parts VALUES (1, 1, 0)",
        f"CREATE MATERIALIZED VIEW {name} AS SELECT id, months * INTERVAL '1 month' + days * INTERVAL '1 day' AS span FROM {name}_parts",
    )


def test_a_kept_read_follows_a_change_to_an_equal_value(ours):
    make_spans(ours, "polled")
    query = "SELECT DATE '2024-01-01' + span FROM polled"
    ask_until_kept(ours, query)
    do(ours, "UPDATE polled_parts SET months = 0, days = 30")
    for _ in range(5):
        assert_rows(ask(ours, query), [("2024-01-31 00:00:00",)])


def subscribed_rows(cluster, query, change):
    """The rows that a subscription has added up to, once it has passed `change`."""
    rows, wanted = Counter(), None
    connection = cluster.connect()
    try:
        connection.pgconn.exec_(f"COPY (SUBSCRIBE ({query})) TO STDOUT".encode())
        while True:
            version, diff, *row = bytes(connection.pgconn.get_copy_data(0)[1]).decode().rstrip("\n").split("\t")
            rows[tuple(row)] += int(diff)
            if diff == "0" and wanted is None:
                patiently(lambda: cluster.sql(change))
                [(wanted,)] = cluster.sql("SELECT current_version()")
            if diff == "0" and int(version) >= wanted:
                return {row: copies for row, copies in rows.items() if copies}
    finally:
        connection.close()


def test_a_subscription_follows_a_change_to_an_equal_value(cluster, ours):
    make_spans(ours, "followed")
    change = "UPDATE followed_parts SET months = 0, days = 30"
    assert subscribed_rows(cluster, "SELECT span FROM followed", change) == {("30 days",): 1}


def test_a_subscription_tells_equal_values_apart(cluster, postgres):
    assert subscribed_rows(cluster, "SELECT n FROM t WHERE k = 1", "SELECT 1") == {("1.0",): 1, ("1.00",): 2}


def make_events(connection, name, value):
    do(
        connection,
        f"CREATE TABLE {name} (at TIMESTAMP, a INT, b INT)",
        f"INSERT INTO {name} VALUES ('2024-01-01', {value}, 0)",
    )


def test_a_window_of_time_follows_its_renamed_view(ours):
    make_events(ours, "first_events", 1)
    make_events(ours, "other_events", 2)
    do(
        ours,
        "CREATE VIEW events AS SELECT * FROM first_events",
        "CREATE VIEW hourly AS SELECT a FROM TUMBLE(events, at, INTERVAL '1 hour')",
    )
    if not is_refused(ask(ours, "ALTER VIEW events RENAME TO former_events")):
        do(ours, "CREATE VIEW events AS SELECT * FROM other_events")
    assert_rows(ask(ours, "SELECT a FROM hourly"), [("1",)])


def test_a_replacement_keeps_the_columns_of_a_window_of_time(ours):
    make_events(ours, "pairs", 1)
    do(
        ours,
        "CREATE MATERIALIZED VIEW listed AS SELECT at, a, b FROM pairs",
        "CREATE MATERIALIZED VIEW renaming AS SELECT x FROM TABLE(TUMBLE(TABLE listed, DESCRIPTOR(at), INTERVAL '1 hour')) w (t, x, y)",
    )
    ask(ours, "CREATE OR REPLACE MATERIALIZED VIEW listed AS SELECT at, b, a FROM pairs")
    assert_rows(ask(ours, "SELECT x FROM renaming"), [("1",)])


def test_a_window_of_time_does_not_ignore_a_sample(ours):
    make_events(ours, "sampled", 1)
    assert_rows(ask(ours, "SELECT a FROM TUMBLE(sampled, at, INTERVAL '1 hour') TABLESAMPLE BERNOULLI (0)"), [])


def test_now_is_the_start_of_the_transaction(ours):
    do(ours, "BEGIN")
    assert_rows(ask(ours, "SELECT now()"), ask(ours, "SELECT now()").rows)


@pytest.mark.parametrize(
    "statements",
    [
        "SET TRANSACTION READ ONLY; DELETE FROM t WHERE id = 99",
        "BEGIN READ ONLY; SELECT count(*) FROM t; SET TRANSACTION READ WRITE",
        "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM t; SET TRANSACTION ISOLATION LEVEL READ COMMITTED",
    ],
    ids=["implicit", "access", "isolation"],
)
def test_a_transaction_keeps_to_its_mode(ours, theirs, statements):
    assert isinstance(run(theirs, statements), Failure)
    assert isinstance(ask(ours, statements), Failure)


@pytest.mark.parametrize(
    "statements",
    ["SET client_encoding = 'LATIN1'; SHOW client_encoding", "SET quote_all_identifiers = on; SELECT quote_ident('a')"],
    ids=["encoding", "quotes"],
)
def test_a_setting_that_changes_answers_is_obeyed_or_refused(ours, theirs, statements):
    assert_rows(ask(ours, statements), run(theirs, statements).rows)


@pytest.mark.parametrize(
    "query, values, oid",
    [
        ("SELECT $1 < $2", [b"9:00", b"10:00"], TIME),
        ("SELECT length($1)", [b"\\x6162"], BYTEA),
        ("SELECT $1::int", [b"0101"], BIT),
        ("SELECT 0.1::float8 = ANY($1)", [b"{0.1}"], REAL_ARRAY),
    ],
    ids=["time", "bytea", "bit", "reals"],
)
def test_a_parameter_keeps_its_declared_type(ours, theirs, query, values, oid):
    found, expected = (it.pgconn.exec_params(query.encode(), values, [oid] * len(values)) for it in (ours, theirs))
    assert b"not supported" in found.error_message or found.get_value(0, 0) == expected.get_value(0, 0)


def test_a_kept_aggregate_leaves_out_a_group_that_its_view_skips(ours):
    do(
        ours,
        "CREATE TABLE huge (k INT, d DOUBLE PRECISION)",
        "INSERT INTO huge VALUES (1, 1e308), (1, 1e308), (2, 1)",
        "CREATE MATERIALIZED VIEW sums WITH (on_error = 'skip') AS SELECT k, sum(d) FROM huge GROUP BY k",
    )
    assert_rows(ask_until_kept(ours, "SELECT count(*) AS groups, max(k) FROM sums"), [("1", "2")])


def test_dropping_a_table_spares_the_only_record_of_a_stream(tmp_path):
    with Cluster(tmp_path, "--checkpoint-interval-ms", 300) as cluster, cluster.connect() as ours:
        do(
            ours,
            "CREATE STREAM visits (k INT) WITH (retention = '1 second')",
            "CREATE TABLE pages (k INT PRIMARY KEY)",
            "CREATE MATERIALIZED VIEW history AS SELECT count(*) FROM visits JOIN pages USING (k)",
            "INSERT INTO pages VALUES (1)",
        )

        def is_trimmed():
            do(ours, "INSERT INTO visits VALUES (1)", "DROP MATERIALIZED VIEW IF EXISTS late FORCE")
            outcome = ask(ours, "CREATE MATERIALIZED VIEW late AS SELECT count(*) FROM visits")
            return isinstance(outcome, Failure) and "trimmed" in outcome.message

        eventually(is_trimmed)
        ask(ours, "DROP TABLE pages CASCADE")
        assert ask(ours, "SELECT 1 FROM pg_matviews WHERE matviewname = 'history'").rows


@pytest.mark.parametrize(
    "expression",
    [
        "d IN (0.1::real, 0.2::real)",
        "d = ANY (ARRAY[0.1, 0.2]::real[])",
        "i IN (16777216::real, 0.2::real)",
        "nullif(c, x) || '|'",
        "nullif(c, x) LIKE '%b'",
        "nullif('q', c) LIKE 'q'",
        "(CASE WHEN i = 0 THEN x ELSE c END) LIKE '%b'",
    ],
)
def test_mixed_types_are_compared_and_padded_as_in_postgresql(ours, theirs, expression):
    """See journal/bug-mixed-types.md."""
    query = f"SELECT {expression} FROM (SELECT 0.1::decimal(10, 2) AS d, 16777217::bigint AS i, 'a b'::char(4) AS c, 'z'::text AS x) AS one"
    assert_rows(ask(ours, query), run(theirs, query).rows)


def test_a_mean_that_has_more_digits_than_its_parts_is_found(ours):
    """See journal/bug-rounded-means.md."""
    do(
        ours,
        "CREATE STREAM measured (k INT, g INT, x INT); CREATE STREAM keys (k INT)",
        "CREATE MATERIALIZED VIEW means AS SELECT g, avg(x) AS mean FROM measured JOIN keys USING (k) GROUP BY g",
        "INSERT INTO keys SELECT generate_series(1, 4000)",
        "INSERT INTO measured SELECT k, 1, 10010 + j / 3 FROM generate_series(1, 4000) k, generate_series(1, 3) j",
        "INSERT INTO measured VALUES (1, 2, 10010), (1, 2, 10010), (1, 2, 10011)",
        "INSERT INTO measured SELECT k, k + 10, 5 FROM generate_series(1, 4000) k",
    )
    assert ask(ours, "SELECT g FROM means ORDER BY mean DESC, g LIMIT 1").rows == [("1",)]
    assert sorted(ask(ours, "SELECT g FROM means WHERE mean >= 10010.3333333333333333").rows) == [("1",), ("2",)]
