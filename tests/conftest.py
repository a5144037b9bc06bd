"""Fixtures that every end-to-end test can ask for."""

import os
import signal
import zlib
from pathlib import Path

import pytest

pytest.register_assert_rewrite("support")

from support import failures
from support.harness import ROOT, Cluster, Kafka
from support.pacing import await_spare_cores

IS_PARALLEL = int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", 1)) > 1
PACED_MODULE = pytest.StashKey[Path]()
SHARES_OF_SEEDS = 3
FAULTLESS = {ROOT / "tests" / line for line in (ROOT / "tests/faultless.txt").read_text().splitlines()[1:]}
GRACE_SECONDS = 20
SLOWEST = [
    "test_backups",
    "test_benchmark_commands",
    "test_checkpoints",
    "test_damage",
    "test_kafka_drawn_damage",
    "test_kafka_elections",
    "test_kafka_lagging_copies",
    "test_missing_workers",
    "test_moved_store",
    "test_pages_through_faults",
    "test_random_queries",
    "test_shared_store",
    "test_suspended_views",
]

# A shell's background job ignores Ctrl-C, and so would every program that a test starts and then interrupts.
signal.signal(signal.SIGINT, signal.default_int_handler)


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    """In a parallel run, a module's tests stay together, as they share a cluster."""
    for item in items:
        share = item.callspec.params["seed"] % SHARES_OF_SEEDS if "trial" in item.fixturenames else ""
        item.add_marker(pytest.mark.xdist_group(f"{item.module.__name__}{share}"))
        if item.path.resolve() in FAULTLESS:
            item.add_marker(pytest.mark.faultless)
    if IS_PARALLEL:
        items.sort(key=place_in_a_parallel_run)


def place_in_a_parallel_run(item):
    """After the slowest, the subjects are mixed, so that the modules that start brokers do not all run at once."""
    return item.path.stem not in SLOWEST, zlib.crc32(item.path.name.encode())


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_protocol(item):
    """A module waits for spare cores before its first test's timeout begins, which a fixture could not."""
    if IS_PARALLEL and item.config.stash.get(PACED_MODULE, None) != item.path:
        item.config.stash[PACED_MODULE] = item.path
        await_spare_cores(Path(item.config.getoption("basetemp")).parent / "pacing.lock")
    return (yield)


@pytest.fixture(scope="module", autouse=True)
def grace(request):
    """The clusters of a module without faults overlook a stall of the host. All others have production's timing."""
    with pytest.MonkeyPatch.context() as patch:
        if request.path.resolve() in FAULTLESS:
            patch.setenv("SKEWPROOF_GRACE_SECONDS", str(GRACE_SECONDS))
        else:
            patch.delenv("SKEWPROOF_GRACE_SECONDS", raising=False)
        yield


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport(item, call):
    """Leaves a note of each failure, which scripts/test prints when everything has run."""
    report = yield
    if report.failed and (notes := os.environ.get("SKEWPROOF_FAILURES")):
        failures.note_python_failure(notes, item, call, report)
    return report


@pytest.fixture(scope="module")
def kafka(tmp_path_factory):
    """Brokers shared by a module's tests. A test that harms brokers starts its own."""
    with Kafka(tmp_path_factory.mktemp("kafka")) as brokers:
        yield brokers


@pytest.fixture(params=["embedded", "kafka"])
def log(request):
    """Runs a test on each log. Pass it on as `Cluster(..., kafka=log)`."""
    return request.getfixturevalue("kafka") if request.param == "kafka" else None


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """A small cluster with two gateways on the embedded log, shared by a module's tests."""
    with Cluster(tmp_path_factory.mktemp("cluster"), "--gateways", 2, "--no-restart") as running:
        yield running


@pytest.fixture(scope="module")
def shuffling_cluster(tmp_path_factory):
    """A cluster that never stops moving every view to some arbitrary plan."""
    flags = ["--gateways", 2, "--routers", 2, "--no-restart", "--shuffle-plans-ms", 300]
    with Cluster(tmp_path_factory.mktemp("shuffling"), *flags, workers=8) as running:
        yield running
