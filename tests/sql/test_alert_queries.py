"""The SQL of alerts, in views whose rows change: windows, ASOF JOIN, lists, percentiles, sets of values and the clock."""

import time
from datetime import timedelta

import pytest

from support.changing_views import Pair
from support.differential.compare import AGREES, BOTH_FAIL, Failure, judge, run, run_when_live
from support.harness import eventually, patiently
from support.postgres import Postgres

ORDER = "PARTITION BY k ORDER BY at, id"
WINDOWS = [
    f"SELECT id, n - lag(n) OVER ({ORDER}) AS step FROM e",
    f"SELECT id, lag(s, 2, 'none') OVER w AS a, lead(j) OVER w AS b, lead(d, -1) OVER w AS c FROM t WINDOW w AS ({ORDER})",
    f"SELECT id, lead(n, 3) OVER ({ORDER}), count(*) OVER (PARTITION BY s), lag(id) OVER (ORDER BY id DESC) FROM t",
    f"SELECT id, avg(f) OVER ({ORDER} ROWS BETWEEN 4 PRECEDING AND CURRENT ROW) FROM t",
    f"SELECT id, sum(d) OVER ({ORDER} ROWS BETWEEN 1 FOLLOWING AND 3 FOLLOWING), lag(n, n) OVER ({ORDER}) FROM t",
    f"SELECT id, string_agg(s, '/') OVER ({ORDER} ROWS BETWEEN 2 PRECEDING AND 1 PRECEDING) FROM t",
    "SELECT id, sum(n) OVER (PARTITION BY k ORDER BY at) FROM t",
    "SELECT id, max(n) OVER (ORDER BY at DESC RANGE BETWEEN '3 minutes' PRECEDING AND '1 minute' FOLLOWING) FROM t",
    "SELECT id, count(*) OVER (PARTITION BY k ORDER BY n RANGE 2 PRECEDING) FROM t",
    "SELECT k, count(*) OVER (PARTITION BY k ORDER BY at GROUPS BETWEEN 2 PRECEDING AND 1 FOLLOWING) FROM t",
    "SELECT n, row_number() OVER w, rank() OVER w, dense_rank() OVER w FROM t WINDOW w AS (ORDER BY n)",
    f"SELECT id, ntile(3) OVER w, cume_dist() OVER w, first_value(s) OVER w FROM t WINDOW w AS ({ORDER})",
    "SELECT t.n, lag(t.n) OVER (ORDER BY t.n) FROM t JOIN e USING (at)",
    "SELECT k, lag(sum(n)) OVER (ORDER BY k) FROM e GROUP BY k",
    "SELECT id, (SELECT max(p) FROM (SELECT lag(n) OVER (ORDER BY id) AS p FROM e WHERE e.k = t.k) s) FROM t",
]


def as_of(kind, comparison, right, keyed="AND r.k = l.k"):
    """It shows only what tied rows agree on."""
    on, way = f"l.at {comparison} r.at {keyed}", "DESC" if ">" in comparison else ""
    start = "SELECT l.id, r.at FROM t l"
    nearest = f"SELECT * FROM {right} r WHERE {on} ORDER BY r.at {way} LIMIT 1"
    return f"{start} ASOF {kind} JOIN {right} r ON {on}", f"{start} {kind} JOIN LATERAL ({nearest}) r ON true"


