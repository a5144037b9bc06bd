"""The console in a real browser. Set CHROMIUM if it is not on the PATH as `chromium`."""

import json
import random
import re
import signal
import threading
from contextlib import contextmanager
from itertools import count

import pytest
from playwright.sync_api import expect

from support.browser import browser  # noqa: F401
from support.harness import PATIENCE, Cluster, eventually, ndjson
from support.secured import Credentials, SecuredCluster
from support.topics import Topic

SCHEMA = """
CREATE STREAM shops (shop TEXT);
CREATE STREAM sales (shop TEXT, item_id BIGINT, price DOUBLE PRECISION);
CREATE MATERIALIZED VIEW best AS
SELECT s.shop, x.item_id, MAX(x.price) AS top_price, COUNT(*) AS sold
FROM shops s JOIN sales x ON x.shop = s.shop GROUP BY s.shop, x.item_id
"""
# It breaks any page that takes it for markup, and any query that does not quote it.
HOT_SHOP = "<img src=x>'s"
SHOPS = [HOT_SHOP, *(f"shop {n}" for n in range(2000))]
ANY = re.compile(".")
expect.set_options(timeout=PATIENCE * 1000)


@contextmanager
def console(browser, cluster):
    """The page, which must throw nothing and load nothing from elsewhere."""
    with browser.new_context(viewport={"width": 1280, "height": 1000}, ignore_https_errors=True) as context:
        page, faults = context.new_page(), []
        page.set_default_timeout(PATIENCE * 1000)
        page.on("pageerror", lambda error: faults.append(error))
        page.on("request", lambda sent: sent.url.startswith(tuple(cluster.http_urls)) or faults.append(sent.url))
        page.goto(cluster.http_urls[0])
        yield page
        assert faults == [] and page.locator("main img").count() == 0


def open_shops(cluster):
    cluster.sql(SCHEMA)
    cluster.produce("shops", "test", 0, ndjson({"shop": shop} for shop in SHOPS))


@contextmanager
def sales(cluster):
    """Up to 10,000 sales a second. Once the event is set, four fifths are in one shop."""
    hot, done, dice = threading.Event(), threading.Event(), random.Random(1)

    def sale():
        shop = HOT_SHOP if hot.is_set() and dice.random() < 0.8 else dice.choice(SHOPS)
        return {"shop": shop, "item_id": dice.randrange(10_000), "price": dice.random()}

    def send():
        for sequence in count(0, 1000):
            cluster.produce("sales", "test", sequence, ndjson(sale() for _ in range(1000)))
            if done.wait(0.1):
                return

    sender = threading.Thread(target=send)
    sender.start()
    try:
        yield hot
    finally:
        done.set()
        sender.join()


def busiest_cell(page):
    """Its load over the mean, as the heat map's cells give it."""
    titles = page.locator("#grid .cell").evaluate_all("cells => cells.map(cell => cell.title)")
    return max(map(float, re.findall(r"([\d.]+) times the mean", " ".join(titles))), default=0)


