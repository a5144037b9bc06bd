"""No statement, however deep, and no definition in the log, however bad, ends a node."""

import json
import re
import socket
import struct
import zlib
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pyarrow
import pytest

from support.harness import ARROW, PATIENCE, ROOT, Cluster, arrow, is_running, patiently

FORMS = [
    line
    for line in (ROOT / "crates/language/sql/tests/cases/recursive.txt").read_text().splitlines()
    if line and not line.startswith("--")
]
DEPTHS = [1, 3, 15, 48, 98, 198, 2_000, 100_000]
LOG_GREETING = b"skewproof log 2\n"


def statement(form, depth):
    before, opening, middle, closing, after = form.split("@")
    openings = "".join(opening.replace("#", str(n + 1)).replace("$", str(n)) for n in range(depth))
    return before + openings + middle.replace("#", str(depth)) + closing * depth + after


def create_tables(cluster):
    cluster.sql("CREATE STREAM source (i INT, yes BOOLEAN, s TEXT)")
    cluster.sql("CREATE MATERIALIZED VIEW one AS SELECT * FROM source")
    patiently(lambda: cluster.sql("INSERT INTO source VALUES (1, true, 'a')"))


def attempt(connection, sql, **options):
    """Whether `sql` succeeds. It may fail only with an error of its own, which leaves the session usable."""
    try:
        connection.execute(sql, **options)
        return True
    except psycopg.Error as error:
        assert error.sqlstate not in (None, "XX000", "57014"), f"{sql[:200]}: {str(error)[:200]}"
        return False


def assert_no_node_has_died(cluster):
    assert [node["id"] for node in cluster.nodes() if not is_running(node["pid"])] == []


def test_every_form_at_every_depth_gets_an_answer_or_an_error(tmp_path):
    with Cluster(tmp_path, "--no-restart", workers=2) as cluster:
        create_tables(cluster)

        def try_depths(form):
            with cluster.connect() as connection:
                connection.execute(f"SET statement_timeout = '{PATIENCE}s'")
                for depth in DEPTHS:
                    sql = statement(form, depth)
                    status, body = cluster.request("POST", "/v1/sql", sql.encode())
                    assert status in (200, 400, 404), f"{form} at {depth}: {body[:200]}"
                    if not sql.startswith("COPY"):
                        attempt(connection, sql)
                        attempt(connection, sql, prepare=True)

        with ThreadPoolExecutor(4) as pool:
            list(pool.map(try_depths, FORMS))
        assert_no_node_has_died(cluster)


@pytest.mark.alone
def test_the_deepest_view_of_each_form_works_through_a_restart(tmp_path):
    with Cluster(tmp_path, "--no-restart", workers=2) as cluster:
        create_tables(cluster)
        views = []
        with cluster.connect() as connection:
            for form in filter(lambda form: form.startswith(("SELECT", "@", "WITH")), FORMS):
                create = f"CREATE MATERIALIZED VIEW v{len(views)} AS "
                form = re.sub(r"\bone\b", "source", form)
                accepted, refused = 0, 1024
                while refused - accepted > 1:
                    depth = (accepted + refused) // 2
                    fits = attempt(connection, "EXPLAIN " + create + statement(form, depth))
                    accepted, refused = (depth, refused) if fits else (accepted, depth)
                if accepted and attempt(connection, create + statement(form, accepted)):
                    views.append(f"v{len(views)}")
        assert len(views) >= 30

        def answers():
            with cluster.connect() as connection:
                return [patiently(lambda: sorted(connection.execute(f"SELECT * FROM {view}"), key=repr)) for view in views]

        before = answers()
        assert sum(len(rows) == 1 for rows in before) >= 30
        assert_no_node_has_died(cluster)
        cluster.crash()
        cluster.start()
        cluster.await_rows(f"SELECT * FROM {views[-1]}", before[-1])
        assert answers() == before
        assert_no_node_has_died(cluster)


def test_long_flat_lists_are_answered(cluster):
    create_tables(cluster)
    numbers = [str(n) for n in range(3000)]
    cluster.sql(f"INSERT INTO source (i) VALUES ({'), ('.join(numbers)})")
    odd = numbers[1::2]
    for name, condition in [("listed", f"i IN ({', '.join(odd)})"), ("either", "i = " + " OR i = ".join(odd))]:
        cluster.sql(f"CREATE MATERIALIZED VIEW {name} AS SELECT count(*) FROM source WHERE {condition}")
        assert cluster.sql(f"SELECT * FROM {name}") == [(len(odd) + 1,)]
        assert cluster.sql(f"SELECT count(*) FROM one WHERE {condition}") == [(len(odd) + 1,)]


def test_a_short_statement_cannot_fill_the_memory_with_constants(cluster):
    cluster.sql("CREATE STREAM texts (s TEXT)")
    texts = [f"repeat('a', {16_000_000 + n})" for n in range(40)]
    for sql in [
        f"CREATE MATERIALIZED VIEW long AS SELECT count(*) FROM texts WHERE s IN ({', '.join(texts)})",
        f"SELECT length({'), length('.join(texts)})",
    ]:
        with pytest.raises(psycopg.errors.StatementTooComplex):
            cluster.sql(sql)
    with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="MiB of text"):
        cluster.sql(f"INSERT INTO texts VALUES ({'), ('.join(texts)})")
    assert cluster.sql(f"SELECT length({texts[0]})") == [(16_000_000,)]