AS_OF = [
    as_of("", ">=", "(SELECT * FROM t WHERE n > 5)"),
    as_of("LEFT", ">", "t"),
    as_of("LEFT", "<=", "e"),
    as_of("", "<", "e", ""),
]
PAIRS = "regr_slope regr_intercept regr_r2 regr_sxx regr_syy regr_sxy regr_avgx regr_avgy regr_count corr covar_pop covar_samp"
AGGREGATES = [
    "SELECT k, percentile_cont(0.75) WITHIN GROUP (ORDER BY f) AS a, percentile_disc(0.5) WITHIN GROUP (ORDER BY s) AS b FROM t GROUP BY k",
    "SELECT percentile_cont(0.25) WITHIN GROUP (ORDER BY n DESC) AS a, percentile_disc(0.3) WITHIN GROUP (ORDER BY at DESC) AS b FROM t",
    "SELECT k, percentile_disc(0.9) WITHIN GROUP (ORDER BY d / 3) FROM t GROUP BY k",
    "SELECT k, string_agg(DISTINCT s, ', ' ORDER BY s DESC) AS a, string_agg(s, '' ORDER BY at, id) FILTER (WHERE n > 2) AS b FROM t GROUP BY k",
    "SELECT k, array_agg(n ORDER BY n) AS a, array_agg(DISTINCT d) AS b, array_agg(at ORDER BY id) AS c FROM t GROUP BY k",
    "SELECT max(length(a)) FROM (SELECT string_agg(s, '-' ORDER BY s) AS a FROM t GROUP BY k) g",
    "SELECT k, sum(DISTINCT n), avg(DISTINCT d), sum(DISTINCT f) AS f FROM t GROUP BY k",
    f"SELECT k, {', '.join(f'round({name}(f, n)::numeric + 1e-9, 5) AS {name}' for name in PAIRS.split())} FROM t GROUP BY k",
    "SELECT id, ARRAY(SELECT n FROM t r WHERE r.at = t.at ORDER BY r.id DESC) FROM t",
    ("SELECT approx_count_distinct(s) AS n FROM t", "SELECT count(DISTINCT s) AS n FROM t"),
]
SETS = [
    "SELECT l.key, count(DISTINCT l.value) FROM e, jsonb_each_text(j) l GROUP BY 1",
    "SELECT id, key, tag FROM t, jsonb_each(j) m, jsonb_array_elements_text(m.value) tag WHERE jsonb_typeof(m.value) = 'array'",
    "SELECT id, part, place FROM e, unnest(string_to_array(s, ',')) WITH ORDINALITY p (part, place)",
    "SELECT id, unnest(ARRAY[d, 1]), generate_series(1, n, 3), jsonb_object_keys(j) FROM t",
    "SELECT t.id, g FROM t LEFT JOIN generate_series(5, t.n) g ON g <> t.k + 4",
    "SELECT t.id, g FROM t JOIN e USING (id), generate_series(t.at, e.at, '10 minutes') g",
    (
        "SELECT g FROM t a JOIN e b ON a.n = b.k, unnest(ARRAY[12 / a.n]) g",
        "SELECT 12 / a.n AS g FROM t a JOIN e b ON a.n = b.k",
    ),
    "SELECT a.id, generate_series(1, 4, a.n) FROM e a JOIN t b ON a.n = b.k",
    "SELECT g FROM e a, unnest(ARRAY[12 / a.n]) g WHERE a.n IN (SELECT k FROM t)",
    "SELECT id, v.* FROM e JOIN (VALUES (1, 'one', 0.5::real), (2, NULL, 2)) v (k, name, share) USING (k)",
    "SELECT v.k, count(id) FROM (VALUES (1), (7)) v (k) LEFT JOIN t USING (k) GROUP BY 1",
    "SELECT k FROM e WHERE k NOT IN (VALUES (1), (2)) UNION SELECT 9",
]
# Every time is long past, and none can be near a bound that follows the clock.
CLOCKS = [
    "SELECT id FROM e WHERE at < now() - INTERVAL '10 minutes' AND at + n * INTERVAL '100 years' >= now()",
    "SELECT id, now() - at > '2 minutes' AS a, extract(epoch FROM now() - at) <= 60 AS b, at::date = current_date AS c FROM t",
    "SELECT id, extract(epoch FROM now() - at) > 2.5 AS a, date_part('epoch', at - now()) > -0.1 AS b FROM t",
    "SELECT k, count(*) FILTER (WHERE at + n * INTERVAL '100 years' > date_trunc('hour', now())) FROM e GROUP BY k",
    "SELECT k FROM t GROUP BY k HAVING now() > max(at + (n - 6) * INTERVAL '100 years') OR k = 2",
]
EXPRESSIONS = r"""
    j @> '{"env": "prod"}'; j @> '{"n": 1, "tags": ["b"]}'; j -> 'tags' @> '"a"'; j @> '{"tags": "a"}'; '{}' <@ j; j ? s; j -> 'tags' ? s
    j ?| ARRAY['n', NULL]; j ?& '{env,k8s}'; j #> '{k8s,pod}'; j #>> '{k8s,pod}'; j #>> '{tags,-1}'; j #> '{}'; jsonb_array_length(j -> 'tags')
    jsonb_build_object('at', at, 'f', f, 'd', d, id, s, 'j', j, 'at', ARRAY[at::timestamp, NULL], 'yes', n > 0); jsonb_build_object(s, 1)
    jsonb_build_array(at, at::date, f::real, 'NaN'::float8, s::char(3), NULL); to_jsonb(at - '2026-01-01'); jsonb_build_object('odd')
    format('%s: %s%% %L %I', s, d, s, 'A b'); format('%2$-5s|%1$6s|%s', n > 0, k); format('%s %s', 1); format('%d', 1); md5(s)
    regexp_match(s, '(.),(x*)'); regexp_match(s, 'B', 'i'); date_trunc('week', at, 'Europe/Berlin')
    (at + n * INTERVAL '600 years 5 months') AT TIME ZONE 'America/Chicago'
"""


