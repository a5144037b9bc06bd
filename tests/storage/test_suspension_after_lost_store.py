"""Once the store has been lost, a view that was saved again is the only record of what was archived.

See journal/review-of-losses.md.
"""

import time
from contextlib import ExitStack, contextmanager

import psycopg
import pytest

from support.checkpoints import ACCEPTED_LOSS, QUICK, TRIMMED, checkpoints
from support.harness import CSV, Cluster, eventually, patiently
from support.suspension import cluster, lose_the_store, pass_checkpoints, resume, state, suspend, trim_the_log  # noqa: F401


def send(cluster):
    patiently(lambda: cluster.sql("INSERT INTO orders SELECT k, now() FROM generate_series(1, 100) AS keys (k)"))


def test_a_view_of_a_stream_that_is_kept_for_ever_outlasts_a_suspension(cluster):
    cluster.sql("CREATE STREAM orders (k INT, at TIMESTAMPTZ)")
    cluster.sql("CREATE MATERIALIZED VIEW totals AS SELECT k, count(*) AS n FROM orders GROUP BY k")
    send(cluster)
    trim_the_log(cluster)
    lose_the_store(cluster)
    trim_the_log(cluster)
    suspend(cluster, "totals")
    send(cluster)
    trim_the_log(cluster)
    resume(cluster, "totals")
    assert cluster.sql("SELECT count(*), sum(n) FROM totals") == [(100, 200)]


def test_held_records_are_archived_though_the_start_of_the_log_was_lost(tmp_path):
    # Nothing moves the start of the log between the loss and the suspension.
    retention = "WITH (retention = '1 day')"
    with Cluster(tmp_path, *QUICK, workers=2) as cluster:
        cluster.sql(f"CREATE STREAM chatter (k INT) {retention}; CREATE STREAM orders (k INT, at TIMESTAMPTZ) {retention}")
        cluster.sql("CREATE MATERIALIZED VIEW totals AS SELECT k, count(*) AS n FROM orders GROUP BY k")
        send(cluster)
        trim_the_log(cluster)
        lose_the_store(cluster)
        suspend(cluster, "totals")
        send(cluster)
        trim_the_log(cluster)
        resume(cluster, "totals")
        assert cluster.sql("SELECT count(*), sum(n) FROM totals") == [(100, 200)]


def test_a_range_can_be_defined_once_the_lost_records_have_left_it(cluster):
    cluster.sql("CREATE STREAM orders (k INT, at TIMESTAMPTZ) WITH (retention = '1 day')")
    patiently(lambda: cluster.sql("INSERT INTO orders VALUES (0, now() - INTERVAL '2 hours')"))
    trim_the_log(cluster)
    lose_the_store(cluster)
    trim_the_log(cluster)
    send(cluster)
    trim_the_log(cluster)
    view = "CREATE MATERIALIZED VIEW recent AS SELECT count(*) FROM orders WHERE at > now() - INTERVAL '{} hours'"
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
        cluster.sql(view.format(3))
    cluster.sql(view.format(1))
    assert cluster.sql("SELECT * FROM recent") == [(100,)]


def test_views_that_could_not_be_built_keep_their_rows_when_they_leave_a_shared_view(tmp_path):
    with Cluster(tmp_path, *QUICK, "--frozen-limit-mib=0", "--memory-limit-mib", 8, workers=1) as cluster:
        cluster.sql(f"CREATE STREAM chatter (k INT) {TRIMMED}; CREATE STREAM orders (k INT, shop INT)")
        for shop in range(8):
            cluster.sql(f"CREATE MATERIALIZED VIEW v{shop} AS SELECT k, count(*) FROM orders WHERE shop = {shop} GROUP BY k")
        cluster.await_rows("SELECT count(shared_view) FROM skewproof.views", [(8,)])
        patiently(lambda: cluster.sql("INSERT INTO orders VALUES (5, 1)"))
        trim_the_log(cluster)
        lose_the_store(cluster)
        cluster.produce("orders", "p", 0, "k,shop\n" + "".join(f"{k},99\n" for k in range(600_000)), CSV)
        # The shared view outgrows the worker, and no view could be built from the log.
        cluster.await_rows("SELECT count(shared_view) FROM skewproof.views", [(0,)])
        eventually(lambda: state(cluster, "v1") == "live")
        cluster.await_rows("SELECT * FROM v1", [(5, 1)])
        trim_the_log(cluster)
    with Cluster(tmp_path, *QUICK, workers=1) as cluster:
        cluster.await_rows("SELECT * FROM v1", [(5, 1)])


