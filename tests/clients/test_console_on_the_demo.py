"""The console in a real browser, on the real demo, healthy and failing."""

import os
import re
import signal
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager

import pytest
from playwright.sync_api import Browser, Page, expect

from support.browser import browser  # noqa: F401
from support.harness import BINARY, PATIENCE, Cluster, eventually

expect.set_options(timeout=PATIENCE * 1000)
# A retry on a busy host is a duplicate, of which the console warns for a minute.
HEALTHY = re.compile("^(Live|Check input)$")


@pytest.fixture(scope="module")
def demo(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    folder = tmp_path_factory.mktemp("demo")
    said, command = folder / "said", [BINARY, "demo", "--workers", "3", "--rate", "5000"]
    with said.open("w") as output:
        process = subprocess.Popen(command, stdout=output, env=os.environ | {"TMPDIR": str(folder)})
    try:
        eventually(lambda: "events/s" in said.read_text())
        cluster = Cluster(next(folder.glob("skewproof-demo-*")))
        cluster.process, cluster.sql_urls, cluster.http_urls = process, cluster.info()["sql"], cluster.info()["http"]
        yield cluster
    finally:
        process.terminate()
        process.wait(PATIENCE)


@pytest.fixture
def page(browser: Browser, demo: Cluster) -> Iterator[Page]:  # noqa: F811
    with browser.new_context(viewport={"width": 1280, "height": 1000}) as context:
        page, faults = context.new_page(), []
        page.set_default_timeout(PATIENCE * 1000)
        page.on("pageerror", lambda error: faults.append(error))
        page.goto(demo.http_urls[0])
        expect(page.locator("#dashboard .row").first).to_be_visible()
        expect(page.locator("#verdict")).to_have_text(HEALTHY)
        yield page
        assert faults == []


@contextmanager
def paused(*pids: int) -> Iterator[None]:
    try:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


def test_it_opens_on_the_main_view_with_names_and_sources(page: Page) -> None:
    expect(page.locator("#view")).to_have_value("peaks")
    expect(page.locator("#measure")).to_have_value("max_cpu")
    jobs = page.locator("#dashboard section").nth(1)
    expect(jobs.locator(".row span").first).to_have_text(re.compile(r"^\S+ · …\d{7}$"))
    expect(jobs).to_contain_text("Only the first 8")
    jobs.get_by_text("Show more").click()
    eventually(lambda: jobs.locator(".row").count() > 8)
    expect(page.locator("#definition")).to_contain_text("MAX(u.cpu) AS max_cpu")
    expect(page.locator("#sources td:first-child")).to_have_text(["jobs", "machines", "task_usage", "tasks"])


def test_any_job_can_be_found_and_linked_to(page: Page, demo: Cluster) -> None:
    [(job,)] = demo.sql("SELECT job_id::text FROM peaks GROUP BY job_id ORDER BY count(*) DESC LIMIT 1 OFFSET 20")
    drill = page.locator("#dashboard section").nth(2)
    for text in (job, f"…{job[-7:]}"):
        page.goto(f"{demo.http_urls[0]}#")
        expect(drill).to_contain_text("machine_id = ")
        page.fill("#search input", text)
        page.press("#search input", "Enter")
        expect(drill).to_contain_text(f"job_id = {job}")
    page.reload()
    expect(drill).to_contain_text(f"job_id = {job}")
    expect(drill.locator("td").first).to_be_visible()
    page.fill("#search input", "'%")
    page.press("#search input", "Enter")
    expect(page.locator("#found")).to_contain_text("Nothing in peaks matches")


@pytest.mark.parametrize("place", ["#result", "#dashboard section:first-child"])
def test_live_rows_hold_still_under_the_pointer(page: Page, place: str) -> None:
    page.fill("#sql textarea", "SELECT job_id, matches FROM peaks ORDER BY matches DESC LIMIT 5")
    page.get_by_role("button", name="Follow").click()
    expect(page.locator("#result")).to_contain_text("Following: 5 rows")
    page.select_option("#measure", "matches")
    expect(page.locator("#dashboard")).to_contain_text("by highest matches")
    rows, version = page.locator(place), page.locator("#figures dd").nth(2)
    rows.hover()
    expect(rows).to_contain_text("under the pointer")
    figures = rows.locator("td:last-child, .row span:last-child")
    held = figures.all_inner_texts()
    for _ in range(2):
        expect(version).not_to_have_text(version.inner_text())
    assert figures.all_inner_texts() == held
    page.hover("h1")
    eventually(lambda: figures.all_inner_texts() != held)


def test_another_view_is_not_asked_for_the_keys_of_the_last(page: Page, demo: Cluster) -> None:
    demo.sql("CREATE MATERIALIZED VIEW owners AS SELECT owner, count(*) AS n FROM jobs GROUP BY owner")
    page.select_option("#view", "owners")
    expect(page.locator("#dashboard section").nth(1)).to_contain_text(re.compile("owner = (?!undefined)"))
    page.select_option("#view", "peaks")
    expect(page.locator("#dashboard section").nth(2)).to_contain_text(re.compile(r"machine_id = -?\d"))
    expect(page.locator("#verdict")).to_have_text(HEALTHY)


def test_it_fits_a_phone(page: Page) -> None:
    page.set_viewport_size({"width": 360, "height": 740})
    eventually(lambda: page.evaluate("() => document.documentElement.scrollWidth") == 360)
    expect(page.locator("#dashboard .row").first).to_be_in_viewport()


def test_a_view_that_cannot_be_read_says_why(page: Page, demo: Cluster) -> None:
    demo.sql("CREATE MATERIALIZED VIEW bad AS SELECT ts, sum(1 / (task_index % 2)) FROM task_usage GROUP BY ts")
    try:
        expect(page.locator("#verdict")).to_have_text("Degraded")
        page.select_option("#view", "bad")
        expect(page.locator("#verdict")).to_have_text("Reads fail")
        expect(page.locator("#view-costs td").nth(1)).to_have_text("reads fail")
        demo.sql("ALTER MATERIALIZED VIEW bad SET (memory_limit = '1kB')")
        expect(page.locator("#verdict")).to_have_text("Suspended")
        expect(page.locator("#dashboard")).to_contain_text("This view is suspended")
    finally:
        demo.sql("DROP MATERIALIZED VIEW bad FORCE")


def test_a_feed_that_has_stopped_is_not_live(page: Page, demo: Cluster) -> None:
    eventually(lambda: demo.sql("SELECT 1 FROM skewproof.streams WHERE stream = 'task_usage' AND records > 10000"))
    with paused(demo.process.pid):
        expect(page.locator("#verdict")).to_have_text("No input")
        expect(page.locator("#reasons")).to_contain_text(re.compile("No record has come to .*task_usage"))
    expect(page.locator("#verdict")).to_have_text(HEALTHY)


def test_a_worker_stays_missing_after_the_cluster_has_forgotten_it(page: Page, demo: Cluster) -> None:
    with paused(demo.node("worker-1")["pid"]):
        expect(page.locator("#nodes")).to_contain_text("worker-1silent for")
        expect(page.locator("#verdict")).to_have_text("Degraded")
        expect(page.locator("#reasons")).to_contain_text("Silent or cut off: worker-1")
        page.get_by_role("button", name="Forget").click()
        expect(page.locator("#verdict")).to_have_text(HEALTHY)
    expect(page.locator("#nodes")).to_contain_text("worker-1up")


def test_an_outage_leaves_no_healthy_figure(page: Page, demo: Cluster) -> None:
    with paused(demo.nodes("log")[0]["pid"]):
        expect(page.locator("#verdict")).to_have_text("Stale")
        expect(page.locator("#reasons")).to_contain_text("No version has been logged")
        expect(page.locator("#node-count")).to_have_text(re.compile("but no version for|unknown"))
    with paused(demo.node("gateway-0")["pid"]):
        expect(page.locator("#figures dd")).to_have_text(["\N{EN DASH}"] * 4)
        expect(page.locator("#node-count")).to_have_text("unknown")
        expect(page.locator("#streams")).to_be_hidden()
    expect(page.locator("#verdict")).to_have_text(HEALTHY)
