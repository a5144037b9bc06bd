"""Under on_error = 'skip', a view has the rows that it would have without its failing records."""

import itertools

import pytest

from support.harness import Cluster, patiently

NAMES = (f"v{number}" for number in itertools.count())
MATCHING = "FROM machines m WHERE m.id = r.machine::int"
BEYOND = "FROM machines m WHERE m.id > r.machine::int"
CAST = "(SELECT id, machine::int AS n FROM {}) r"
GOOD = "id NOT IN (3, 4)"


@pytest.fixture(scope="module", autouse=True)
def requests(cluster: Cluster) -> None:
    cluster.sql("CREATE TABLE machines (id INT PRIMARY KEY); INSERT INTO machines VALUES (1), (2)")
    cluster.sql("CREATE STREAM requests (id INT, machine TEXT); CREATE TABLE listed (id INT PRIMARY KEY, machine TEXT)")
    for relation in "requests", "listed":
        cluster.sql(f"INSERT INTO {relation} VALUES (1, '1'), (2, '6'), (3, 'oops'), (4, 'oops'), (5, NULL)")


def check(cluster: Cluster, query: str, on_error: str, good: str) -> None:
    expected = cluster.sql(query.format(f"(SELECT * FROM listed WHERE {good})"))
    for relation in "requests", "listed":
        name = next(NAMES)
        cluster.sql(f"CREATE MATERIALIZED VIEW {name} WITH (on_error = '{on_error}') AS {query.format(relation)}")
        found = patiently(lambda name=name: cluster.sql(f"SELECT * FROM {name}"))
        assert sorted(map(repr, found)) == sorted(map(repr, expected)) != []


@pytest.mark.parametrize(
    "query, good",
    [
        (f"SELECT id FROM {{}} r WHERE NOT EXISTS (SELECT {MATCHING})", GOOD),
        (f"SELECT id, (SELECT count(*) {MATCHING}) FROM {{}} r", GOOD),
        (f"SELECT id FROM {{}} r WHERE id = 3 OR NOT EXISTS (SELECT {MATCHING})", "id <> 4"),
        (f"SELECT id, n FROM {{}} r LEFT JOIN LATERAL (SELECT m.id AS n {MATCHING}) m ON true", GOOD),
        ("SELECT count(*) FROM {} r GROUP BY ROLLUP (machine::int)", GOOD),
        ("SELECT count(*) FROM {} r GROUP BY GROUPING SETS (machine::int, 9 / (id - 1))", "id IN (2, 5)"),
        ("SELECT id, sum(machine::int) OVER (), count(*) OVER (PARTITION BY id > 2) FROM {} r", GOOD),
        (f"SELECT id FROM {{}} r WHERE NOT EXISTS (SELECT {BEYOND})", GOOD),
        (f"SELECT id, (SELECT count(*) {BEYOND}) FROM {{}} r", GOOD),
        ("SELECT id FROM {} r WHERE r.machine::int >= ALL (SELECT id FROM machines)", GOOD),
        ("SELECT id, (SELECT sum(m.id * r.machine::int) FROM machines m) FROM {} r", GOOD),
        ("SELECT id, (SELECT count(*) FROM machines m JOIN machines n ON m.id + n.id > r.machine::int) FROM {} r", GOOD),
        *(
            (f"SELECT r.id, m.id AS m FROM {sides} ON {on}", GOOD)
            for sides in ("{} r LEFT JOIN machines m", "{} r FULL JOIN machines m", "machines m FULL JOIN {} r")
            for on in (
                "m.id > r.machine::int",
                "r.machine::int IS NOT DISTINCT FROM m.id",
                "r.machine::int = m.id AND r.id >= m.id",
            )
        ),
        (f"SELECT r.id, m.id AS m, n FROM {CAST} FULL JOIN machines m ON r.id - 1 = m.id", GOOD),
        (f"SELECT r.id, m.id AS m, n FROM machines m FULL JOIN {CAST} ON r.id - 1 = m.id", GOOD),
        ("SELECT row_number() OVER (ORDER BY id DESC), sum(machine::int) OVER () FROM {} r", GOOD),
        (f"SELECT count(*) OVER (), n FROM {CAST}", GOOD),
        ("SELECT r.id FROM {} r LEFT JOIN machines m ON m.id IN (r.machine::int, 2)", GOOD),
        (
            "SELECT n, m.id FROM (SELECT id, machine::int AS n FROM {} UNION ALL SELECT 9, 9) r "
            "FULL JOIN machines m ON r.id = m.id + 2",
            GOOD,
        ),
        ("SELECT machine::int, count(*) OVER () FROM {} r", GOOD),
        ("SELECT machine::int + row_number() OVER (ORDER BY id) FROM {} r", GOOD),
        ("SELECT rank() OVER (ORDER BY machine::int), lag(id) OVER (ORDER BY id) FROM {} r", GOOD),
        ("SELECT lag(id) OVER (ORDER BY id), rank() OVER (ORDER BY machine::int) FROM {} r", GOOD),
        (
            "SELECT * FROM (SELECT machine::int + rank() OVER w, rank() OVER w AS n "
            "FROM {} r WINDOW w AS (ORDER BY id)) r WHERE n < 4",
            GOOD,
        ),
    ],
)
def test_a_skipped_record_is_left_out_of_the_whole_view(cluster: Cluster, query: str, good: str) -> None:
    check(cluster, query, "skip", good)


@pytest.mark.parametrize(
    "query",
    [
        f"SELECT id FROM {{}} r WHERE id > 2 OR NOT EXISTS (SELECT {MATCHING})",
        f"SELECT id, CASE WHEN id < 3 THEN (SELECT count(*) {MATCHING}) END FROM {{}} r",
        "SELECT id, sum(machine::int) OVER () FROM {} r JOIN machines USING (id)",
        "SELECT id, sum(machine::int) FILTER (WHERE id < 3) OVER () FROM {} r",
        "SELECT count(*) FROM {} r JOIN machines USING (id) GROUP BY ROLLUP (machine::int)",
        "SELECT r.id, m.id AS m FROM {} r LEFT JOIN machines m ON m.id = r.id AND m.id < r.machine::int",
        "SELECT r.id, m.id AS m FROM {} r FULL JOIN machines m ON m.id = r.id AND m.id < r.machine::int",
        f"SELECT id FROM {{}} r WHERE id > 2 OR NOT EXISTS (SELECT {BEYOND})",
        "SELECT machine::int, rank() OVER (ORDER BY id), count(*) OVER () FROM {} r JOIN machines USING (id)",
        "SELECT CASE WHEN rank() OVER (ORDER BY id) < 3 THEN machine::int END FROM {} r",
        "SELECT rank() OVER (ORDER BY id), sum(machine::int) FILTER (WHERE id < 3) OVER () FROM {} r",
        "SELECT n, m.id FROM (SELECT id, machine::int AS n FROM {} JOIN machines USING (id)) r FULL JOIN machines m ON r.id + 1 = m.id",
    ],
)
def test_a_record_that_the_expression_never_sees_does_not_fail(cluster: Cluster, query: str) -> None:
    check(cluster, query, "fail", "true")
