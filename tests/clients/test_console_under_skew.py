"""The console's lists, counts and choices hold up under skew, restarts and reloads."""

import signal
from collections.abc import Iterator
from pathlib import Path

import pytest
from playwright.sync_api import Browser, Page, Route, expect

from support.browser import browser  # noqa: F401
from support.harness import PATIENCE, Cluster, eventually

expect.set_options(timeout=PATIENCE * 1000)


@pytest.fixture(scope="module", autouse=True)
def loads(cluster: Cluster) -> None:
    cluster.sql("""CREATE TABLE hosts (host TEXT PRIMARY KEY, rack TEXT); CREATE STREAM s (job INT, host TEXT, n BIGINT);
        CREATE MATERIALIZED VIEW v AS SELECT job, host, sum(n) AS total FROM s GROUP BY 1, 2""")
    cluster.sql("""INSERT INTO s SELECT 1, 'web-' || i, 123456000 + i FROM generate_series(1, 120) i;
        INSERT INTO s VALUES (2, 'db-1.prod', 20), (3, 'web-1', 10)""")


@pytest.fixture
def page(browser: Browser) -> Iterator[Page]:  # noqa: F811
    with browser.new_context(viewport={"width": 390, "height": 720}) as context:
        opened, faults = context.new_page(), []
        opened.set_default_timeout(PATIENCE * 1000)
        opened.on("pageerror", lambda error: faults.append(error))
        yield opened
        assert faults == []


def test_a_job_with_many_rows_crowds_out_no_other(cluster: Cluster, page: Page) -> None:
    page.goto(cluster.http_urls[0])
    expect(page.locator("#dashboard section:first-child .row > :first-child")).to_have_text(["1", "2", "3"])
    expect(page.locator("#dashboard section:first-child")).not_to_contain_text("Only the first")


def test_a_phone_shows_the_chosen_rows_in_full_and_the_badge(cluster: Cluster, page: Page) -> None:
    page.goto(f"{cluster.http_urls[0]}#view=v&key=host&value=web-7")
    expect(page.locator("#dashboard section:last-child").get_by_text("123,456,007")).to_be_in_viewport()
    page.locator("#sql").scroll_into_view_if_needed()
    expect(page.locator("#verdict")).to_be_in_viewport()


@pytest.mark.parametrize("text", ["db-1", "rack 7 · db-1.prod"])
def test_find_takes_the_start_of_a_key_and_a_key_as_it_is_shown(cluster: Cluster, page: Page, text: str) -> None:
    page.goto(cluster.http_urls[0])
    page.locator("#search input").fill(text)
    page.keyboard.press("Enter")
    expect(page.locator("#dashboard section:last-child h2")).to_contain_text("host db-1.prod")


def test_a_followed_query_outlasts_a_reload(cluster: Cluster, page: Page) -> None:
    page.goto(cluster.http_urls[0])
    page.fill("#sql textarea", "SELECT 1")
    page.get_by_role("button", name="Follow").click()
    page.reload()
    expect(page.locator("#result")).to_contain_text("1 row")


def test_a_stalled_gateway_does_not_set_the_version_back(cluster: Cluster, page: Page) -> None:
    def answer(route: Route) -> None:
        route.fulfill(json=route.fetch().json() | changes)

    changes: dict[str, object] = {"version": 900}
    page.route("**/v1/status", answer)
    page.goto(cluster.http_urls[0])
    version = page.locator("#figures dd").nth(2)
    expect(version).to_have_text("900")
    changes = {"version": 800, "version_age_seconds": 30}
    expect(page.locator("#node-count")).to_contain_text("no version for 30")
    assert version.inner_text() == "900"
    page.unroute_all(behavior="ignoreErrors")


def test_a_page_on_localhost_leaves_a_gateway_that_is_then_counted_once(tmp_path: Path, page: Page) -> None:
    with Cluster(tmp_path, "--gateways", 2, "--no-restart", workers=1) as cluster:

        def states() -> list[str]:
            return [it for (it,) in cluster.sql("SELECT state FROM skewproof.nodes WHERE node = 'gateway-0'", gateway=1)]

        cluster.sql("CREATE STREAM s (k TEXT); CREATE MATERIALIZED VIEW v AS SELECT k, count(*) FROM s GROUP BY k")
        cluster.kill("gateway-0")
        eventually(lambda: states() == ["silent"])
        cluster.revive("gateway-0")
        eventually(lambda: states() == ["up"])
        page.goto(cluster.http_urls[0].replace("127.0.0.1", "localhost"))
        expect(page.locator("#node-count")).to_contain_text("5 of 5 up")
        cluster.kill("gateway-0", signal.SIGSTOP)
        try:
            assert eventually(lambda: "up" not in (found := states()) and found) == ["silent"]
            cluster.sql("INSERT INTO s VALUES ('meanwhile')", gateway=1)
            expect(page.locator("#dashboard")).to_contain_text("meanwhile")
            expect(page.locator("#node-count")).to_contain_text("4 of 5 up")
        finally:
            cluster.kill("gateway-0", signal.SIGCONT)
