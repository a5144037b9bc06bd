"""A cluster on a copy of the log, whose nodes advertise the addresses of the original's."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from support.harness import PATIENCE, Cluster, eventually
from support.identity import (
    NO_CHECKPOINTS,
    VIEW,
    assert_holds,
    back_up,
    define,
    empty,
    feed,
    followers,
    restore,
    said,
    small,
    stopped,
)


class Copy(Cluster):
    """A node that is revived advertises the address that `advertised` gives for its name."""

    advertised = {}

    def node(self, name):
        node = super().node(name)
        if name in self.advertised:
            node["command"] += ["--advertise", self.advertised[name]]
        return node


@pytest.mark.parametrize("names", [["coordinator-0"], ["coordinator-0", "router-0", "gateway-0"]], ids=["one", "all"])
def test_a_copy_that_advertises_the_addresses_of_its_original_leaves_it_alone(tmp_path, names):
    with small(tmp_path / "original", *NO_CHECKPOINTS) as original:
        define(original)
        feed(original, 0)
        assert_holds(original, 1)
        back_up(original, tmp_path)
        with Copy(tmp_path / "copy", "--no-restart", workers=2) as copy:
            copy.advertised = {name: original.node(name)["address"] for name in names}
            with stopped(copy, *(node["id"] for node in copy.nodes())):
                restore(copy, tmp_path)
                empty(copy, *followers(copy))
            eventually(lambda: all(f"evicted worker-{at}" in said(copy, "coordinator-0") for at in range(2)))
            feed(original, 1)
            assert_holds(original, 2)
        assert "evicted" not in said(original, "coordinator-0")
        with ThreadPoolExecutor(1) as pool:
            try:
                pool.submit(original.sql, VIEW.format("later")).result(PATIENCE)
            except BaseException:
                original.crash()
                raise
        feed(original, 2)
        assert_holds(original, 3)
        assert_holds(original, 3, "later")
