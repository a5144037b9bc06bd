"""scripts/package, with the binary under test in place of a release build."""

import os
import signal
import subprocess
import sys

from support.harness import BINARY, PATIENCE, ROOT


def test_the_tarball_runs_and_the_wheel_gives_a_live_demo_without_rust(tmp_path):
    subprocess.run([ROOT / "scripts/package", tmp_path], env={**os.environ, "SKEWPROOF_BIN": BINARY}, check=True)
    [wheel], [tarball] = tmp_path.glob("*.whl"), tmp_path.glob("*.tar.gz")
    subprocess.run(["tar", "-xf", tarball], cwd=tmp_path, check=True)
    assert subprocess.check_output([*tmp_path.glob("*/bin/skewproof"), "--version"]).startswith(b"skewproof")
    assert b"recover" in subprocess.check_output([*tmp_path.glob("*/scripts/kafka"), "--help"])

    subprocess.run([sys.executable, "-m", "venv", tmp_path / "venv"], check=True)
    clean = {"cwd": tmp_path, "env": {"PATH": str(tmp_path / "venv/bin"), "TMPDIR": str(tmp_path)}}
    subprocess.run(["pip", "install", "--quiet", "--no-index", "--disable-pip-version-check", wheel], check=True, **clean)
    subprocess.run(["python", "-c", "from skewproof import Client"], check=True, **clean)
    assert list(tmp_path.glob("venv/lib/*/site-packages/skewproof/py.typed"))
    with subprocess.Popen(
        ["skewproof", "demo", "--workers", "2", "--rate", "1000"], stdout=subprocess.PIPE, text=True, **clean
    ) as demo:
        try:
            assert any("version" in line and not line.startswith("0 events/s") for line in demo.stdout)
        finally:
            demo.send_signal(signal.SIGINT)
            demo.communicate(timeout=PATIENCE)
