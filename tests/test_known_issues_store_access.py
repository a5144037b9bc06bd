"""One node's requests to the checkpoint store hang. See journal/bug-worker-without-store.md."""

import socket
import subprocess

from harness import Cluster, eventually
from stalls import known_issue
from test_checkpoints import QUICK, Counts


@known_issue("a read that hangs counts as failing only after a minute")
def test_a_recovery_soon_goes_on_beside_a_router_whose_requests_hang(tmp_path):
    with Cluster(tmp_path, *QUICK, "--no-restart", "--routers", 2, workers=2) as cluster, socket.create_server(("127.0.0.1", 0)) as silent:
        Counts(cluster).await_trimming()
        settings = tmp_path / "s3"
        settings.write_text(f"endpoint = http://127.0.0.1:{silent.getsockname()[1]}\nallow_http = true\naccess_key_id = a\nsecret_access_key = b\n")
        command = cluster.node("router-0")["command"]
        command[command.index("--checkpoints") + 1] = "s3://bucket/prefix"
        for name in "router-0", "router-1":
            cluster.kill(name)
        cluster.by_hand.append(subprocess.Popen([*command, "--checkpoints-settings", settings]))
        cluster.await_rows("SELECT state FROM skewproof.nodes WHERE node = 'router-0'", [("up",)])
        cluster.revive("router-1")
        errors = "SELECT count(*) > 0 FROM skewproof.checkpoints WHERE error LIKE 'router-0 cannot read%'"
        eventually(lambda: cluster.sql(errors) == [(True,)], seconds=15)
