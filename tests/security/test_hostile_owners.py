"""What a user with --create-views could once do to the views of others, and a secret that reached the logs."""

import re
import subprocess
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.costly_sql import listed
from support.harness import BINARY, PATIENCE, patiently
from support.secured import Credentials, SecuredCluster

WIDTH, DEFINITIONS = 1600, 12


@pytest.fixture(scope="module")
def secured(tmp_path_factory):
    credentials = Credentials(tmp_path_factory.mktemp("credentials"))
    credentials.add_user("ann", "--create-views")
    with SecuredCluster(tmp_path_factory.mktemp("secured"), credentials, workers=2) as cluster:
        cluster.sql(f"CREATE STREAM s (k INT); CREATE STREAM wide ({listed('c# INT', WIDTH)})")
        yield cluster


def test_an_owner_cannot_supply_the_inner_view_of_anothers_view(secured):
    secured.sql("CREATE MATERIALIZED VIEW report AS SELECT max(n) FROM (SELECT k, count(*) AS n FROM s GROUP BY k) counts")
    assert secured.sql("SELECT count(*) FROM skewproof.views WHERE view = 'report#1'") == [(1,)]
    secured.sql("DROP MATERIALIZED VIEW report")
    with secured.connect(user="ann") as ann, pytest.raises(psycopg.errors.InsufficientPrivilege, match="#"):
        ann.execute('CREATE MATERIALIZED VIEW "report#1" AS SELECT k, count(*) AS n FROM s GROUP BY k')


def test_only_an_administrator_gives_a_view_away_and_only_its_owner_renames_it(secured):
    secured.sql("CREATE MATERIALIZED VIEW gift AS SELECT k FROM s ORDER BY k LIMIT 3")
    rename, give = "ALTER MATERIALIZED VIEW gift RENAME TO mine", "ALTER MATERIALIZED VIEW gift OWNER TO "
    with pytest.raises(psycopg.errors.UndefinedObject):
        secured.sql(give + "nobody")
    with secured.connect(user="ann") as ann:
        for statement in rename, give + "ann", "ALTER STREAM s ADD j INT":
            with pytest.raises(psycopg.errors.InsufficientPrivilege):
                ann.execute(statement)
        secured.sql(give + "ann")
        assert set(secured.sql("SELECT owner FROM skewproof.views WHERE view LIKE 'gift%'")) == {("ann",)}
        ann.execute(rename)
        ann.execute("CREATE OR REPLACE MATERIALIZED VIEW mine AS SELECT k FROM s WHERE k NOT IN (SELECT k + 1 FROM s) ORDER BY k LIMIT 3")
        ann.execute("DROP MATERIALIZED VIEW mine")


def test_an_owners_definitions_do_not_queue_up_in_the_log(secured):
    """Of these definitions, only one can succeed. Each other one that is logged costs every node its compilation."""
    definition = f"CREATE VIEW once AS SELECT 1 AS by_@ FROM wide WHERE 1 IN ({listed(f'c{WIDTH - 1}', 10_000)})"

    def define(number, connection):
        with connection, pytest.raises(psycopg.errors.DuplicateTable):
            for _ in range(2):
                patiently(lambda: connection.execute(definition.replace("@", str(number))))

    connections = [secured.connect(user="ann") for _ in range(DEFINITIONS)]
    with ThreadPoolExecutor(DEFINITIONS) as pool:
        list(pool.map(define, range(DEFINITIONS), connections))
    logged = b"".join(file.read_bytes() for file in secured.directory.glob("log/**/*") if file.is_file())
    assert len(set(re.findall(rb"once AS SELECT 1 AS by_\d+ FROM", logged))) == 1


def test_a_password_in_an_s3_endpoint_is_refused_unquoted(tmp_path):
    settings = tmp_path / "settings"
    settings.write_text("endpoint=http://user:hunter2@127.0.0.1:1\nallow_http=true\n")
    flags = ["--checkpoints", "s3://bucket/prefix", "--checkpoints-settings", settings]
    command = [BINARY, "up", "--dir", tmp_path / "up", "--workers", "1", "--no-restart", *flags]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as up:
        try:
            said = up.communicate(timeout=PATIENCE)[0]
        finally:
            up.terminate()
    said += "".join(log.read_text() for log in tmp_path.glob("up/output/*"))
    assert "cannot hold a user or a password" in said and "hunter2" not in said
