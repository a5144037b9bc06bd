"""`IN` with thousands of constants is as exact as with a few, and stalls nothing."""

import pytest

from support.harness import CSV, Cluster
from support.stalls import cpu_seconds, csv


def test_a_view_with_a_long_list_is_filled_without_comparing_every_record_with_every_item(tmp_path):
    records, batch = 200_000, 50_000
    with Cluster(tmp_path, "--no-restart", workers=1) as cluster:
        cluster.sql("CREATE STREAM logins (name TEXT)")
        for first in range(0, records, batch):
            cluster.produce("logins", "p", first, csv("name", (f"user{n:07}" for n in range(first, first + batch))), CSV)
        names = ",".join(f"'user{50 * n:07}'" for n in range(20_000))
        before = cpu_seconds(cluster)
        cluster.sql(f"CREATE MATERIALIZED VIEW watched AS SELECT count(*) FROM logins WHERE name IN ({names})")
        cluster.await_rows("SELECT * FROM watched", [(records // 50,)])
        # It takes a fraction of a second. Four thousand million comparisons take over twenty.
        assert cpu_seconds(cluster) - before < 10


FILLERS = [str(n) for n in range(1000, 1100)]
# A column's type, its values, and items that equal the first of those and not the last.
CASES = {
    "int": ("INT", ["1", "2"], ["1::bigint"]),
    "double": ("DOUBLE PRECISION", ["-0", "NaN", "0.5"], ["0", "'NaN'::float8"]),
    "real": ("REAL", ["0.5", "0.1"], ["0.5", "0.1::float8"]),
    "decimal": ("DECIMAL(8, 2)", ["1.5", "1.51"], ["1.500", "1.505"]),
    "numeric": ("NUMERIC", ["1.50", "1.51"], ["1.5"]),
    "char": ("CHAR(4)", ["ab", "a"], ["'ab  '"]),
}


@pytest.mark.parametrize("name", CASES)
def test_a_long_list_finds_what_a_short_one_does(cluster, name):
    column, values, items = CASES[name]
    fillers = [f"'{it}'" for it in FILLERS] if name == "char" else FILLERS
    cluster.sql(f"CREATE STREAM {name}s (n INT, x {column})")
    tests = [f"x IN ({', '.join([*items, *null, *more])})" for null in ([], ["NULL"]) for more in (fillers[:1], fillers)]
    outputs = ", ".join(f"{test} AS t{n}" for n, test in enumerate(tests))
    cluster.sql(f"CREATE MATERIALIZED VIEW {name}_tests AS SELECT n, {outputs}, count(*) FROM {name}s GROUP BY 1, 2, 3, 4, 5")
    for n, value in enumerate([*values, ""]):
        cluster.produce(f"{name}s", "p", n, csv("n,x", [f"{n},{value}"]), CSV)
    cluster.await_rows(f"SELECT count(*) FROM {name}_tests", [(len(values) + 1,)])
    rows = cluster.sql(f"SELECT t0, t1, t2, t3 FROM {name}_tests ORDER BY n")
    assert [(short, with_null) for short, _, with_null, _ in rows] == [(long, with_null) for _, long, _, with_null in rows]
    assert (rows[0], rows[-2], rows[-1]) == ((True,) * 4, (False, False, None, None), (None,) * 4)
