"""A new user does not take over the sequence numbers of a removed one."""

import subprocess
from pathlib import Path

import pytest

from support.secured import Credentials


def test_a_removed_name_may_produce_again_only_for_the_same_user(tmp_path: Path, capfd: pytest.CaptureFixture[str]) -> None:
    credentials = Credentials(tmp_path)
    credentials.add_user("feed", "--produce", "s")
    credentials.add_user("feed", "--produce", "s,t")
    credentials.command("remove-user", "feed")
    credentials.add_user("feed", "--read")
    users = (tmp_path / "users.json").read_text()
    for roles in (["--produce", "s"], ["--administer"]):
        with pytest.raises(subprocess.CalledProcessError):
            credentials.add_user("feed", *roles)
        assert "--returning" in capfd.readouterr().err
    assert (tmp_path / "users.json").read_text() == users
    credentials.add_user("feed", "--produce", "s", "--returning")
    credentials.add_user("feed", "--produce", "*")
