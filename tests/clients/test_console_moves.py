"""The console moves to another gateway when its own is paused, and only listed pages may read from a gateway."""

import signal
from pathlib import Path

from playwright.sync_api import Browser, expect

from support.browser import browser  # noqa: F401
from support.harness import PATIENCE, Cluster
from support.secured import Credentials, SecuredCluster

SCHEMA = (
    "CREATE STREAM sales (shop TEXT); CREATE MATERIALIZED VIEW best AS SELECT shop, COUNT(*) AS sold FROM sales GROUP BY shop"
)
expect.set_options(timeout=PATIENCE * 1000)


def test_it_stays_live_while_each_gateway_in_turn_is_paused(browser: Browser, tmp_path: Path) -> None:  # noqa: F811
    credentials = Credentials(tmp_path / "credentials")
    reader = credentials.add_user("reader", "--read")
    with (
        SecuredCluster(tmp_path / "cluster", credentials, "--gateways", 2) as cluster,
        browser.new_context(ignore_https_errors=True) as context,
    ):
        cluster.sql(SCHEMA)
        page, faults = context.new_page(), []
        page.on("pageerror", lambda error: faults.append(error))
        page.goto(cluster.http_urls[0], timeout=PATIENCE * 1000)
        page.locator("#sign-in input").fill(reader, timeout=PATIENCE * 1000)
        page.keyboard.press("Enter")
        expect(page.locator("#verdict")).to_have_text("Live")
        for paused in (0, 1):
            cluster.kill(f"gateway-{paused}", signal.SIGSTOP)
            cluster.sql(f"INSERT INTO sales VALUES ('while {paused} is paused')", gateway=1 - paused)
            expect(page.locator("#dashboard")).to_contain_text(f"while {paused} is paused")
            cluster.kill(f"gateway-{paused}", signal.SIGCONT)
            expect(page.locator("#verdict")).to_have_text("Live")
        assert faults == []


def test_a_followed_query_leaves_a_paused_gateway_and_outlasts_a_resting_pointer(browser: Browser, tmp_path: Path) -> None:  # noqa: F811
    with Cluster(tmp_path, "--gateways", 2, workers=1) as cluster, browser.new_context() as context:
        cluster.sql(f"{SCHEMA}; INSERT INTO sales VALUES ('first')")
        page = context.new_page()
        page.goto(cluster.http_urls[0], timeout=PATIENCE * 1000)
        # Its first run is never answered.
        held = []
        page.route(f"{cluster.http_urls[0]}/v1/sql", lambda route: held.append(route))
        page.fill("#sql textarea", "SELECT shop FROM best")
        page.get_by_role("button", name="Follow").click()
        cluster.kill("gateway-0", signal.SIGSTOP)
        try:
            expect(page.locator("#result")).to_contain_text("first")
            page.hover("#result")
            expect(page.locator("#result")).to_contain_text("under the pointer")
            cluster.sql("INSERT INTO sales VALUES ('second')", gateway=1)
            page.evaluate("() => { const real = performance.now.bind(performance); performance.now = () => real() + 30e3 }")
            expect(page.locator("#result")).to_contain_text("second")
        finally:
            cluster.kill("gateway-0", signal.SIGCONT)


def test_only_the_pages_of_its_own_gateways_may_read_from_a_gateway(tmp_path: Path) -> None:
    with Cluster(tmp_path, "--gateways", 2, workers=1) as cluster:
        for method, status in (("GET", 200), ("OPTIONS", 204)):
            assert cluster.request(method, "/v1/status", headers={"Origin": cluster.http_urls[1]})[0] == status
            assert cluster.request(method, "/v1/status", headers={"Origin": "http://127.0.0.1:1"})[0] == 403
