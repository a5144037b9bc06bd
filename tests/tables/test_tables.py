"""Tables, whose rows change: written over HTTP and in SQL, and read like any view."""

import json
import random
import subprocess
from collections import Counter

import pyarrow as pa
import pytest
from psycopg import errors

from support.beside_postgres import outcome
from support.harness import ARROW, BINARY, CSV, NDJSON, PATIENCE, Cluster, arrow, eventually, ndjson
from support.postgres import Postgres
from support.secured import Credentials, SecuredCluster


def post(cluster, table, body, kind=NDJSON, numbers="", gateway=0, **options):
    """Sends records, waits until they are visible, and returns the status and the answer."""
    body = ndjson(body) if isinstance(body, list) else body
    path = f"/v1/streams/{table}/records?wait=visible{numbers}"
    status, answer = cluster.request("POST", path, body, {"Content-Type": kind}, gateway, **options)
    return status, json.loads(answer)


def save(cluster, table, body, *arguments, **options):
    status, answer = post(cluster, table, body, *arguments, **options)
    assert status == 200, answer


def rows(cluster, table):
    return cluster.sql(f"SELECT * FROM {table} ORDER BY 1, 2", gateway=1)


def test_each_record_replaces_or_deletes_the_row_of_its_key(cluster):
    cluster.sql("CREATE TABLE a (k INT PRIMARY KEY, v TEXT NOT NULL, w BIGINT)")
    first = [{"k": 1, "v": "z", "w": 9}, {"k": 1, "v": "a"}, {"k": 2, "v": "b", "_deleted": False}, {"k": 3, "v": "c", "_deleted": None}]
    save(cluster, "a", first, numbers="&producer=p&sequence=0")
    assert rows(cluster, "a") == [(1, "a", None), (2, "b", None), (3, "c", None)]

    save(cluster, "a", b"k,_deleted\n2,true\n77,true\n", CSV, gateway=1)
    deleted_and_put = pa.table({"k": [3, 3, 1], "v": [None, "back", "x"], "_deleted": [True, False, True]})
    save(cluster, "a", arrow(deleted_and_put), ARROW)
    assert rows(cluster, "a") == [(3, "back", None)]

    # A retry is a duplicate, so it does not undo what came after it.
    save(cluster, "a", first, numbers="&producer=p&sequence=0", gateway=1)
    assert rows(cluster, "a") == [(3, "back", None)]
    assert cluster.sql("SELECT next_sequence FROM skewproof.producers WHERE stream = 'a' AND producer = 'p'") == [(4,)]

    for record, column in [({"v": "no key"}, "k"), ({"_deleted": True}, "k"), ({"k": 5}, "v")]:
        status, answer = post(cluster, "a", [{"k": 4, "v": "good"}, record])
        assert (status, answer["row"], answer["column"]) == (400, 2, column)
    assert rows(cluster, "a") == [(3, "back", None)]


def test_a_record_sent_after_another_is_visible_wins_whoever_sends_it(cluster):
    cluster.sql("CREATE TABLE b (k INT PRIMARY KEY, v INT)")
    for turn in range(12):
        save(cluster, "b", [{"k": 0, "v": -turn}], numbers=f"&producer=p{turn}&sequence=0", gateway=turn % 2)
        assert rows(cluster, "b") == [(0, -turn)]