@contextmanager
def without_the_store(cluster):
    """Within this, `totals` needs trimmed input and the store fails. It comes back empty."""
    cluster.sql(f"CREATE STREAM orders (k INT, at TIMESTAMPTZ) {TRIMMED}; CREATE STREAM whole (k INT)")
    cluster.sql("CREATE MATERIALIZED VIEW totals AS SELECT k, count(*) AS n FROM orders GROUP BY k")
    cluster.sql("CREATE MATERIALIZED VIEW witness AS SELECT k, count(*) FROM whole GROUP BY k")
    send(cluster)
    trim_the_log(cluster)
    [own] = (cluster.directory / "checkpoints").iterdir()

    def is_blocked():
        own.rename(cluster.directory / f"lost-{time.monotonic_ns()}")
        own.touch()
        return own.is_file()

    eventually(is_blocked)
    eventually(lambda: cluster.sql("INSERT INTO chatter VALUES (1)") or checkpoints(cluster)[None][1])
    yield
    own.unlink()
    own.mkdir(exist_ok=True)
    (own / "accepted").write_text(ACCEPTED_LOSS)
    (own / "accepted").rename(own / "cluster")


def test_a_view_is_not_suspended_while_its_workers_may_have_its_only_copy(cluster):
    with without_the_store(cluster):
        cluster.sql("INSERT INTO whole SELECT generate_series(1, 100)")
        cluster.sql("ALTER MATERIALIZED VIEW totals SET (memory_limit = '1 kB')")
        suspend(cluster, "witness")
        assert cluster.sql("SELECT count(*) FROM totals") == [(100,)]
    eventually(lambda: state(cluster, "totals") == "suspended")
    resume(cluster, "totals")
    assert cluster.sql("SELECT count(*), sum(n) FROM totals") == [(100, 100)]


@pytest.mark.parametrize("stride_ms", [0, 200])
def test_a_view_keeps_its_only_copy_when_a_router_is_lost_with_its_deferred_rows(tmp_path, stride_ms):
    slow = "SELECT length(regexp_replace(repeat(w, 200), '[ab]', 'xx', 'g')) AS l, count(*) AS n FROM logs GROUP BY 1"
    with Cluster(tmp_path, *QUICK, "--stride-ms", stride_ms, workers=1) as cluster:
        cluster.sql(f"CREATE STREAM chatter (k INT) {TRIMMED}; CREATE STREAM logs (w TEXT) {TRIMMED}")
        cluster.sql(f"CREATE MATERIALIZED VIEW slow AS {slow}; INSERT INTO logs VALUES ('a')")
        with without_the_store(cluster):
            sent, rows = 0, 3000
            while not cluster.sql("SELECT lag_seconds > 1 FROM skewproof.views WHERE view = 'slow'")[0][0]:
                cluster.produce("logs", "p", sent, "w\n" + "".join(f"ab{n}\n" for n in range(sent, sent + rows)), CSV)
                # The load rises, or a fast host would never fall behind.
                sent, rows = sent + rows, rows + 200
                time.sleep(0.25)
            cluster.kill("router-0")
            cluster.await_rows("SELECT sum(n) FROM slow", [(sent + 1,)])
        eventually(lambda: not any(error for _, error in checkpoints(cluster).values()))
        cluster.kill("worker-0")
        cluster.await_rows("SELECT sum(n) FROM slow", [(sent + 1,)])


