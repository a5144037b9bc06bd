"""A gateway that is behind the log, or slow to reach it, must not act on what a name used to mean."""

import signal
from concurrent.futures import ThreadPoolExecutor, wait

import psycopg
import pytest

from support.harness import PATIENCE, Cluster, eventually, ndjson, patiently
from support.late_gateways import catch_up, cluster, names, relay  # noqa: F401


def behind(cluster, relay, definitions, request):
    """The result of a request that gateway 1 gets after `definitions`, before it has heard of them."""
    catch_up(cluster)
    with ThreadPoolExecutor() as pool, relay.holding():
        cluster.sql(definitions)
        answer = pool.submit(request)
        # A gateway that does not wait for the log has acted by then. One that does passes either way.
        wait([answer], timeout=1)
    return answer.result()


def trim(cluster, stream):
    """Writes to a stream of short retention until its first records are gone."""

    def is_trimmed():
        patiently(lambda: cluster.sql(f"INSERT INTO {stream} VALUES (1)"))
        try:
            cluster.sql(f"CREATE MATERIALIZED VIEW probe AS SELECT max(k) FROM {stream}")
        except psycopg.errors.ObjectNotInPrerequisiteState:
            return True
        cluster.sql("DROP MATERIALIZED VIEW probe FORCE")

    eventually(is_trimmed)


def test_a_request_is_judged_by_the_stream_that_has_its_name_now(cluster, relay):
    cluster.sql("CREATE STREAM remade (old INT NOT NULL)")
    remake = "DROP STREAM remade; CREATE STREAM remade (new INT); CREATE MATERIALIZED VIEW news AS SELECT new FROM remade"
    behind(cluster, relay, remake, lambda: cluster.produce("remade", "p", 0, ndjson([{"new": 7}]), gateway=1))
    cluster.await_rows("SELECT * FROM news", [(7,)])


def test_records_do_not_go_to_a_stream_whose_name_differs_in_case(cluster, relay):
    cluster.sql("CREATE STREAM twin (k INT)")
    create = 'CREATE STREAM "Twin" (k INT)'
    behind(cluster, relay, create, lambda: cluster.produce("Twin", "cased", 0, ndjson([{"k": 1}]), gateway=1))
    where = "SELECT stream FROM skewproof.producers WHERE producer = 'cased'"
    assert eventually(lambda: cluster.sql(where)) == [("Twin",)]


@pytest.mark.parametrize(
    "stream, column, query, record",
    [("lenient", "new", "?unknown=ignore", {"k": 1, "new": 7}), ("nested", "r.new", "", {"r": {"k": 1, "new": 7}})],
    ids=["unknown=ignore", "nested"],
)
def test_the_field_of_a_new_column_is_not_passed_over(cluster, relay, stream, column, query, record):
    cluster.sql(f'CREATE STREAM {stream} ("{column.replace("new", "k")}" INT)')

    def post():
        headers = {"Content-Type": "application/x-ndjson"}
        return cluster.request("POST", f"/v1/streams/{stream}/records{query}", ndjson([record]), headers, gateway=1)[0] == 200

    behind(cluster, relay, f'ALTER STREAM {stream} ADD "{column}" INT', lambda: eventually(post))
    cluster.sql(f'CREATE MATERIALIZED VIEW {stream}_values AS SELECT DISTINCT "{column}" FROM {stream}')
    assert eventually(lambda: cluster.sql(f"SELECT * FROM {stream}_values")) == [(7,)]


def test_sql_is_bound_to_what_names_mean_now(cluster, relay):
    cluster.sql("CREATE STREAM halves (x DOUBLE PRECISION)")
    patiently(lambda: cluster.sql("INSERT INTO halves VALUES (2.5)"))
    create = "CREATE MATERIALIZED VIEW half AS SELECT x FROM halves"
    behind(cluster, relay, create, lambda: cluster.await_rows("SELECT round(x) FROM half", [(2,)], gateway=1))


def test_a_delayed_drop_needs_force_for_the_view_that_has_the_name_by_then(cluster, relay):
    cluster.sql("CREATE STREAM lasting (k INT); CREATE MATERIALIZED VIEW only_copy AS SELECT count(*) FROM lasting")
    catch_up(cluster)
    with ThreadPoolExecutor() as pool, relay.holding(b"DROP MATERIALIZED"):
        dropping = pool.submit(cluster.sql, "DROP MATERIALIZED VIEW only_copy", gateway=1)
        assert relay.is_holding.wait(PATIENCE)
        cluster.sql("DROP MATERIALIZED VIEW only_copy; CREATE STREAM brief (k INT) WITH (retention = '200 ms')")
        cluster.sql("CREATE MATERIALIZED VIEW only_copy AS SELECT count(*) FROM brief")
        trim(cluster, "brief")
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="FORCE"):
            cluster.sql("DROP MATERIALIZED VIEW only_copy")
    assert dropping.exception() is not None
    assert "only_copy" in names(cluster)


def test_a_refused_create_that_is_cleaned_up_late_drops_no_other_view(tmp_path):
    with Cluster(tmp_path, "--gateways", 2, "--checkpoint-interval-ms", 200, workers=2) as cluster, ThreadPoolExecutor() as pool:
        cluster.sql("CREATE STREAM gone (k INT) WITH (retention = '200 ms'); CREATE STREAM whole (k INT)")
        trim(cluster, "gone")

        def read(times, gateway=0):
            with cluster.connect(gateway) as connection:
                for _ in range(times):
                    connection.execute("SELECT current_version()")

        # It is a router that finds the input gone, so the refusal comes only once gateway 1 is paused.
        cluster.kill("router-0", signal.SIGSTOP)
        try:
            creating = pool.submit(cluster.sql, "CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM gone", gateway=1)
            eventually(lambda: creating.done() or "v" in names(cluster))
            read(5, gateway=1)
            cluster.kill("gateway-1", signal.SIGSTOP)
            cluster.kill("router-0", signal.SIGCONT)
            eventually(lambda: all("trimmed" in (why or "") for (why,) in cluster.sql("SELECT reason FROM skewproof.views")))
            # The gateway will learn of the refusal well before it has read past these markers.
            read(1000)
            cluster.sql("DROP MATERIALIZED VIEW IF EXISTS v; CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM whole")
        finally:
            cluster.kill("router-0", signal.SIGCONT)
            cluster.kill("gateway-1", signal.SIGCONT)
        wait([creating])
        assert "v" in names(cluster)