def test_the_greatest_version_wins_in_any_order_of_arrival(cluster):
    cluster.sql("CREATE TABLE c (k INT, a TEXT, ts BIGINT, b INT, PRIMARY KEY (k)) WITH (version_column = 'ts')")
    draw, records = random.Random(1), []
    for _ in range(600):
        record = {"k": draw.randrange(60), "ts": draw.randrange(4), "a": draw.choice([None, "", "x", "y"]), "b": draw.choice([None, -1, 1])}
        records.append({**record, "_deleted": draw.random() < 0.15})
    for producer in range(6):
        save(cluster, "c", records[producer::6], numbers=f"&producer=p{producer}&sequence=0", gateway=producer % 2)

    def rank(record):
        return record["ts"], record["_deleted"], *[(record[name] is not None, record[name]) for name in "ab"]

    winners = {record["k"]: record for record in sorted(records, key=rank)}.values()
    assert rows(cluster, "c") == sorted((it["k"], it["a"], it["ts"], it["b"]) for it in winners if not it["_deleted"])

    save(cluster, "c", [{"k": 100, "ts": 5, "_deleted": True}])
    save(cluster, "c", [{"k": 100, "ts": 4}, {"k": 100, "ts": 5}, {"k": 101, "ts": 5}])
    assert cluster.sql("SELECT k FROM c WHERE k >= 100") == [(101,)]
    for record in [{"k": 1}, {"k": 1, "_deleted": True}]:
        status, answer = post(cluster, "c", [record])
        assert (status, answer["column"]) == (400, "ts")
    with pytest.raises(errors.NotNullViolation):
        cluster.sql("INSERT INTO c (k) VALUES (1)")

    for refused in ["SET b = 1", "SET ts = ts, b = 1", "SET ts = 4"]:
        with pytest.raises(errors.CheckViolation, match="must raise"):
            cluster.sql(f"UPDATE c {refused} WHERE k = 101")
    cluster.sql("UPDATE c SET ts = ts + 1, b = 7 WHERE k = 101")
    assert cluster.sql("SELECT ts, b FROM c WHERE k = 101") == [(6, 7)]
    cluster.sql("DELETE FROM c WHERE k = 101")
    cluster.sql("INSERT INTO c (k, ts) VALUES (101, 6)")
    assert cluster.sql("SELECT ts FROM c WHERE k = 101") == []
    cluster.sql("INSERT INTO c (k, ts) VALUES (101, 7)")
    assert cluster.sql("SELECT ts FROM c WHERE k = 101") == [(7,)]


def test_each_record_of_a_table_without_a_key_is_a_new_row(cluster):
    cluster.sql("CREATE TABLE d (a INT NOT NULL, b TEXT)")
    save(cluster, "d", [{"a": 1, "b": "x"}] * 2)
    save(cluster, "d", b"a,b\n1,x\n2,y\n", CSV, gateway=1)
    assert rows(cluster, "d") == [(1, "x")] * 3 + [(2, "y")]
    for record in [{"a": 1, "_deleted": True}, {"a": 1, "_deleted": False}, {"a": 1, "_row": 0}, {"b": "x"}]:
        assert post(cluster, "d", [record])[0] == 400
    with pytest.raises(errors.UndefinedColumn):
        cluster.sql("SELECT _row FROM d")


@pytest.mark.parametrize(
    "definition, error",
    [
        ("(a INT, ts INT) WITH (version_column = 'ts')", errors.InvalidParameterValue),
        ("(a INT PRIMARY KEY) WITH (version_column = 'ts')", errors.UndefinedColumn),
        ("(a INT PRIMARY KEY, b INT, PRIMARY KEY (b))", errors.InvalidTableDefinition),
        ("(a INT, PRIMARY KEY (b))", errors.UndefinedColumn),
        ("(a INT PRIMARY KEY, _deleted BOOLEAN)", errors.DuplicateColumn),
        ("(a INT PRIMARY KEY, b INT UNIQUE)", errors.FeatureNotSupported),
        ("(a INT PRIMARY KEY) WITH (retention = '1 hour')", errors.FeatureNotSupported),
    ],
)
def test_a_bad_definition_is_refused(cluster, definition, error):
    with pytest.raises(error):
        cluster.sql(f"CREATE TABLE bad {definition}")


STATEMENTS = """
INSERT INTO {t} VALUES (1, 'one', 1.5, '2024-01-31'), (2, NULL, 2.25, NULL), (3, 'three', NULL, '2024-03-01')
INSERT INTO {t} (k, s) SELECT n, 'made ' || n FROM generate_series(10, 40) n
INSERT INTO {t} SELECT k + 100, s, NULL, '2020-02-02' FROM {t} WHERE k % 2 = 1
INSERT INTO {t} (k, p) VALUES ((SELECT max(k) + 1 FROM {t}), 1.005)
UPDATE {t} SET p = k / 3.0, d = '2021-01-01' WHERE k BETWEEN 10 AND 20
UPDATE {t} AS x SET (s, p) = (upper(x.s), DEFAULT) WHERE x.p > 5
UPDATE {t} SET k = k + 1000 WHERE s LIKE '%3%'
UPDATE {t} SET s = NULL WHERE false
UPDATE {t} SET s = o.tag FROM (VALUES (1, 'same'), (1, 'same'), (2, 'other')) o(k, tag) WHERE o.k = {t}.k
UPDATE {t} SET p = 1 / (k - 12)
UPDATE {t} SET k = NULL
UPDATE {t} SET d = 5
UPDATE {t} SET p = 'many'
UPDATE {t} SET p = 1e9
UPDATE {t} SET missing = 1
INSERT INTO {t} SELECT 1, 2, 3, 4, 5
INSERT INTO {t} (k, d) SELECT 5000, s FROM {t}
DELETE FROM {t} WHERE k IN (SELECT k - 100 FROM {t})
DELETE FROM {t} x USING generate_series(1, 30) n WHERE x.k = n / 2
DELETE FROM {t} WHERE d IS NULL
TRUNCATE {t}
INSERT INTO {t} (k) VALUES (1)
DELETE FROM {t}
"""


