"""A cluster keeps its addresses when it is started again."""

import socket
import threading
from urllib.parse import urlsplit

from support.harness import Cluster


def test_up_waits_for_a_port_that_is_about_to_be_given_up(tmp_path):
    """As a killed node's is, when it has already lost its lock."""
    with Cluster(tmp_path, workers=1) as cluster:
        addresses = cluster.http_urls
        cluster.crash()
        with socket.create_server(("127.0.0.1", urlsplit(addresses[0]).port)) as holder:
            threading.Timer(0.5, holder.close).start()
            assert cluster.start().http_urls == addresses
