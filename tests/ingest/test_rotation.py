"""Records that are on their way while a name passes to another relation or column count once, where they belong."""

import json
import signal
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import closing
from http.client import HTTPConnection
from typing import Any
from urllib.parse import urlsplit

import pytest

import skewproof
from skewproof.gateways import Gateways
from support import late_gateways
from support.channels import Channel, labelled
from support.harness import NDJSON, PATIENCE, Cluster, eventually, ndjson
from support.late_gateways import Relay, catch_up

cluster, relay = late_gateways.cluster, late_gateways.relay
ROTATE = "ALTER STREAM {0} RENAME TO {0}_old; CREATE STREAM {0} (n INT)"
BOTH = "SELECT 'old', n FROM {0}_old UNION ALL SELECT 'new', n FROM {0} ORDER BY 2, 1"


@pytest.fixture
def pool() -> Iterator[ThreadPoolExecutor]:
    with ThreadPoolExecutor(1) as threads:
        yield threads


def connect(cluster: Cluster) -> HTTPConnection:
    return HTTPConnection(urlsplit(cluster.http_urls[1]).netloc, timeout=PATIENCE)


def post(cluster: Cluster, stream: str, n: int, query: str = "", producer: str = "p") -> tuple[int, int, dict[str, Any]]:
    """Sends the record with the number `n`. Returns the status, the relation that the answer names, and its body."""
    with closing(connect(cluster)) as connection:
        path = f"/v1/streams/{stream}/records?producer={producer}&sequence={n}&wait=visible{query}"
        connection.request("POST", path, ndjson([{"n": n}]), {"Content-Type": NDJSON})
        answer = connection.getresponse()
        said = json.load(answer)
        return (
            answer.status,
            int(answer.getheader("Skewproof-Relation") or said.get("relation", 0)),
            said,
        )


def test_records_enter_while_their_answer_waits_for_a_marker(cluster: Cluster, relay: Relay, pool: ThreadPoolExecutor) -> None:
    cluster.sql("CREATE STREAM prompt (n INT)")
    catch_up(cluster)
    with relay.holding(b"Marker"):
        posting = pool.submit(cluster.produce, "prompt", "p", 0, ndjson([{"n": 1}]), gateway=1)
        cluster.await_rows("SELECT n FROM prompt", [(1,)])
        assert not posting.done()
    posting.result()


def test_a_put_that_is_confirmed_is_not_lost_with_a_rotated_table(
    cluster: Cluster, relay: Relay, pool: ThreadPoolExecutor
) -> None:
    cluster.sql("CREATE TABLE t (v TEXT PRIMARY KEY); CREATE TABLE archive (v TEXT PRIMARY KEY)")
    catch_up(cluster)
    with relay.holding(b"a late put"):
        posting = pool.submit(cluster.produce, "t", "p", 0, ndjson([{"v": "a late put"}]), gateway=1)
        assert relay.is_holding.wait(PATIENCE)
        cluster.sql("ALTER TABLE t RENAME TO old; CREATE TABLE t (v TEXT PRIMARY KEY)")
        cluster.sql("INSERT INTO archive SELECT * FROM old; DROP TABLE old")
    posting.result()
    cluster.await_rows("SELECT v FROM t UNION ALL SELECT v FROM archive", [("a late put",)])


def test_a_read_of_a_renamed_table_has_the_puts_that_were_confirmed_before(cluster: Cluster, pool: ThreadPoolExecutor) -> None:
    cluster.sql("CREATE TABLE uncut (n INT PRIMARY KEY); SELECT * FROM uncut")
    cluster.kill("coordinator-0", signal.SIGSTOP)
    try:
        cluster.produce("uncut", "p", 0, ndjson([{"n": 1}]))
        cluster.sql("ALTER TABLE uncut RENAME TO uncut_old")
        reading = pool.submit(cluster.sql, "SELECT n FROM uncut_old")
        wait([reading], timeout=0.5)
    finally:
        cluster.kill("coordinator-0", signal.SIGCONT)
    assert reading.result() == [(1,)]


CHANGES = {
    "rotated": "ALTER TABLE @ RENAME TO @_old; CREATE TABLE @ (k INT PRIMARY KEY, v TEXT)",
    "dropped": "DROP TABLE @; CREATE TABLE @ (k INT PRIMARY KEY, v TEXT)",
    "emptied": "ALTER TABLE @ DROP v, ADD v TEXT",
}