def test_the_dashboard_follows_its_view_and_drills_down(browser, tmp_path):
    with Cluster(tmp_path) as cluster, console(browser, cluster) as page:
        cards = page.locator("#dashboard section")
        expect(cards).to_contain_text(["No views yet"])
        open_shops(cluster)
        cluster.sql("INSERT INTO sales VALUES ('shop 1', 1, 5), ('shop 2', 1, 3), ('shop 2', 2, 4), ('shop 2', 2, 1)")
        shops, items, drill = cards.nth(0).locator(".row"), cards.nth(1).locator(".row"), cards.nth(2).locator("td")
        expect(shops).to_have_text(["shop 15", "shop 24"])

        # No double holds this number.
        huge = 2**53 + 1
        cluster.sql("INSERT INTO sales VALUES (%s, %s, 9)", [HOT_SHOP, huge])
        expect(shops).to_have_text([f"{HOT_SHOP}9", "shop 15", "shop 24"])
        expect(items).to_have_text([f"{huge}9", "15", "24"])
        items.first.click()
        expect(drill).to_have_text([HOT_SHOP, "9", "1"])
        shops.first.click()
        expect(drill).to_have_text([str(huge), "9", "1"])
        page.select_option("#measure", "sold")
        expect(shops.first).to_have_text("shop 22")
        expect(page.locator("#verdict")).to_have_text("Live")

        cluster.sql('CREATE MATERIALIZED VIEW "a ""total""" AS SELECT COUNT(*) AS n, SUM(price) AS sum FROM sales')
        cluster.sql("CREATE MATERIALIZED VIEW listed AS SELECT item_id, price > 4 AS dear FROM sales WHERE price >= 4")
        page.select_option("#view", 'a "total"')
        expect(cards.locator("td")).to_have_text(["5", "22.0"])
        page.select_option("#view", "listed")
        expect(cards.locator("td")).to_have_text([str(huge), "true", "2", "false", "1", "true"])

        for statement, shown in [("SELECT min(shop) FROM best", HOT_SHOP), ("SELECT * FROM missing", "missing")]:
            page.fill("#sql textarea", statement)
            page.click("#sql button")
            expect(page.locator("#result")).to_contain_text(shown)


def test_large_numbers_are_shown_as_numbers_and_found_as_they_are_shown(browser, tmp_path):
    with Cluster(tmp_path) as cluster, console(browser, cluster) as page:
        open_shops(cluster)
        cluster.sql("INSERT INTO sales VALUES ('shop 1', 123456789012345678, 5)")
        expect(page.locator("#dashboard")).to_contain_text("…2345678")
        page.fill("#search input", "2345678")
        page.press("#search input", "Enter")
        expect(page.locator("#dashboard")).to_contain_text("item_id = 123456789012345678")
        page.fill("#sql textarea", "SELECT 1500000000000001 AS cpu_time")
        page.click("#sql button")
        expect(page.locator("#result td")).to_have_text(["1500000000000001"])


def test_a_followed_query_keeps_its_order(browser, tmp_path):
    with Cluster(tmp_path) as cluster, console(browser, cluster) as page:
        open_shops(cluster)
        cluster.sql("INSERT INTO sales SELECT 'shop 1', n, n FROM generate_series(1, 300) n")
        page.fill("#sql textarea", "SELECT item_id FROM best ORDER BY top_price DESC LIMIT 1000")
        page.get_by_role("button", name="Follow").click()
        page.hover("h1")
        expect(page.locator("#result td").first).to_have_text("300")
        cluster.sql("INSERT INTO sales VALUES ('shop 1', 7, 301)")
        expect(page.locator("#result td").first).to_have_text("7")


def test_a_new_page_says_that_the_main_feed_has_stopped_beside_a_trickle(browser, tmp_path):
    with Cluster(tmp_path) as cluster:
        open_shops(cluster)
        cluster.sql("INSERT INTO sales SELECT 'shop 1', 1, n FROM generate_series(1, 40000) n")
        with console(browser, cluster) as page:

            def says_so_after_another_shop():
                cluster.sql("INSERT INTO shops VALUES ('new')")
                return "No record has come to sales for" in page.locator("#reasons").text_content()

            eventually(says_so_after_another_shop)


def test_errors_are_shown_with_their_record(browser, tmp_path):
    with Cluster(tmp_path) as cluster, console(browser, cluster) as page:
        open_shops(cluster)
        cluster.sql("CREATE MATERIALIZED VIEW inverse AS SELECT shop, SUM(1 / price) FROM sales GROUP BY shop")
        expect(page.locator("#verdict")).to_have_text("Live")
        expect(page.locator("#error-panel")).to_be_hidden()
        cluster.sql("INSERT INTO sales VALUES (%s, 1, 0)", [HOT_SHOP])
        cells = page.locator("#errors td")
        expect(cells).to_contain_text(["inverse", "reads fail", "division by zero", "1 record", "<img src=x>"])
        expect(page.locator("#reasons")).to_contain_text("may fail reads of inverse")
        cluster.sql("ALTER MATERIALIZED VIEW inverse SET (on_error = 'skip')")
        expect(cells.nth(1)).to_have_text("left out")