@pytest.fixture(scope="module")
def pair(cluster):
    with Postgres() as postgres, cluster.connect() as ours, postgres.connect() as theirs:
        yield Pair(ours, theirs)


@pytest.mark.parametrize(
    "queries", [WINDOWS, AS_OF, AGGREGATES, SETS, CLOCKS], ids=["windows", "as_of", "aggregates", "sets", "clocks"]
)
def test_views_follow_changes(pair, queries):
    pair.follow(queries, [12, 1, 1, 3, 1, 2])


def test_ordered_views_outlast_moves_and_lost_nodes(shuffling_cluster):
    cluster = shuffling_cluster

    def restart(role):
        name = cluster.nodes(role)[0]["id"]
        return lambda: (cluster.kill(name), cluster.revive(name))

    with Postgres() as postgres, cluster.connect() as ours, postgres.connect() as theirs:
        queries = [WINDOWS[0], WINDOWS[3], AS_OF[2], SETS[0]]
        Pair(ours, theirs).follow(queries, [300, 2, restart("worker"), 40, 1, restart("router"), 3, 1])


def test_spread_groups_are_ranked_and_filtered_by_their_whole_values(shuffling_cluster):
    within = "WITHIN GROUP (ORDER BY"
    calls = [
        f"percentile_cont(0.75) {within} n)",
        f"percentile_disc(0.5) {within} n::text)",
        "sum(DISTINCT n)",
        "avg(DISTINCT n)",
    ]
    view = f"SELECT k, {', '.join(f'{call} AS c{at}' for at, call in enumerate(calls))} FROM spread JOIN spread_keys USING (id) GROUP BY k"
    with Postgres() as postgres, shuffling_cluster.connect() as ours, postgres.connect() as theirs:
        for connection in (ours, theirs):
            connection.execute("CREATE TABLE spread (id INT, n INT); CREATE TABLE spread_keys (id INT, k INT)")
            connection.execute("INSERT INTO spread SELECT g, g * g % 37 - 9 FROM generate_series(1, 300) g")
            connection.execute("INSERT INTO spread_keys SELECT g, g % 41 FROM generate_series(1, 300) g")
            connection.execute(f"CREATE MATERIALIZED VIEW whole AS {view}")
        clauses = [f"ORDER BY c{at} {way}, k LIMIT 4" for at in range(len(calls)) for way in ("", "DESC")]
        for clause in [*clauses, "WHERE c0 > 18", "WHERE c1 < '2'", "WHERE c2 >= 70", "WHERE c3 < 7"]:
            query = f"SELECT * FROM whole {clause}"
            assert run_when_live(ours, query) == run(theirs, query), query


def test_reads_agree(pair):
    pair.change(30)
    expressions = [f"SELECT id, {it} FROM t" for it in EXPRESSIONS.strip().replace("\n", ";").split(";")]
    for query in [*expressions, *AGGREGATES, *AS_OF[:2], *SETS[3:5]]:
        query, same = (query, query) if isinstance(query, str) else query
        ours, theirs = run(pair.ours, query), run(pair.theirs, same)
        assert judge(ours, theirs) in (AGREES, BOTH_FAIL), f"{query}\n    ours   {ours}\n    theirs {theirs}"