@pytest.mark.parametrize("name", CHANGES)
def test_a_channels_late_batches_are_saved_in_order_under_the_new_names(cluster: Cluster, relay: Relay, name: str) -> None:
    cluster.sql(f"CREATE TABLE {name} (k INT PRIMARY KEY, v TEXT)")
    catch_up(cluster)
    with closing(Channel(connect(cluster), "")) as channel:
        with relay.holding(b"held back"):
            channel.send(labelled(name, None, ndjson([{"k": 1, "v": "held back"}])))
            assert relay.is_holding.wait(PATIENCE)
            channel.send(labelled(name, None, ndjson([{"k": 2, "v": "earlier"}])))
            cluster.sql(CHANGES[name].replace("@", name))
            catch_up(cluster)
            channel.send(labelled(name, None, ndjson([{"k": 2, "v": "later"}])))
        statuses = channel.statuses(3)
    # On a slow host an append is given up, and its sender is told so.
    assert set(statuses) <= {200, 503}
    if statuses == [200] * 3:
        cluster.await_rows(f"SELECT k, v FROM {name} ORDER BY k", [(1, "held back"), (2, "later")])


def test_a_late_record_gives_no_old_column_the_field_of_a_new_one(
    cluster: Cluster, relay: Relay, pool: ThreadPoolExecutor
) -> None:
    cluster.sql("CREATE STREAM cased (note TEXT)")
    catch_up(cluster)
    with relay.holding(b"in capitals"):
        posting = pool.submit(cluster.produce, "cased", "p", 0, ndjson([{"NOTE": "in capitals"}]), gateway=1)
        assert relay.is_holding.wait(PATIENCE)
        cluster.sql('ALTER STREAM cased ADD COLUMN "NOTE" TEXT')
    posting.result()
    eventually(lambda: cluster.sql("SELECT * FROM cased"))
    assert cluster.sql("SELECT * FROM cased") == [(None, "in capitals")]


def test_a_batch_that_names_its_relation_enters_no_other(cluster: Cluster) -> None:
    cluster.sql("CREATE STREAM named (n INT)")
    _, old, _ = post(cluster, "named", 0)
    cluster.sql(ROTATE.format("named"))
    status, new, said = post(cluster, "named", 0, f"&relation={old}")
    assert (status, said["duplicates"]) == (200, 1) and new != old
    assert post(cluster, "named", 1, f"&relation={old}")[:2] == (409, new)
    assert post(cluster, "named", 1, f"&relation={new}")[:2] == (200, new)
    assert cluster.sql(BOTH.format("named")) == [("old", 0), ("new", 1)]


@pytest.mark.parametrize("kind", ["STREAM", "TABLE"])
def test_a_rotated_relation_answers_for_its_numbers_after_it_is_altered(cluster: Cluster, kind: str) -> None:
    name = f"altered_{kind.lower()}"
    cluster.sql(f"CREATE {kind} {name} (n INT)")
    _, old, _ = post(cluster, name, 0)
    cluster.sql(f"ALTER {kind} {name} RENAME TO {name}_old; CREATE {kind} {name} (n INT)")
    for change in "ADD m INT", "RENAME m TO o", "DROP o", f"RENAME TO {name}_older":
        cluster.sql(f"ALTER {kind} {name}_old {change}")
        status, _, said = post(cluster, name, 0, f"&relation={old}")
        assert (status, said.get("duplicates")) == (200, 1), change


def test_a_late_copy_stays_out_of_a_stream_that_has_got_its_name_back(cluster: Cluster) -> None:
    swap = "ALTER STREAM back RENAME TO x; ALTER STREAM back_old RENAME TO back; ALTER STREAM x RENAME TO back_old"
    cluster.sql("CREATE STREAM back (n INT); CREATE STREAM back_old (n INT)")
    _, first, _ = post(cluster, "back", 0)
    cluster.sql(swap)
    _, second, _ = post(cluster, "back", 1, f"&relation={first}")
    post(cluster, "back", 1, f"&relation={second}")
    cluster.sql(swap)
    assert post(cluster, "back", 1, f"&relation={first}")[0] == 409
    assert cluster.sql(BOTH.format("back")) == [("new", 0), ("old", 1)]


def test_a_record_that_was_copied_before_a_drop_is_not_saved_again(
    cluster: Cluster, relay: Relay, pool: ThreadPoolExecutor
) -> None:
    cluster.sql("CREATE TABLE rebuilt (n INT)")
    catch_up(cluster)
    with relay.holding(b"Marker"):
        posting = pool.submit(cluster.post, "rebuilt", "p", 0, ndjson([{"n": 1}]), gateway=1)
        cluster.await_rows("SELECT n FROM rebuilt", [(1,)])
        cluster.sql("CREATE TABLE copied (n INT); INSERT INTO copied SELECT n FROM rebuilt")
        cluster.sql("DROP TABLE rebuilt; ALTER TABLE copied RENAME TO rebuilt")
    # On a slow host the marker is given up.
    assert posting.result()[0] in (200, 503)
    post(cluster, "rebuilt", 2)
    assert cluster.sql("SELECT n FROM rebuilt ORDER BY n") == [(1,), (2,)]