@pytest.mark.parametrize("partitioning", ["skew-aware", "hash:shop"])
def test_the_heat_map_shows_whether_a_hot_key_is_spread(browser, tmp_path, partitioning):
    with Cluster(tmp_path, "--partitioning", partitioning, workers=4) as cluster:
        open_shops(cluster)
        with console(browser, cluster) as page, sales(cluster) as hot:
            eventually(lambda: 1 <= busiest_cell(page) < 1.5)
            expect(page.locator("#hot-keys")).to_have_text("No value is being spread.")
            hot.set()
            if partitioning == "skew-aware":
                expect(page.locator("#hot-keys")).to_contain_text(f"shop = {HOT_SHOP}")
                expect(page.locator("#migrations li").first).to_contain_text(HOT_SHOP)
                expect(page.locator("#grid .cell.shares")).to_have_count(4)
                eventually(lambda: 1 <= busiest_cell(page) < 1.5)
            else:
                eventually(lambda: busiest_cell(page) > 3)
                expect(page.locator("#grid .cell.bright")).to_have_count(1)
                expect(page.locator("#grid .cell.shares")).to_have_count(0)


@pytest.mark.parametrize(
    "node, reason",
    [("router-0", "router-0"), ("coordinator-0", "No coordinator answers"), ("gateway-0", "This gateway gives no status")],
)
def test_it_says_when_results_are_stale_and_why(browser, tmp_path, node, reason):
    with Cluster(tmp_path, "--routers", 1, "--coordinators", 1) as cluster:
        open_shops(cluster)
        with console(browser, cluster) as page:
            verdict = page.locator("#verdict")
            expect(page.locator("#dashboard")).to_contain_text("No rows yet")
            expect(verdict).to_have_text("Live")
            cluster.kill(node, signal.SIGSTOP)
            try:
                expect(verdict).to_have_text("Stale")
                expect(page.locator("#reasons")).to_contain_text(reason)
            finally:
                cluster.kill(node, signal.SIGCONT)
            cluster.sql("INSERT INTO sales VALUES ('shop 7', 1, 1)")
            expect(page.locator("#dashboard")).to_contain_text("shop 7")
            expect(verdict).to_have_text("Live")


def test_the_badge_is_not_live_while_input_is_failing_or_turned_away(browser, tmp_path, kafka):
    topic = Topic(kafka, partitions=2)
    with Cluster(tmp_path, "--gateways", 2) as cluster, console(browser, cluster) as page:
        verdict, reasons = page.locator("#verdict"), page.locator("#reasons")
        row = page.locator("#streams tr").nth(1).locator("td")
        topic.read_into(cluster)
        topic.write(range(7))
        expect(row).to_have_text(["s", ANY, re.compile("ago"), "7", "0", "0", "0", "live", "0"])
        expect(verdict).to_have_text("Live")

        topic.admin.delete_topics([topic.name])[topic.name].result()
        expect(verdict).to_have_text("Source failing")
        expect(reasons).to_contain_text("Stream s cannot read its topic: the topic does not exist")
        topic.create()
        expect(verdict).to_have_text("Live")

        topic.write(["bad"])
        for gateway in (0, 1):
            cluster.produce("s", "restarted", 0, ndjson([{"n": gateway}] * 3), gateway=gateway)
        expect(row).to_have_text(["s", ANY, ANY, "10", "3", "1", "0", "live", "0"])
        expect(verdict).to_have_text("Check input")
        expect(reasons).to_contain_text(re.compile("has rejected input.*started again at 0"))