def test_sql_writes_do_what_they_do_in_postgresql(cluster):
    with Postgres() as server, server.connect() as theirs, cluster.connect() as ours, cluster.connect(1) as reader:
        for table, key in [("keyed", "PRIMARY KEY"), ("keyless", "NOT NULL")]:
            create = f"CREATE TABLE {table} (k INT {key}, s TEXT, p DECIMAL(8,2), d DATE)"
            read = f"SELECT * FROM {table} ORDER BY k"
            for statement in [create, *STATEMENTS.strip().format(t=table).splitlines()]:
                assert outcome(ours, statement) == outcome(theirs, statement), statement
                assert reader.execute(read).fetchall() == theirs.execute(read).fetchall(), statement
            assert outcome(ours, f"DROP TABLE {table}") == "DROP TABLE"


def test_an_update_may_move_rows_onto_each_others_keys_and_take_parameters(cluster):
    cluster.sql("CREATE TABLE e (k INT PRIMARY KEY, v DATE, at TIMESTAMPTZ); INSERT INTO e (k, at) VALUES (1, now()), (2, now())")
    cluster.sql("UPDATE e SET k = k + 1, v = %s WHERE k < %s", ["2024-05-06", 9])
    assert cluster.sql("SELECT k, v::text FROM e WHERE at <= now() ORDER BY k") == [(2, "2024-05-06"), (3, "2024-05-06")]
    cluster.sql("DELETE FROM e WHERE k = %s", [2])
    cluster.sql("INSERT INTO e (k) VALUES (3)")
    assert rows(cluster, "e") == [(3, None, None)]


def test_copy_fills_a_table_in_every_format_and_a_bad_row_saves_nothing(cluster):
    cluster.sql("CREATE TABLE f (k INT PRIMARY KEY, t TEXT, at TIMESTAMP)")
    odd = 'tab\t "quote", \\N\nline'
    with cluster.connect() as connection, connection.cursor() as cursor:
        with cursor.copy("COPY f (k, t) FROM STDIN") as copy:
            for key in range(20_000):
                copy.write_row((key, odd if key == 1 else None))
        assert cursor.rowcount == 20_000
        with cursor.copy("COPY f FROM STDIN (FORMAT csv, HEADER)") as copy:
            copy.write('k,t,at\n2,"",2024-01-01 12:00+02\n3,"a,b",')
        with cursor.copy("COPY f (t, k) FROM STDIN (FORMAT binary)") as copy:
            copy.set_types(["text", "int4"])
            copy.write_row((odd, 4))
        for bad, error in [("6\n", errors.BadCopyFileFormat), ("x\ty\n", errors.InvalidTextRepresentation), ("\\N\ty\n", errors.NotNullViolation)]:
            with pytest.raises(error), cursor.copy("COPY f (k, t) FROM STDIN") as copy:
                copy.write("0\tlost\n" + bad)
        assert connection.execute("SELECT count(*) FROM f").fetchall() == [(20_000,)]
    expected = [(0, None, None), (1, odd, None), (2, "", "2024-01-01 12:00:00"), (3, "a,b", None), (4, odd, None)]
    assert cluster.sql("SELECT k, t, at::text FROM f WHERE k < 5 ORDER BY k", gateway=1) == expected


