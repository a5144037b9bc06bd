"""`skewproof dump`, `skewproof apply` and dbt, which deploy definitions from files."""

import os
import shutil
import subprocess
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from urllib.parse import urlsplit

import psycopg
import pytest

from support.harness import BINARY, ROOT, Cluster, eventually
from support.receivers import Webhook, webhook  # noqa: F401
from support.secured import Credentials, SecuredCluster

SOURCES = """CREATE STREAM orders (customer INT, amount INT);
    CREATE TABLE customers (id INT PRIMARY KEY, region TEXT)"""
SPENDING = "CREATE MATERIALIZED VIEW spending AS SELECT customer, sum(amount) AS spent FROM orders GROUP BY customer"
IDENTITIES = "SELECT relname, oid FROM pg_class WHERE relkind IN ('m', 'v') AND relnamespace = 'public'::regnamespace ORDER BY 1"


def command(cluster: Cluster, *words: object) -> subprocess.CompletedProcess[str]:
    return subprocess.run([BINARY, *map(str, words), "--sql", cluster.sql_urls[0]], capture_output=True, text=True)


def apply(cluster: Cluster, *words: object) -> list[str]:
    """The statements that it prints."""
    done = command(cluster, "apply", *words)
    assert done.returncode == 0, done.stderr
    return done.stdout.split(";\n\n")[:-1]


@contextmanager
def watched(cluster: Cluster, webhook: Webhook) -> Iterator[None]:
    """Within this, `spending` must go from 10 to 20 in one step, for a subscriber and for a sink of a view of it."""
    cluster.sql(f"CREATE MATERIALIZED VIEW theirs AS SELECT spent FROM spending; CREATE SINK pager FROM theirs {webhook.options}")
    eventually(lambda: webhook.rows() == [(10,)])
    with (
        cluster.connect() as connection,
        connection.cursor().copy("COPY (SUBSCRIBE SELECT spent FROM spending) TO STDOUT") as copy,
    ):
        changes = (it for it in copy.rows() if it[1] != "0")
        assert next(changes)[1:] == ("1", "10")
        yield
        (first, *old), (second, *new) = next(changes), next(changes)
        assert first == second and sorted([old, new]) == [["-1", "10"], ["1", "20"]]
        connection.cancel()
        with pytest.raises(psycopg.errors.QueryCanceled):
            list(changes)
    eventually(lambda: webhook.rows() == [(20,)])
    assert not webhook.gaps() and len({it["id"] for it in webhook.arrivals}) == 1


def test_a_folder_is_applied_in_any_order_with_no_gap(tmp_path: Path, webhook: Webhook) -> None:
    (folder := tmp_path / "views/deep").mkdir(parents=True)
    (folder / "a.sql").write_bytes("\ufeffCREATE VIEW big AS\r\nSELECT 'it''s; é\\' AS t, * FROM spending -- why".encode())
    (folder / "b.sql").write_text(SPENDING)
    (folder.parent / "sources.sql").write_text(SOURCES)
    (folder / "notes.txt").write_text("not SQL")
    with Cluster(tmp_path / "cluster") as cluster:
        planned = apply(cluster, folder.parent, "--dry-run")
        assert len(planned) == 4 and command(cluster, "dump").stdout == ""
        assert apply(cluster, folder.parent) == planned
        cluster.sql("INSERT INTO orders VALUES (1, 10)")
        assert cluster.sql("SELECT * FROM big") == [("it's; é\\", 1, 10)]
        with watched(cluster, webhook):
            (folder / "b.sql").write_text(SPENDING.replace("sum(amount)", "sum(2 * amount)"))
            [statement] = apply(cluster, folder.parent)
            assert statement.startswith("CREATE OR REPLACE MATERIALIZED VIEW spending")
        before = cluster.sql(IDENTITIES)
        (folder / "b.sql").write_text(
            SPENDING.replace("sum(amount)", "sum(2*amount) /* doubled */\n").replace("SELECT", "select")
        )
        assert apply(cluster, folder.parent) == [] and cluster.sql(IDENTITIES) == before


