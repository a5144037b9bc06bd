"""Real Superset in a real browser. `scripts/test superset` installs it, and sets SKEWPROOF_SUPERSET to its program."""

import datetime
import json
import os
import random
import socket
import subprocess

import pytest
from playwright.sync_api import expect

from support.browser import browser  # noqa: F401
from support.harness import PATIENCE
from support.postgres import Postgres

# Gains a check against the real Superset. Off because that installs a gigabyte more. Turn it on after changing the
# catalog or the types that clients see. See journal/stock-clients.md.
PROGRAM = os.environ.get("SKEWPROOF_SUPERSET")
pytestmark = pytest.mark.skipif(not PROGRAM, reason="run it with scripts/test superset")
SCHEMA = """
CREATE STREAM readings (machine INT, at TIMESTAMP, cpu INT);
CREATE MATERIALIZED VIEW minutes AS
SELECT machine, date_trunc('minute', at) AS minute, MAX(cpu) AS max_cpu FROM readings GROUP BY 1, 2"""
START, END = "2027-01-05T10:05:00", "2027-01-05T11:35:00"
EXPECTED = f"""
SELECT 1000 * extract(epoch FROM date_bin('10 minutes', minute, '2000-01-01')), SUM(max_cpu) FROM minutes
WHERE minute >= '{START}' AND minute < '{END}' GROUP BY 1 ORDER BY 1"""


@pytest.fixture
def superset(tmp_path):
    """The address of a new Superset, whose administrator is `admin` with the password `admin`."""
    settings = f"SECRET_KEY = 'known to all, and used only in this test'\nSQLALCHEMY_DATABASE_URI = 'sqlite:///{tmp_path}/own.db'\n"
    (tmp_path / "settings.py").write_text(settings)
    options = {"cwd": tmp_path, "env": {**os.environ, "SUPERSET_CONFIG_PATH": "settings.py", "SUPERSET_HOME": str(tmp_path)}}
    admin = "--username admin --password admin --firstname A --lastname B --email admin@example.com"
    for command in ["db upgrade", f"fab create-admin {admin}", "init"]:
        subprocess.run([PROGRAM, *command.split()], check=True, **options)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        server = [f"{os.path.dirname(PROGRAM)}/gunicorn", "--bind", f"fd://{listener.fileno()}", "--threads", "4", "--timeout", "0"]
        process = subprocess.Popen([*server, "superset.app:create_app()"], pass_fds=[listener.fileno()], **options)
        try:
            yield f"http://127.0.0.1:{listener.getsockname()[1]}"
        finally:
            process.terminate()
            process.wait(PATIENCE)


def choose(page, label, option):
    page.get_by_role("combobox", name=label).fill(option)
    page.locator(".ant-select-dropdown:visible .ant-select-item-option", has_text=option).first.click()


def test_superset_makes_a_dataset_and_draws_a_chart(cluster, superset, browser):
    draw, start = random.Random(1), datetime.datetime(2027, 1, 5, 10)
    rows = [(draw.randrange(9), str(start + datetime.timedelta(seconds=draw.randrange(7200))), draw.randrange(100)) for _ in range(3000)]
    insert = f"INSERT INTO readings VALUES {', '.join(map(str, rows))}"
    cluster.sql(f"{SCHEMA}; {insert}")
    with Postgres() as server, server.connect() as theirs:
        theirs.execute(f"{SCHEMA.replace('STREAM', 'TABLE').replace('MATERIALIZED', '')}; {insert}")
        expected = theirs.execute(EXPECTED).fetchall()

    with browser.new_context(base_url=superset, viewport={"width": 1400, "height": 900}) as context:
        page = context.new_page()
        page.set_default_timeout(PATIENCE * 1000)
        page.goto("/login/")
        page.locator("#username").fill("admin")
        page.locator("#password").fill("admin")
        page.locator("[type=submit]").click()
        page.wait_for_url("**/welcome/", wait_until="commit")

        token = {"X-CSRFToken": page.request.get("/api/v1/security/csrf_token/").json()["result"]}
        added = page.request.post("/api/v1/database/", headers=token, data={"database_name": "Skewproof", "sqlalchemy_uri": cluster.sql_urls[0]})
        assert added.ok, added.text()

        page.goto("/dataset/add/")
        choose(page, "Select database", "Skewproof")
        choose(page, "Select schema", "public")
        choose(page, "Select table", "minutes")
        expect(page.get_by_text("max_cpu")).to_be_visible()
        with page.expect_response(lambda it: it.request.method == "POST" and it.url.endswith("/api/v1/dataset/")) as made:
            page.get_by_role("button", name="Create and explore dataset").click()
        assert made.value.ok, made.value.text()

        (dataset,) = page.request.get("/api/v1/dataset/").json()["ids"]
        chart = {
            "datasource": f"{dataset}__table",
            "viz_type": "echarts_timeseries_line",
            "x_axis": "minute",
            "time_grain_sqla": "PT10M",
            "metrics": [{"expressionType": "SIMPLE", "aggregate": "SUM", "column": {"column_name": "max_cpu"}, "label": "cpu"}],
            "adhoc_filters": [
                {"expressionType": "SIMPLE", "clause": "WHERE", "subject": "minute", "operator": "TEMPORAL_RANGE", "comparator": f"{START} : {END}"}
            ],
        }
        saved = {"slice_name": "CPU", "datasource_id": dataset, "datasource_type": "table", "viz_type": chart["viz_type"], "params": json.dumps(chart)}
        number = page.request.post("/api/v1/chart/", headers=token, data=saved).json()["id"]
        with page.expect_response("**/api/v1/chart/data*") as asked:
            page.goto(f"/explore/?slice_id={number}")
        assert asked.value.ok, asked.value.text()
        points = asked.value.json()["result"][0]["data"]
        assert len(expected) == 10 and sorted((point["minute"], point["cpu"]) for point in points) == expected
        expect(page.locator(".chart-container canvas").first).to_be_visible()
