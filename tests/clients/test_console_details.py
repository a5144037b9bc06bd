"""What the console says of restarts, overdue answers and odd keys, and how it behaves on a phone."""

import re
import signal
from pathlib import Path

from playwright.sync_api import Browser, expect

from support.browser import browser  # noqa: F401
from support.harness import PATIENCE, Cluster, eventually
from support.secured import Credentials, SecuredCluster
from support.suspension import suspend

SCHEMA = """CREATE STREAM s (shop TEXT, item INT, price NUMERIC);
    CREATE MATERIALIZED VIEW v AS SELECT shop, item, sum(price) AS takings FROM s GROUP BY 1, 2"""
expect.set_options(timeout=PATIENCE * 1000)


def test_on_a_phone_a_sum_is_ranked_and_find_shows_its_rows(browser: Browser, tmp_path: Path) -> None:
    with Cluster(tmp_path) as cluster, browser.new_context(viewport={"width": 390, "height": 720}) as context:
        cluster.sql(SCHEMA)
        cluster.sql("INSERT INTO s SELECT 'shop ' || i, i, 1.5 FROM generate_series(1, 500) i")
        cluster.sql("INSERT INTO s VALUES (NULL, 0, 9), ('NULL', 0, 8)")
        page = context.new_page()
        page.goto(cluster.http_urls[0])
        leaders = page.locator("#dashboard section:first-child .row > :first-child")
        expect(leaders.nth(0)).to_have_text("NULL")
        expect(leaders.nth(1)).to_have_text("'NULL'")
        page.locator("#search input").fill("shop 77")
        page.keyboard.press("Enter")
        expect(page.locator("#dashboard section:last-child h2")).to_contain_text("shop 77")
        expect(page.locator("#dashboard section:last-child td").first).to_be_in_viewport()
        suspend(cluster, "v")
        expect(page.locator("#view-costs td:nth-child(2)")).to_have_text("suspended")
        expect(page.locator("#view-costs td:nth-child(3)")).to_have_text("–")


def test_a_restart_is_named_and_an_overdue_answer_is_admitted(browser: Browser, tmp_path: Path) -> None:
    with Cluster(tmp_path, "--no-restart") as cluster, browser.new_context() as context:
        cluster.sql(SCHEMA)
        page = context.new_page()
        page.goto(cluster.http_urls[0])
        # A restart shows as a fall in CPU time, so there must be some to fall from.
        eventually(
            lambda: (
                cluster.sql("SELECT cpu_seconds > 0.5 FROM skewproof.nodes WHERE node = 'router-0'") == [(True,)]
                or cluster.sql("INSERT INTO s SELECT i::text, i, i FROM generate_series(1, 20000) i")
            )
        )
        with page.expect_response("**/v1/status"):
            pass
        cluster.kill("router-0")
        cluster.revive("router-0")
        expect(page.locator("#nodes tr", has_text="restarted at")).to_contain_text("router-0")
        page.reload()
        expect(page.locator("#nodes tr", has_text="restarted at")).to_contain_text("router-0")

        page.locator("#sql textarea").fill("SELECT 1")
        page.get_by_role("button", name="Follow").click()
        expect(page.locator("#result")).to_contain_text("Following: 1 row")
        cluster.kill("gateway-0", signal.SIGSTOP)
        try:
            expect(page.locator("#result")).to_contain_text("No answer for")
            # The stalled run seems to take an hour, which must not slow the later ones.
            page.evaluate("() => { const real = performance.now.bind(performance); performance.now = () => real() + 3.6e6 }")
        finally:
            cluster.kill("gateway-0", signal.SIGCONT)
        expect(page.locator("#result")).to_contain_text(re.compile(r"Following: 1 row in \d+ ms"))
        page.get_by_role("button", name="Stop").click()
        expect(page.locator("#result")).to_contain_text("Stopped: 1 row")


def test_the_sql_box_reads_a_stream_if_its_user_may(cluster: Cluster, tmp_path: Path) -> None:
    cluster.sql(SCHEMA)
    assert cluster.request("POST", "/v1/sql", b"SELECT * FROM s")[0] == 200
    credentials = Credentials(tmp_path / "credentials")
    credentials.add_user("reader", "--read")
    credentials.add_user("author", "--create-views")
    with SecuredCluster(tmp_path / "cluster", credentials, workers=1) as secured:
        secured.sql(SCHEMA)
        assert secured.request("POST", "/v1/sql", b"SELECT * FROM s", user="author")[0] == 200
        assert b"permission denied" in secured.request("POST", "/v1/sql", b"SELECT * FROM s", user="reader")[1]