def test_a_transaction_holds_a_table_while_it_changes(cluster):
    cluster.sql("CREATE TABLE g (k INT PRIMARY KEY, v TEXT); INSERT INTO g VALUES (1, 'old'), (2, 'old')")
    with cluster.connect() as holder:
        holder.execute("BEGIN READ ONLY")
        version = holder.execute("SELECT current_version()").fetchall()
        cluster.sql("UPDATE g SET v = 'new' WHERE k = 1; DELETE FROM g WHERE k = 2; INSERT INTO g VALUES (3, 'new')")
        assert holder.execute("SELECT * FROM g ORDER BY k").fetchall() == [(1, "old"), (2, "old")]
        assert holder.execute("SELECT current_version()").fetchall() == version
        with pytest.raises(errors.ReadOnlySqlTransaction):
            holder.execute("DELETE FROM g")
    assert rows(cluster, "g") == [(1, "new"), (3, "new")]


@pytest.mark.parametrize("name, clauses", [("whole", ""), ("top", "ORDER BY v DESC, k LIMIT 2"), ("some", "WHERE v > 5")])
def test_a_subscriber_follows_rows_that_rise_fall_and_vanish(cluster, name, clauses):
    table, draw = f"h_{name}", random.Random(2)
    cluster.sql(f"CREATE TABLE {table} (k INT PRIMARY KEY, v INT)")
    query = f"SELECT k, v FROM {table} {clauses}"
    with cluster.connect() as connection, connection.cursor().copy(f"COPY (SUBSCRIBE ({query})) TO STDOUT") as copy:
        changes, held, model = copy.rows(), Counter(), {}
        for _ in range(12):
            records = [{"k": draw.randrange(6), "v": draw.randrange(10), "_deleted": draw.random() < 0.3} for _ in range(3)]
            save(cluster, table, records)
            model |= {record["k"]: record for record in records}
            live = [(key, it["v"]) for key, it in model.items() if not it["_deleted"] and (name != "some" or it["v"] > 5)]
            expected = sorted(live, key=lambda row: (-row[1], row[0]))[: 2 if name == "top" else None]
            [(reached,)] = cluster.sql("SELECT current_version()")
            for version, diff, *row in changes:
                if diff != "0":
                    held[tuple(map(int, row))] += int(diff)
                elif int(version) >= reached:
                    break
            assert held == Counter(expected)
        connection.cancel()
        with pytest.raises(errors.QueryCanceled):
            list(changes)


def test_psql_describes_a_table_with_its_key(cluster):
    cluster.sql("CREATE TABLE i (a INT, b TEXT, c DATE NOT NULL, PRIMARY KEY (b, a)); CREATE TABLE j (a INT)")

    def psql(command):
        line = ["psql", "-XA", "-v", "ON_ERROR_STOP=1", cluster.sql_urls[0], "-c", command]
        return subprocess.run(line, stdout=subprocess.PIPE, check=True, timeout=PATIENCE, text=True).stdout.splitlines()

    columns = ["a|integer||not null|", "b|text||not null|", "c|date||not null|"]
    assert psql(r"\d i")[2:] == [*columns, "Indexes:", '    "i_pkey" PRIMARY KEY, btree (b, a)']
    assert psql(r"\d j")[2:] == ["a|integer|||"]
    assert [line for line in psql(r"\d") if line.startswith("public|i|")] == ["public|i|table|skewproof"]
    assert "public|i_pkey|index|skewproof|i" in psql(r"\di")
    usage = "SELECT column_name FROM information_schema.key_column_usage WHERE table_name = 'i' ORDER BY ordinal_position"
    assert cluster.sql(usage) == [("b",), ("a",)]
    for wrong in ["DROP STREAM i", "DROP MATERIALIZED VIEW i"]:
        with pytest.raises(errors.WrongObjectType):
            cluster.sql(wrong)


