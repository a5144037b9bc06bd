"""The bad links that still stall the cluster. See journal/bug-partial-links.md."""

import subprocess
import sys
from pathlib import Path

from support.faults.partial import STALLED
from support.harness import ROOT
from support.stalls import known_issue


def assert_goes_on(case, directory):
    command = [sys.executable, "-m", "support.faults.partial", case, directory]
    code = subprocess.run(command, cwd=Path(__file__).parents[1]).returncode
    assert code != STALLED, "it stalled for as long as the links were cut"
    assert code == 0, "the case could not be set up"


@known_issue("a broker does not stand aside for complaints if that would stop another topic", strict=False)
def test_the_cluster_goes_on_beside_an_unreachable_broker_that_holds_a_topics_only_copy(tmp_path):
    # Other tests share the download, so it must not be killed if this one is cut short.
    assert subprocess.Popen([ROOT / "scripts/kafka", "fetch"], stdout=subprocess.DEVNULL).wait() == 0
    assert_goes_on("needed_broker", tmp_path)


@known_issue("no worker is evicted for a link if a large view copies rows between cells, since its size under another plan is not predicted", strict=False)
def test_a_cluster_half_full_of_a_cross_join_goes_on_beside_a_worker_that_reaches_no_gateway(tmp_path):
    assert_goes_on("half_full_of_copies", tmp_path)
