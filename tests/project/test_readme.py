"""Runs the commands of the README and the tutorial as they are written there.

They run in an empty folder, in which the release binary stands for the binary under test, and so need not be built.
"""

import json
import os
import re
import signal
import subprocess
import tempfile
from contextlib import ExitStack, contextmanager

import pytest

from support.harness import BINARY, PATIENCE, ROOT, Cluster, reserve_port

README = (ROOT / "README.md").read_text()
TUTORIAL = (ROOT / "docs/using/tutorial.md").read_text()
INDENTED = re.compile(r"^    (\S.*)", re.M)
FENCED = re.compile(r"^```(\w*)\n(.*?)^```$", re.M | re.S)
BLOCKS = FENCED.findall(README)
COMMANDS = INDENTED.findall(FENCED.sub("", README))


def command(*words):
    """The only indented command that has all these words."""
    (found,) = [line for line in COMMANDS if all(word in line for word in words)]
    return found


def block(language):
    (found,) = [text for kind, text in BLOCKS if kind == language]
    return found


@pytest.fixture
def shell(tmp_path):
    """Starts a script as a terminal would, and ends it with Ctrl-C."""
    (tmp_path / "target/release").mkdir(parents=True)
    (tmp_path / "target/release/skewproof").symlink_to(BINARY)
    (tmp_path / "scripts").symlink_to(ROOT / "scripts")
    # The demo sizes itself to the cores that it may use.
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[:4]))
    cargo = f'cargo() {{ [ "$*" = "build --release" ] && taskset -cp {cores} $$ >/dev/null; }}'

    @contextmanager
    def start(script, **variables):
        environment = {**os.environ, "TMPDIR": str(tmp_path), **variables}
        line = ["bash", "-e", "-c", f"{cargo}\n{script}"]
        with subprocess.Popen(line, cwd=tmp_path, env=environment, stdout=subprocess.PIPE, text=True, start_new_session=True) as process:
            try:
                yield process
            finally:
                if process.poll() is None:
                    os.killpg(process.pid, signal.SIGINT)
                process.wait(PATIENCE)

    return start


def printed(process, pattern):
    return next(match[0] for line in process.stdout if (match := re.search(pattern, line)))


def try_the_example(shell, up):
    with shell(up) as cluster:
        addresses = {"SQL": printed(cluster, r"postgresql://[^']+"), "HTTP": printed(cluster, r"http://\S+")}
        with shell(block("sh"), **addresses) as example:
            lines = []
            for line in example.stdout:
                lines.append(line)
                if '"diff":0' in line:
                    break
    table = [[field.strip() for field in line.split("|")] for line in lines if re.search(r"\|\s+\d", line)]
    events = [json.loads(line.removeprefix("data:")) for line in lines if line.startswith("data:")]
    for rows in (table, [event["row"].values() for event in events[:-1]]):
        assert sorted((section, int(visits), float(stay)) for section, visits, stay in rows) == [("news", 2, 20), ("sport", 1, 5)], lines


def test_every_command_is_run_here():
    run = [command("demo"), command("up --dir data "), command("kafka start"), command("up", "--kafka")]
    assert sorted(COMMANDS) == sorted([*run, "scripts/test"])
    assert sorted(kind for kind, _ in BLOCKS) == ["sh", "sql"]


def test_the_demo(shell):
    with shell(command("demo")) as demo:
        printed(demo, "psql")
        printed(demo, "events/s")
    assert demo.returncode == 0


def test_the_headline_view(tmp_path):
    streams = re.findall(r"CREATE STREAM.*?;", (ROOT / "crates/testing/feed/sql/corvane.sql").read_text(), re.S)
    with Cluster(tmp_path, workers=2) as cluster:
        cluster.sql("".join(streams) + block("sql"))
        assert cluster.sql("SELECT * FROM peaks") == []


def test_the_example_prints_its_rows_when_pasted_whole(shell):
    try_the_example(shell, command("up --dir data "))


def test_the_example_on_kafka(shell):
    start = command("kafka start")
    try:
        # Brokers reserve their ports in the temporary folder, so it must be the one that other tests' brokers use.
        with shell(start, TMPDIR=tempfile.gettempdir()) as brokers:
            bootstrap = printed(brokers, r"(?<=bootstrap )\S+")
            assert brokers.wait(PATIENCE) == 0
        try_the_example(shell, command("up", "--kafka").replace("HOST:PORT,...", bootstrap))
    finally:
        with shell(start.replace(" start ", " kill ")) as stopping:
            stopping.wait(PATIENCE)


def tidy(text):
    """The lines of some output, without blank lines, trailing spaces or version numbers."""
    return [re.sub(r'"version":\d+', "", line.rstrip()) for line in text.splitlines() if line.strip()]


def next_version(subscription):
    """The lines of the next version in which some row changes."""
    lines = []
    for line in subscription.stdout:
        if '"diff":0' not in line:
            lines += tidy(line) if line.startswith("data:") else []
        elif lines:
            return lines + tidy(line)
    pytest.fail("the subscription ended")


def test_the_tutorial(shell):
    """A `text` block is what the `sh` block before it prints, or else what the subscription then prints."""
    (up,) = INDENTED.findall(FENCED.sub("", TUTORIAL))
    (_, addresses), *steps = FENCED.findall(TUTORIAL)
    with ExitStack() as terminals:
        printed(terminals.enter_context(shell(up)), "http://")
        for kind, text in steps:
            if "/v1/subscribe" in text:
                subscription = terminals.enter_context(shell(addresses + text))
                next_version(subscription)
            elif kind == "sh":
                with shell(f"{{ {addresses} }} >/dev/null\nexec 2>&1\n{text}") as step:
                    output = step.stdout.read()
                    assert step.wait(PATIENCE) == 0 and "ERROR" not in output, output
            elif text.startswith("data:"):
                assert sorted(next_version(subscription)) == sorted(tidy(text))
            else:
                assert tidy(output) == tidy(text)


def test_the_way_from_node_exporter_to_a_page(shell):
    page = (ROOT / "docs/using/first-page.md").read_text()
    for port in set(re.findall(r"127\.0\.0\.1:\d+", page)):
        page = page.replace(port, f"127.0.0.1:{reserve_port()}")
    (up,) = INDENTED.findall(FENCED.sub("", page))
    with shell(up) as cluster:
        printed(cluster, "http://")
        # Background jobs ignore Ctrl-C, so they need this if the script fails.
        with shell("trap 'kill $(jobs -p) 2>/dev/null || true' EXIT\n" + "".join(text for _, text in FENCED.findall(page))) as steps:
            output, _ = steps.communicate(timeout=2 * PATIENCE)
    assert steps.returncode == 0 and re.search(r'alertname="HostBusy" host="127.0.0.1:\d+" severity="page" +busy=', output), output
