"""A gateway says that it is ready only while records can reach its readers."""

import pytest

from harness import Cluster, eventually


@pytest.mark.parametrize("node, words", [("log-0", b"control log"), ("router-0", b"no router")])
def test_a_gateway_is_not_ready_until_a_node_without_a_stand_in_is_back(tmp_path, node, words):
    with Cluster(tmp_path, "--no-restart", workers=1) as cluster:
        cluster.kill(node)

        def is_refused():
            status, reason = cluster.request("GET", "/readyz")
            return status == 503 and words in reason

        eventually(is_refused)
        cluster.revive(node)
        eventually(lambda: cluster.request("GET", "/readyz")[0] == 200)