def test_a_dump_has_no_secrets_changes_nothing_and_rebuilds_a_cluster(tmp_path: Path, webhook: Webhook) -> None:
    dump = tmp_path / "dump.sql"
    with Cluster(tmp_path / "first") as cluster:
        cluster.sql(f"{SOURCES}; {SPENDING}; CREATE STREAM samples WITH (metrics = '1 hour')")
        cluster.sql("""CREATE MATERIALIZED VIEW "A b" (n) AS SELECT count(*) FROM (SELECT DISTINCT amount FROM orders) AS it""")
        cluster.sql("ALTER MATERIALIZED VIEW spending SET (on_error = 'skip', memory_limit = '1 GB')")
        cluster.sql("ALTER STREAM orders ADD COLUMN note TEXT")
        cluster.sql(f"CREATE SINK hook FROM spending WITH (webhook = '{webhook.base}/hush', headers = 'Key: hush')")
        cluster.sql(
            f"""CREATE SINK page FROM spending WITH (alertmanager = '{webhook.base}', labels = 'customer, a=it''s', for = '1.5 s')"""
        )
        dump.write_text(text := command(cluster, "dump").stdout)
        assert "hush" not in text and "#" not in text and "on_error = 'skip'" in text
        assert apply(cluster, dump) == []

        dump.write_text(text.replace("1.5 seconds", "1 minute").replace("'skip'", "'fail'"))
        assert apply(cluster, dump) == ["ALTER MATERIALIZED VIEW spending SET (on_error = 'fail')", "ALTER SINK page SET "]
        with pytest.raises(psycopg.Error, match="give the headers again"):
            cluster.sql("ALTER SINK hook SET (webhook = 'http://127.0.0.1:1', headers = 'hidden')")
    with Cluster(tmp_path / "second") as cluster:
        dump.write_text(text)
        assert "hook: webhook has no value yet" in command(cluster, "apply", dump).stderr
        dump.write_text(text.replace("webhook = 'hidden'", f"webhook = '{webhook.base}/hush'").replace("'hidden'", "'Key: hush'"))
        right = dump.read_text()
        dump.write_text(right.replace("headers =", "headers"))
        assert "Line: " in (error := command(cluster, "apply", dump).stderr) and "hush" not in error
        dump.write_text(right.replace("CREATE SINK", "CREATE /* ours */ SINK"))
        assert "hush" not in str(apply(cluster, dump))
        assert command(cluster, "dump").stdout == text


@pytest.mark.parametrize(
    ("text", "words"),
    [
        (b"CREATE VIEW w AS SELECT * FROM v; CREATE VIEW v AS SELECT wrong FROM kept", 'v: column "wrong" does not exist'),
        (b"DROP STREAM kept", "expected only CREATE"),
        (b"CREATE STREAM kept (k BIGINT)", "change it with ALTER first"),
        (b"CREATE MATERIALIZED VIEW kept AS SELECT 1", "already exists"),
        (b"CREATE VIEW good AS SELECT 2", '"good" is defined twice'),
        (b"CREATE VIEW v AS SELECT 'open", "bad.sql"),
        ("CREATE VIEW v AS SELECT 1".encode("utf-16"), "bad.sql: expected UTF-8"),
    ],
)
def test_one_bad_file_changes_nothing(cluster: Cluster, tmp_path: Path, text: bytes, words: str) -> None:
    cluster.sql("CREATE STREAM IF NOT EXISTS kept (k INT)")
    (tmp_path / "a.sql").write_text("CREATE VIEW good AS SELECT 1")
    (tmp_path / "bad.sql").write_bytes(text)
    done = command(cluster, "apply", tmp_path)
    assert done.returncode == 1 and words in done.stderr, done.stderr
    assert cluster.sql(IDENTITIES) == []


def test_a_user_applies_only_to_its_own_views(tmp_path: Path) -> None:
    credentials = Credentials(tmp_path / "credentials")
    token = credentials.add_user("team", "--create-views")
    with SecuredCluster(tmp_path / "cluster", credentials, workers=1) as cluster:
        cluster.sql(f"{SOURCES}; {SPENDING}")
        file, flags = tmp_path / "v.sql", ["--sql", cluster.sql_urls[0], "--ca", credentials.directory / "ca.pem"]
        for name, words in [("own", ""), ("spending", "another user owns")]:
            file.write_text(f"CREATE MATERIALIZED VIEW {name} AS SELECT count(*) FROM orders")
            done = subprocess.run([BINARY, "apply", file, *flags], env={"SKEWPROOF_TOKEN": token}, capture_output=True, text=True)
            assert done.returncode == bool(words) and words in done.stderr
        assert cluster.sql("SELECT owner FROM skewproof.views WHERE view = 'own'") == [("team",)]