def test_writing_needs_the_right_to_produce_and_a_query_the_right_to_read(tmp_path):
    credentials = Credentials(tmp_path / "credentials")
    for user, *roles in [("reader", "--read"), ("producer", "--produce", "t"), ("both", "--read", "--produce", "t")]:
        credentials.add_user(user, *roles)
    with SecuredCluster(tmp_path / "cluster", credentials, workers=1) as cluster:
        cluster.sql("CREATE TABLE t (k INT PRIMARY KEY); CREATE TABLE other (k INT PRIMARY KEY)")
        allowed = {
            "INSERT INTO t VALUES (1)": {"producer", "both"},
            "INSERT INTO t VALUES ((SELECT count(*) FROM other))": {"both"},
            "INSERT INTO t SELECT * FROM other": {"both"},
            "UPDATE t SET k = 2": {"both"},
            "DELETE FROM t": {"both"},
            "DELETE FROM other": set(),
            "COPY other FROM STDIN": set(),
            "DROP TABLE t": set(),
        }
        for user in ["reader", "producer", "both"]:
            with cluster.connect(user=user) as connection:
                for statement, users in allowed.items():
                    assert (outcome(connection, statement) != "42501") == (user in users), (user, statement)
            assert post(cluster, "t", [{"k": 1, "_deleted": True}], user=user)[0] == (403 if user == "reader" else 200)


def test_tables_stay_exact_through_migrations_a_lost_worker_and_a_restart(tmp_path):
    flags = ["--gateways", 2, "--routers", 2, "--shuffle-plans-ms", 300, "--checkpoint-interval-ms", 500]
    with Cluster(tmp_path, *flags, workers=4) as cluster:
        cluster.sql("CREATE TABLE last (a INT, b TEXT, v TEXT, PRIMARY KEY (a, b))")
        cluster.sql("CREATE TABLE greatest (a INT, b TEXT, v TEXT, ts INT, PRIMARY KEY (a, b)) WITH (version_column = 'ts')")
        draw, last, greatest = random.Random(3), {}, {}
        for turn in range(24):
            keys = [(0, "hot") if draw.random() < 0.5 else (draw.randrange(30), draw.choice("xyz")) for _ in range(200)]
            records = [{"a": a, "b": b, "v": str(draw.random()), "_deleted": draw.random() < 0.3} for a, b in keys]
            dated = [{**record, "ts": turn + draw.randrange(8)} for record in records]
            for table, sent in [("last", records), ("greatest", dated)]:
                cluster.produce(table, "p", 200 * turn, ndjson(sent), gateway=turn % 2)
            last |= zip(keys, records)
            for key, record in zip(keys, dated):
                greatest[key] = max(greatest.get(key, record), record, key=lambda it: (it["ts"], it["_deleted"], it["v"]))
            if turn in (8, 12):
                cluster.kill("worker-1" if turn == 8 else "router-0")
            if turn == 18:
                cluster.crash()
                cluster.start()
            for table, model in [("last", last), ("greatest", greatest)]:
                expected = sorted((*key, it["v"]) for key, it in model.items() if not it["_deleted"])
                cluster.await_rows(f"SELECT a, b, v FROM {table} ORDER BY a, b", expected)


def test_a_deletion_is_remembered_through_a_restart_and_then_forgotten(tmp_path):
    with Cluster(tmp_path, "--gateways", 2, "--checkpoint-interval-ms", 100) as cluster:
        for name, time in [("long", "1 hour"), ("brief", "1 second")]:
            cluster.sql(f"CREATE TABLE {name} (k INT PRIMARY KEY, ts INT) WITH (version_column = 'ts', remember_deletions = '{time}')")
            save(cluster, name, [{"k": 1, "ts": 5, "_deleted": True}, {"k": 1, "ts": 4}, {"k": 2, "ts": 1}])
            assert rows(cluster, name) == [(2, 1)]
        eventually(lambda: save(cluster, "brief", [{"k": 1, "ts": 4}]) or rows(cluster, "brief") == [(1, 4), (2, 1)])
        cluster.crash()
        cluster.start()
        cluster.produce("long", "late", 0, ndjson([{"k": 1, "ts": 4}, {"k": 3, "ts": 1}]))
        cluster.await_rows("SELECT * FROM long ORDER BY k", [(2, 1), (3, 1)])