def test_an_oversized_statement_over_http_gets_its_error(cluster):
    assert cluster.request("POST", "/v1/sql", b"(" * (40 << 20))[0] == 413


def test_deep_json_and_arrow_schemas_are_refused(cluster):
    cluster.sql("CREATE STREAM flat (n BIGINT)")
    for opening, closing in ["[]", ('{"n":', "}")]:
        body = '{"n":' + opening * 100_000 + "1" + closing * 100_000 + "}"
        assert cluster.post("flat", "p", 0, body.encode())[0] == 400
    for depth in (1, 60, 500):
        nested = pyarrow.int64()
        for _ in range(depth):
            nested = pyarrow.list_(nested)
        assert cluster.post("flat", "p", 0, arrow(pyarrow.schema([("n", nested)]).empty_table()), ARROW)[0] == 400
    assert_no_node_has_died(cluster)


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def packed(value):
    """In MessagePack."""
    match value:
        case None:
            return b"\xc0"
        case int():
            return b"\xce" + struct.pack(">I", value)
        case str():
            return b"\xdb" + struct.pack(">I", len(value)) + value.encode()
        case list():
            return bytes([0x90 + len(value)]) + b"".join(map(packed, value))
    return bytes([0x80 + len(value)]) + b"".join(packed(key) + packed(item) for key, item in value.items())


def write_into_the_log(cluster, number, sql, streams):
    """Appends a definition with the text `sql` and these edits to the streams, as a gateway would but with no trial. The number
    of the entry's format, the epoch and the last id follow from the last definition in the log."""
    saved = b"".join(path.read_bytes() for path in sorted((cluster.directory / "log").glob("control-0/*")))
    head = re.search(rb"(.)\x81\xa7Command\x82\xa2id", saved, re.DOTALL)[1]
    epoch = re.findall(rb"epoch(?:\xce\0\0\0)?(.).{1,5}premise", saved, re.DOTALL)[-1][0] + 1
    last_id = re.findall(rb"last_id(?:\xce\0\0\0)?(.).{1,5}sharing", saved, re.DOTALL)[-1][0] + 1
    plain = {"id": last_id, "name": f"p{number}", "sql": sql, "columns": [], "reads": []}
    change = {name: {} for name in ("views", "options", "replacements", "former_ids")}
    change |= {"streams": streams, "plain": {f"p{number}": plain}, "last_id": last_id}
    definition = {"sql": sql, "epoch": epoch, "premise": None, "change": change, "sharing": {}}
    entry = head + packed({"Command": {"id": number, "command": {"Define": {"statements": [definition]}}}})
    append_to_control = b"\0\0\0" + varint(len(entry)) + varint(zlib.crc32(entry))
    append_to_control += struct.pack("<I", zlib.crc32(append_to_control))
    host, port = cluster.nodes("log")[0]["address"].rsplit(":", 1)
    with socket.create_connection((host, int(port)), PATIENCE) as log, log.makefile("rb") as replies:
        log.sendall(LOG_GREETING + struct.pack("<H", len(append_to_control)) + append_to_control + entry)
        for _label_and_offset in range(2):
            replies.read(struct.unpack("<H", replies.read(2))[0])


def test_no_text_in_the_log_ends_a_node_and_an_inconsistent_definition_has_no_effect(tmp_path):
    poisons = [
        "SELECT i FROM source ORDER BY 1" + " OPERATOR(].,) 1" * 60_000,
        "SELECT '" + "x" * 2_000_000 + "' FROM source",
        "SELECT " + "INTERVAL " * 100_000 + "'1' FROM source",
        "SELECT i FROM missing",
        "SELECT 'a FROM source",
        "(" * 100_000,
    ]
    with Cluster(tmp_path, "--no-restart", workers=2) as cluster:
        create_tables(cluster)
        for number, query in enumerate(poisons):
            write_into_the_log(cluster, number, f"CREATE VIEW p{number} AS {query}", {})
        write_into_the_log(cluster, 100, "DROP STREAM source", {"source": None})
        patiently(lambda: cluster.sql("INSERT INTO source VALUES (2)"))
        assert_no_node_has_died(cluster)
        cluster.crash()
        cluster.start()

        cluster.produce("source", "p", 0, json.dumps({"i": 3}).encode())
        cluster.await_rows("SELECT i FROM one ORDER BY i", [(1,), (2,), (3,)])
        assert sorted(cluster.sql("SELECT viewname FROM pg_views WHERE viewname LIKE 'p_'")) == [(f"p{n}",) for n in range(len(poisons))]
        # The second text is only long, and a stream can be read.
        assert len(cluster.sql("SELECT 1 FROM p1")) == 3
        for number in range(len(poisons)):
            if number != 1:
                with pytest.raises(psycopg.DatabaseError):
                    cluster.sql(f"SELECT * FROM p{number}")
            cluster.sql(f"DROP VIEW p{number}")
        assert cluster.sql("SELECT view FROM skewproof.views") == [("one",)]
        cluster.sql("CREATE MATERIALIZED VIEW orphan AS SELECT count(*) FROM source")
        assert patiently(lambda: cluster.sql("SELECT * FROM orphan")) == [(3,)]
        assert_no_node_has_died(cluster)