def test_a_user_cannot_try_guesses_at_the_secrets_of_anothers_sink(tmp_path: Path, webhook: Webhook) -> None:
    credentials = Credentials(tmp_path / "credentials")
    token = credentials.add_user("team", "--create-views", "--sink-to", f"{webhook.base}/*")
    sink = f"CREATE SINK {{}} FROM spending WITH (webhook = '{webhook.base}/{{}}')"
    with SecuredCluster(tmp_path / "cluster", credentials, workers=1) as cluster:
        cluster.sql(f"{SOURCES}; {SPENDING}; {sink.format('hook', 'hush')}")
        file, flags = tmp_path / "v.sql", ["--sql", cluster.sql_urls[0], "--ca", credentials.directory / "ca.pem"]

        def try_out(name: str, secret: str) -> tuple[int, str]:
            file.write_text(sink.format(name, secret))
            done = subprocess.run([BINARY, "apply", file, *flags], env={"SKEWPROOF_TOKEN": token}, capture_output=True, text=True)
            return done.returncode, done.stderr

        status, words = try_out("hook", "hush")
        assert status == 1 and "another user owns" in words and try_out("hook", "wrong") == (status, words)
        assert [try_out("own", "hush")[0] for _ in range(2)] == [0, 0]
        for secret in ("hush", "wrong"):
            with cluster.connect(user="team") as team, pytest.raises(psycopg.Error, match='would change "hook"'):
                team.execute(f"ALTER SINK hook SET (webhook = '{webhook.base}/{secret}')")


def test_dbt_deploys_an_edited_model_with_no_gap(tmp_path: Path, webhook: Webhook) -> None:
    project = shutil.copytree(ROOT / "tests/clients/dbt", tmp_path / "project")
    shutil.copytree(ROOT / "deploy/dbt", project / "macros")

    def edit(name: str, change: Callable[[str], str]) -> None:
        (project / "models" / name).write_text(change((project / "models" / name).read_text()))

    with Cluster(tmp_path / "cluster") as cluster:

        def dbt(*words: str) -> None:
            environment = {**os.environ, "SKEWPROOF_PORT": str(urlsplit(cluster.sql_urls[0]).port), "DO_NOT_TRACK": "1"}
            subprocess.run([Path(sys.executable).with_name("dbt"), *words], cwd=project, env=environment, check=True)

        cluster.sql(f"{SOURCES}; INSERT INTO orders VALUES (1, 10); INSERT INTO customers VALUES (1, 'east')")
        dbt("run")
        with watched(cluster, webhook):
            edit("spending.sql", lambda it: it.replace("sum(amount)", "sum(2 * amount)") + "-- it's doubled")
            dbt("run")
        before = cluster.sql(IDENTITIES)
        with pytest.raises(subprocess.CalledProcessError):
            dbt("run", "--empty")
        assert cluster.sql(IDENTITIES) == before
        edit("regions.sql", lambda it: it.replace("view')", """view', meta={'skewproof_options': "on_error = 'skip'"})"""))
        dbt("run", "--full-refresh")
        assert cluster.sql(IDENTITIES) == before and cluster.sql("SELECT * FROM regions") == [("east", 1)]
        assert "on_error = 'skip'" in command(cluster, "dump").stdout


def test_a_source_gains_a_column_before_its_readers_and_loses_one_after_them(tmp_path: Path) -> None:
    file, reader = tmp_path / "all.sql", "CREATE MATERIALIZED VIEW a AS SELECT DISTINCT {} FROM spending"
    wider = SPENDING.replace(" FROM", ", count(*) AS n FROM")
    with Cluster(tmp_path / "cluster") as cluster:
        cluster.sql(f"{SOURCES}; {SPENDING}; INSERT INTO orders VALUES (1, 10)")
        file.write_text(f"{reader.format('*')}; {wider}")
        assert len(apply(cluster, file)) == 2 and cluster.sql("SELECT * FROM a") == [(1, 10, 1)]
        file.write_text(f"{SPENDING}; {reader.format('spent')}")
        assert len(apply(cluster, file)) == 2 and cluster.sql("SELECT * FROM a") == [(10,)]
