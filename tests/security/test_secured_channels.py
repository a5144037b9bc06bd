"""A channel gives its user no more than requests would."""

from contextlib import closing
from pathlib import Path

from support.channels import Channel, labelled
from support.harness import NDJSON, eventually, ndjson
from support.secured import Credentials, SecuredCluster

RECORD = ndjson([{"n": 1}])


def test_each_batch_needs_the_right_to_its_stream(tmp_path: Path) -> None:
    credentials = Credentials(tmp_path / "credentials")
    token = credentials.add_user("producer", "--produce", "sales")
    with SecuredCluster(tmp_path / "cluster", credentials, workers=1) as cluster:
        cluster.sql("CREATE STREAM sales (n INT); CREATE STREAM wages (n INT)")
        for stranger in (None, "Bearer wrong"):
            headers = {"Content-Type": NDJSON} | ({"Authorization": stranger} if stranger else {})
            assert cluster.request("POST", "/v1/channel", labelled("sales", None, RECORD), headers, user=None)[0] == 401
        with closing(Channel(cluster.https(), "producer=p", Authorization=f"Bearer {token}")) as channel:

            def status(stream: str) -> int:
                channel.send(labelled(stream, 0, RECORD))
                return channel.statuses(channel.answered + 1)[-1]

            assert (status("wages"), status("absent")) == (403, 403)
            eventually(lambda: status("sales") == 200)
            credentials.command("remove-user", "producer")
            eventually(lambda: status("sales") == 401)
            assert list(channel.answers()) == []
        saved = "SELECT stream, user_name, next_sequence FROM skewproof.producers"
        cluster.await_rows(saved, [("sales", "producer", 1)])