def test_it_keeps_it_too_if_large_statements_wait_behind_those_deferred_rows(tmp_path):
    slow = "SELECT length(regexp_replace(repeat(w, 200), '[ab]', 'xx', 'g')) AS l, count(*) AS n FROM logs GROUP BY 1"
    with Cluster(tmp_path, *QUICK, "--routers", 2, workers=1) as cluster:
        cluster.sql(f"CREATE STREAM chatter (k INT) {TRIMMED}; CREATE STREAM logs (w TEXT, padding TEXT) {TRIMMED}")
        cluster.sql(f"CREATE MATERIALIZED VIEW slow AS {slow}; INSERT INTO logs VALUES ('a')")
        with without_the_store(cluster):
            sent = 0
            # The statements end together, before the view has lagged for long enough to have input refused.
            with ExitStack() as statements:
                for _ in range(2):
                    cursor = statements.enter_context(cluster.connect()).cursor()
                    copy = statements.enter_context(cursor.copy("COPY logs FROM STDIN"))
                    copy.write("".join(f"a\t{n}{'x' * (1 << 19)}\n" for n in range(70)))
                    sent += 70
                while not cluster.sql("SELECT lag_seconds > 0.7 FROM skewproof.views WHERE view = 'slow'")[0][0]:
                    cluster.produce("logs", f"p{sent}", 0, "w\n" + "".join(f"ab{sent + n}\n" for n in range(12000)), CSV)
                    sent += 12000
                    time.sleep(0.05)
            cluster.kill("router-0")
            cluster.await_rows("SELECT sum(n) FROM slow", [(sent + 1,)])


def test_a_full_worker_has_input_refused_and_keeps_the_only_copy_of_a_view(tmp_path):
    with Cluster(tmp_path, *QUICK, "--frozen-limit-mib=0", "--memory-limit-mib", 8, workers=1) as cluster:
        cluster.sql(f"CREATE STREAM chatter (k INT) {TRIMMED}")
        with without_the_store(cluster):
            for sent in range(0, 5_000_000, 10_000):
                assert patiently(lambda: cluster.sql("SELECT n FROM totals WHERE k = 1")) == [(1,)]
                keys = "".join(f"{-k}\n" for k in range(sent, sent + 10_000))
                status, answer = cluster.post("orders", "p", sent, "k\n" + keys, CSV)
                if status == 429 and "totals" in answer["error"]:
                    break
            assert status == 429 and state(cluster, "totals") != "suspended"


def test_a_worker_keeps_the_only_copy_of_a_view_for_which_too_many_rows_are_waiting(tmp_path):
    # The condition spans the join, so it is the worker that is slow.
    slow = "SELECT count(*) FROM logs a, patterns b WHERE regexp_replace(left(a.w || b.p, 400000), b.p, 'y', 'g') <> ''"
    with Cluster(tmp_path, *QUICK, "--frozen-limit-mib=0", "--memory-limit-mib", 40, workers=1) as cluster:
        cluster.sql(f"CREATE STREAM chatter (k INT) {TRIMMED}; CREATE STREAM logs (w TEXT) {TRIMMED}")
        cluster.sql(f"CREATE STREAM patterns (p TEXT) {TRIMMED}; CREATE MATERIALIZED VIEW slow AS {slow}")
        patiently(lambda: cluster.sql("INSERT INTO patterns VALUES ('[x]')"))
        with without_the_store(cluster):
            for n in range(60):
                cluster.produce("logs", "p", n, f"w\n{n % 20}{'x' * (1 << 19)}\n", CSV)
            cluster.await_rows("SELECT * FROM slow", [(60,)])


def test_a_lagging_view_shows_an_error_until_it_has_been_saved_in_the_new_store(tmp_path):
    with Cluster(tmp_path, *QUICK, "--suspend-after-ms", 600_000, workers=1) as cluster:
        cluster.sql(f"CREATE STREAM chatter (k INT) {TRIMMED}; CREATE STREAM s (k BIGINT) {TRIMMED}")
        cluster.sql("CREATE MATERIALIZED VIEW witness WITH (history = 'retained') AS SELECT count(*) FROM chatter")
        cluster.sql("CREATE MATERIALIZED VIEW slow AS SELECT count(*) FROM s a, s b WHERE a.k * b.k % 7 = 3")
        patiently(lambda: cluster.sql("INSERT INTO s VALUES (1)"))
        trim_the_log(cluster)
        cluster.produce("s", "p", 0, "k\n" + "".join(f"{k}\n" for k in range(300_000)), CSV)
        eventually(lambda: state(cluster, "slow") == "lagging")
        [own] = (tmp_path / "checkpoints").iterdir()
        own.rename(tmp_path / "lost")
        own.mkdir(exist_ok=True)
        (own / "accepted").write_text(ACCEPTED_LOSS)
        (own / "accepted").rename(own / "cluster")
        cluster.await_rows("SELECT version FROM skewproof.checkpoints WHERE view = 'slow'", [(None,)])
        eventually(lambda: pass_checkpoints(cluster, 2) or not checkpoints(cluster)[None][1])
        assert checkpoints(cluster)["slow"][1]
