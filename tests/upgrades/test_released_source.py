"""The exporter is built from the release's own source, unchanged."""

import subprocess
import tarfile

import pytest

from support.harness import ROOT

RELEASE = "36e11a6"


def git(*words):
    return subprocess.run(["git", "-C", ROOT, *words], capture_output=True)


def test_every_file_in_its_archive_is_as_the_release_had_it():
    if git("cat-file", "-e", RELEASE).returncode:
        pytest.skip("this checkout lacks the release's commit")
    with tarfile.open(ROOT / "crates/cluster/upgrade/exporter-25/released.tar.gz") as archive:
        files = {it.name.removeprefix("released/"): archive.extractfile(it).read() for it in archive if it.isfile()}
    assert "crates/cluster/control/src/state.rs" in files
    assert [name for name, content in files.items() if git("show", f"{RELEASE}:{name}").stdout != content] == []
