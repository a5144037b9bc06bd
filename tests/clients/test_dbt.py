"""Real dbt, with its adapter for PostgreSQL as installed, on the project in tests/clients/dbt."""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from psycopg import errors

from support.harness import ROOT

REGIONS = "SELECT * FROM regions ORDER BY 1"


def test_dbt_runs_twice_tests_and_documents(cluster, tmp_path):
    project = shutil.copytree(ROOT / "tests/clients/dbt", tmp_path / "project")
    environment = {**os.environ, "SKEWPROOF_PORT": str(urlsplit(cluster.sql_urls[0]).port), "DO_NOT_TRACK": "1"}

    def dbt(*arguments):
        subprocess.run([Path(sys.executable).with_name("dbt"), *arguments], cwd=project, env=environment, check=True)

    cluster.sql("""
        CREATE STREAM orders (customer INT, amount INT);
        CREATE TABLE customers (id INT PRIMARY KEY, region TEXT);
        INSERT INTO customers VALUES (1, 'east'), (2, 'east'), (3, 'west');
        INSERT INTO orders VALUES (1, 5), (1, 5), (2, 30), (3, 9)""")
    dbt("run")
    assert cluster.sql(REGIONS) == [("east", 2)]
    cluster.sql("INSERT INTO orders VALUES (3, 20)")
    assert cluster.sql(REGIONS) == [("east", 2), ("west", 1)]

    # The plain view in the middle changes, so the view that was built from it must be built again.
    dbt("run", "--vars", "{least: 25}")
    assert cluster.sql(REGIONS) == [("east", 1), ("west", 1)]

    # A full refresh drops the model with CASCADE and creates it again, in one transaction.
    model = project / "models/spending.sql"
    model.write_text((good := model.read_text()).replace("sum(amount)", "sum(misspelt)"))
    with pytest.raises(subprocess.CalledProcessError):
        dbt("run", "--full-refresh", "--select", "spending")
    assert cluster.sql(REGIONS) == [("east", 1), ("west", 1)]
    model.write_text(good)
    dbt("run", "--full-refresh", "--select", "spending")
    with pytest.raises(errors.UndefinedTable):
        cluster.sql(REGIONS)
    dbt("run", "--full-refresh", "--select", "spending+")
    assert cluster.sql(REGIONS) == [("east", 2), ("west", 1)]

    dbt("test")
    dbt("docs", "generate")
    nodes = json.loads((project / "target/catalog.json").read_text())["nodes"]
    assert {name: list(node["columns"]) for name, node in nodes.items()} == {
        "model.shop.spending": ["customer", "spent"],
        "model.shop.big_spenders": ["region", "spent"],
        "model.shop.regions": ["region", "customers"],
    }


def test_a_renamed_view_keeps_its_readers(cluster):
    cluster.sql("""
        CREATE TABLE numbers (n INT);
        INSERT INTO numbers VALUES (1), (2);
        CREATE VIEW small AS SELECT n FROM numbers WHERE n < 2;
        CREATE VIEW reader AS WITH tiny AS (SELECT 10 AS n), small AS (SELECT small.n + 100 AS n FROM small)
            SELECT n FROM small UNION ALL SELECT n FROM public.small UNION ALL SELECT n FROM tiny;
        CREATE MATERIALIZED VIEW kept AS SELECT sum(n) FROM small;
        ALTER VIEW small RENAME TO tiny;
        CREATE VIEW small AS SELECT 7 AS n""")
    assert cluster.sql("SELECT * FROM reader ORDER BY 1") == [(1,), (10,), (101,)]
    cluster.sql("DROP VIEW small")
    with pytest.raises(errors.DuplicateTable):
        cluster.sql("ALTER VIEW tiny RENAME TO numbers")
    cluster.sql("ALTER MATERIALIZED VIEW kept RENAME TO other")
    assert cluster.sql("SELECT * FROM other") == [(1,)]
    cluster.sql("DROP VIEW tiny CASCADE")
    assert cluster.sql("SELECT count(*) FROM pg_class WHERE relname IN ('reader', 'kept', 'other')") == [(0,)]