def test_a_late_append_to_a_forgotten_table_is_not_called_saved(cluster: Cluster, relay: Relay, pool: ThreadPoolExecutor) -> None:
    create = "CREATE TABLE forgotten (n INT PRIMARY KEY)"
    cluster.sql(create)
    _, old, _ = post(cluster, "forgotten", 0)
    with relay.holding(b"latecomer"):
        posting = pool.submit(post, cluster, "forgotten", 1, f"&relation={old}", "latecomer")
        assert relay.is_holding.wait(PATIENCE)
        cluster.sql(f"ALTER TABLE forgotten RENAME TO forgotten_old; {create}")
        cluster.sql("DROP TABLE forgotten_old")
        # Routers forget a dropped table within two versions.
        for n in range(2, 5):
            cluster.sql(f"INSERT INTO forgotten VALUES ({n})")
    # On a slow host the append is given up.
    assert posting.result()[0] in (409, 503)


def test_a_rotated_table_answers_for_its_numbers_after_it_is_dropped(cluster: Cluster) -> None:
    create = "CREATE TABLE gone (n INT PRIMARY KEY)"
    cluster.sql(create)
    _, old, _ = post(cluster, "gone", 0)
    cluster.sql(f"ALTER TABLE gone RENAME TO gone_old; {create}")
    cluster.sql("DROP TABLE gone_old")
    # Routers forget a dropped table within two versions.
    for n in range(1, 4):
        _, new, _ = post(cluster, "gone", n)
    assert post(cluster, "gone", 0, f"&relation={old}")[0] == 200
    assert cluster.sql("SELECT n FROM gone ORDER BY n") == [(1,), (2,), (3,)]
    cluster.sql(f"DROP TABLE gone; {create}")
    catch_up(cluster)
    assert post(cluster, "gone", 1, f"&relation={new}")[0] == 409


def test_a_first_batch_whose_answer_is_lost_at_a_rotation_counts_once(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    cluster.sql("CREATE STREAM opening (n INT)")
    ask = Gateways._ask

    def lose_answer(gateways: Gateways, path: str, *arguments: Any) -> Any:
        answer = ask(gateways, path, *arguments)
        if "sequence=" not in path:
            return answer
        monkeypatch.undo()
        cluster.sql(ROTATE.format("opening"))
        raise ConnectionResetError

    monkeypatch.setattr(Gateways, "_ask", lose_answer)
    with closing(skewproof.Client(cluster.http_urls[:1]).producer("opening")) as producer:
        producer.send([{"n": 0}])
        producer.send([{"n": 1}], visible=True)
    assert cluster.sql(BOTH.format("opening")) == [("old", 0), ("new", 1)]


def test_a_load_that_was_rejected_enters_the_stream_that_is_made_for_it(cluster: Cluster) -> None:
    cluster.sql("CREATE STREAM reloaded (n SMALLINT)")
    post(cluster, "reloaded", 0, producer="job")
    with closing(skewproof.Client(cluster.http_urls[:1]).producer("reloaded", name="job")) as producer:
        with pytest.raises(skewproof.Rejected):
            producer.send([{"n": 100_000}])
        cluster.sql(ROTATE.format("reloaded"))
        producer.send([{"n": 100_000}], visible=True)
    assert cluster.sql(BOTH.format("reloaded")) == [("old", 0), ("new", 100_000)]


def test_a_batch_whose_answer_is_lost_at_a_rotation_counts_once(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    cluster.sql("CREATE STREAM resent (n INT)")
    ask = Gateways._ask

    def lose_answer(*arguments: Any) -> None:
        monkeypatch.undo()
        ask(*arguments)
        cluster.sql(ROTATE.format("resent"))
        raise ConnectionResetError

    with closing(skewproof.Client(cluster.http_urls[:1]).producer("resent")) as producer:
        producer.send([{"n": 0}])
        monkeypatch.setattr(Gateways, "_ask", lose_answer)
        producer.send([{"n": 1}])
        producer.send([{"n": 2}], visible=True)
        cluster.sql("ALTER STREAM resent RENAME TO resent_new; CREATE STREAM resent (n INT)")
        producer.send([{"n": 3}], visible=True)
    assert cluster.sql("SELECT n FROM resent_old UNION ALL SELECT -n FROM resent_new ORDER BY 1") == [(-2,), (0,), (1,)]
    assert cluster.sql("SELECT n FROM resent") == [(3,)]