def test_rows_come_and_go_with_the_clock_alone(cluster):
    cluster.sql("CREATE STREAM beats (machine INT, at TIMESTAMP)")
    recent = "at > now() - INTERVAL '2 seconds'"
    views = {
        "silent": "SELECT machine FROM beats GROUP BY 1 HAVING max(at) <= now() - INTERVAL '2 seconds'",
        "counted": f"SELECT count(*) FILTER (WHERE {recent}) FROM beats",
        "previous": f"SELECT machine, lag(machine) OVER (ORDER BY at) FROM beats WHERE {recent}",
    }
    for name, query in views.items():
        cluster.sql(f"CREATE MATERIALIZED VIEW {name} AS {query}")
    [(start,)] = cluster.sql("SELECT localtimestamp")
    times = [start + timedelta(seconds=machine / 2) for machine in range(6)]
    cluster.sql(f"INSERT INTO beats VALUES {', '.join(str((machine, str(at))) for machine, at in enumerate(times))}")
    deadline, live = time.monotonic() + 120, True
    with cluster.connect() as connection:
        while live:
            assert time.monotonic() < deadline
            with connection.transaction():
                connection.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
                rows = [sorted(connection.execute(f"SELECT * FROM {name}").fetchall()) for name in views]
                [(now,)] = connection.execute("SELECT current_version_time()").fetchall()
            live = [machine for machine, at in enumerate(times) if at > now - timedelta(seconds=2)]
            silent = [(machine,) for machine in range(len(times)) if machine not in live]
            assert rows == [silent, [(len(live),)], list(zip(live, [None, *live], strict=False))]
            time.sleep(0.1)


def test_an_error_in_a_window_comes_and_goes_with_its_rows(cluster):
    cluster.sql("CREATE TABLE big (id INT PRIMARY KEY, f DOUBLE PRECISION)")
    cluster.sql("CREATE MATERIALIZED VIEW sums AS SELECT id, sum(f) OVER (ORDER BY 60 / id ROWS 1 PRECEDING) FROM big")
    with cluster.connect() as connection:
        for change, code in [
            ("INSERT INTO big VALUES (1, 1e308), (2, 1), (3, 1e308)", None),
            ("DELETE FROM big WHERE id = 2", "22003"),
            ("INSERT INTO big VALUES (2, 2), (0, 1)", "22012"),
            ("DELETE FROM big WHERE id = 0", None),
        ]:
            connection.execute(change)
            outcome = run_when_live(connection, "SELECT * FROM sums")
            assert (outcome.code if isinstance(outcome, Failure) else None) == code, outcome
    eventually(lambda: cluster.sql("SELECT * FROM skewproof.errors WHERE view LIKE 'sums%'") == [])


def test_a_series_is_not_computed_for_a_row_that_a_case_leaves_out(cluster):
    cluster.sql("CREATE TABLE steps (k INT); INSERT INTO steps VALUES (0), (3)")
    last = "CASE WHEN k <> 0 THEN (SELECT max(g) FROM generate_series(1, 9, k) g) END"
    cluster.sql(f"CREATE MATERIALIZED VIEW last_steps AS SELECT k, {last} AS last FROM steps")
    assert cluster.sql("SELECT * FROM last_steps ORDER BY k") == [(0, None), (3, 7)]


def test_long_partitions_follow_changes_in_their_midst(pair):
    running = (
        f"SELECT id, sum(d) OVER w, rank() OVER w, dense_rank() OVER w, min(s) OVER ({ORDER}) FROM t WINDOW w AS (ORDER BY at)"
    )
    pair.follow([running, WINDOWS[1], WINDOWS[3], AS_OF[2]], [700, 1, 1, 30, 2])


def test_an_ordered_view_keeps_at_most_180_bytes_for_a_row(cluster):
    rows = 100_000
    cluster.sql("CREATE STREAM counters (k INT, at TIMESTAMP, n BIGINT)")
    steps = "SELECT n - lag(n) OVER (PARTITION BY k ORDER BY at) AS step FROM counters"
    cluster.sql(f"CREATE MATERIALIZED VIEW rises AS SELECT count(*) FROM ({steps}) s WHERE step > 0")
    values = "CASE WHEN g % 10 < 3 THEN 0 ELSE g % 100 END, TIMESTAMP '2026-01-01' + g * INTERVAL '1 second', 1000 * g"
    patiently(lambda: cluster.sql(f"INSERT INTO counters SELECT {values} FROM generate_series(1, {rows}) g"))
    cluster.await_rows("SELECT * FROM rises", [(rows - 71,)])
    state = "SELECT sum(state_bytes) FROM skewproof.views WHERE view LIKE 'rises%'"
    eventually(lambda: 20 * rows < cluster.sql(state)[0][0] <= 180 * rows)