def test_it_asks_for_a_token_until_it_has_a_readers(browser, tmp_path):
    credentials = Credentials(tmp_path / "credentials")
    reader, producer = credentials.add_user("reader", "--read"), credentials.add_user("producer", "--produce", "*")
    with SecuredCluster(tmp_path / "cluster", credentials) as cluster, console(browser, cluster) as page:
        open_shops(cluster)
        cluster.sql("INSERT INTO sales VALUES ('shop 7', 1, 1)")
        for token in ["wrong", producer, reader]:
            expect(page.locator("#sign-in")).to_be_visible()
            expect(page.locator("#dashboard")).to_be_empty()
            page.fill("#sign-in input", token)
            page.click("#sign-in button")
        expect(page.locator("#dashboard")).to_contain_text("shop 7")
        page.click("#sql button")
        expect(page.locator("#result")).to_contain_text("0 rows")
        credentials.command("remove-user", "reader")
        expect(page.locator("#sign-in")).to_contain_text("That token was refused", use_inner_text=True)
        expect(page.locator("#verdict")).to_have_text("Stale")


def test_sql_over_http_only_reads_and_is_bounded(cluster):
    def run(statement):
        status, body = cluster.request("POST", "/v1/sql", statement.encode())
        return status, json.loads(body)

    open_shops(cluster)
    cluster.sql("CREATE MATERIALIZED VIEW names AS SELECT shop FROM shops")
    cluster.await_rows("SELECT count(*) FROM names", [(len(SHOPS),)])
    assert run("SELECT 1 AS a, NULL AS b") == (200, {"columns": ["a", "b"], "rows": [["1", None]], "truncated": False})
    for ending in ["", "LIMIT 1500", "UNION ALL SELECT 'x'"]:
        status, answer = run(f"SELECT * FROM names {ending}")
        assert (status, len(answer["rows"]), answer["truncated"]) == (200, 1000, True)
    assert run("EXPLAIN best")[0] == 200
    for statement in [
        "",
        "DROP MATERIALIZED VIEW names",
        "SELECT 1; DROP STREAM sales CASCADE",
        "INSERT INTO shops VALUES ('x')",
        "SELECT skewproof.drain('worker-0')",
    ]:
        assert run(statement)[0] == 400
    assert run("SELECT count(*) FROM names")[1]["rows"] == [[str(len(SHOPS))]]


def test_a_document_is_shown_as_sql_writes_it(browser, tmp_path):
    documents = ['{"f": 1.50, "n": 1}', "[1, 2]", "null", '"1"', None]
    with Cluster(tmp_path) as cluster, console(browser, cluster) as page:
        cluster.sql("CREATE TABLE notes (id INT PRIMARY KEY, body JSONB)")
        for row in enumerate(documents):
            cluster.sql("INSERT INTO notes VALUES (%s, %s)", row)
        expect(page.locator("#dashboard td:last-child")).to_have_text([it or "NULL" for it in reversed(documents)])


def test_a_page_that_opens_after_a_stream_has_stopped_says_so(browser, tmp_path):
    def feed_until(streams, condition):
        def feed():
            for stream in streams:
                cluster.sql(f"INSERT INTO {stream} (shop) VALUES ('{next(shops)}')")
            return condition()

        eventually(feed)

    def stream(name):
        return next(it for it in json.loads(cluster.request("GET", "/v1/status")[1])["streams"] if it["name"] == name)

    with Cluster(tmp_path) as cluster:
        shops = count()
        cluster.sql(SCHEMA)
        feed_until(["shops", "sales"], lambda: stream("shops")["was_flowing"])
        with console(browser, cluster) as page:
            feed_until(["sales"], lambda: stream("shops")["last_record_age_seconds"] > 10)
            page.reload()
            feed_until(["sales"], lambda: page.inner_text("#verdict") == "No input")
            expect(page.locator("#reasons")).to_contain_text("No record has come to shops")