def test_memory_checkpoints_and_the_log_follow_the_live_rows_under_churn(tmp_path):
    live, turns = 20_000, 30
    with Cluster(tmp_path, "--checkpoint-interval-ms", 100, workers=2) as cluster:
        cluster.sql("CREATE TABLE t (k BIGINT PRIMARY KEY, name TEXT, ts INT) WITH (version_column = 'ts', remember_deletions = '100 ms')")

        def replace_all_rows(turn):
            keys = range((turn - 1) * live, (turn + 1) * live)
            # The log is deleted in files of 32 MB, so the names must not compress.
            records = {"k": keys, "name": [random.randbytes(48).hex() for _ in keys], "ts": [turn] * len(keys), "_deleted": [k < turn * live for k in keys]}
            save(cluster, "t", arrow(pa.table(records)), ARROW)

        def sizes():
            """Once a checkpoint is newer than the last deletions' time to be forgotten."""
            [(now,)] = cluster.sql("SELECT now() + INTERVAL '1 second'")
            query = "SELECT state_bytes, bytes FROM skewproof.views JOIN skewproof.checkpoints USING (view) WHERE view = 't' AND taken_at > %s"
            return eventually(lambda: save(cluster, "t", [{"k": -1, "ts": 0, "_deleted": True}]) or cluster.sql(query, [now]))[0]

        for turn in range(4):
            replace_all_rows(turn)
        memory, checkpoint = sizes()
        for turn in range(4, turns):
            replace_all_rows(turn)
        # Remembering every key would take seven times as much.
        eventually(lambda: (now := sizes())[0] < 3 * memory and now[1] < 2 * checkpoint)
        eventually(lambda: "has been trimmed" in reference(cluster, "t").stderr)
        cluster.sql("CREATE MATERIALIZED VIEW later AS SELECT count(*) AS n, min(k) AS k FROM t")
        assert cluster.sql("SELECT * FROM later") == [(live, (turns - 1) * live)]


def reference(cluster, view):
    command = [BINARY, "reference", "--cluster", cluster.directory / "cluster.json", "--view", view]
    return subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE)


def test_views_of_tables_follow_them_and_agree_with_the_reference(tmp_path):
    with Cluster(tmp_path, "--gateways", 2, "--checkpoint-interval-ms", 600_000) as cluster:
        cluster.sql("CREATE TABLE last (k INT PRIMARY KEY, owner TEXT)")
        cluster.sql("CREATE TABLE greatest (k INT PRIMARY KEY, x DOUBLE PRECISION, ts INT) WITH (version_column = 'ts')")
        cluster.sql("CREATE TABLE keyless (k INT, n INT)")
        cluster.sql("CREATE STREAM events (k INT)")
        query = """SELECT owner, count(*) AS n, max(x) AS x, sum(n) AS total
            FROM last JOIN greatest USING (k) JOIN keyless USING (k) JOIN {} USING (k) GROUP BY owner"""
        cluster.sql(f"CREATE MATERIALIZED VIEW joined AS {query.format('events')}")
        cluster.sql("CREATE MATERIALIZED VIEW all_events AS SELECT k FROM events")
        cluster.sql("CREATE MATERIALIZED VIEW above AS SELECT max(n) AS most FROM joined")
        draw = random.Random(5)
        for turn in range(6):
            keys = [{"k": draw.randrange(40)} for _ in range(30)]
            changes = [{**key, "_deleted": draw.random() < 0.3} for key in keys]
            save(cluster, "events", keys)
            save(cluster, "last", [{**it, "owner": draw.choice("abc")} for it in changes])
            save(cluster, "greatest", [{**it, "x": draw.choice([None, draw.random()]), "ts": draw.randrange(4)} for it in changes[::-1]])
            save(cluster, "keyless", [{**key, "n": turn} for key in keys])
            cluster.sql(f"UPDATE keyless SET n = n + 1 WHERE k % 6 = {turn}")
            cluster.sql(f"DELETE FROM keyless WHERE k % 7 = {turn}")
            expected = cluster.sql(f"{query.format('all_events')} ORDER BY owner")
            assert expected and cluster.sql("SELECT * FROM joined ORDER BY owner", gateway=1) == expected
        for view in ["last", "greatest", "keyless", "joined", "above"]:
            checked = reference(cluster, view)
            assert "is exact" in checked.stdout, checked.stderr


def test_a_hot_key_is_combined_before_it_reaches_a_worker(cluster):
    cluster.sql("CREATE TABLE hot (k INT PRIMARY KEY, v BIGINT)")
    save(cluster, "hot", arrow(pa.table({"k": [7] * 100_000, "v": range(100_000, 0, -1)})), ARROW)
    assert rows(cluster, "hot") == [(7, 1)]
    received = eventually(lambda: cluster.sql("SELECT sum(records_received) FROM skewproof.workers WHERE view = 'hot'")[0][0])
    assert received < 100
