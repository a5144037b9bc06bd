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


def test_an_earlier_releases_folder_takes_no_new_producer_until_its_removed_users_are_listed(
    tmp_path: Path, capfd: pytest.CaptureFixture[str]
) -> None:
    credentials, listed = Credentials(tmp_path), tmp_path / "removed-users.txt"
    for name in ("feed", "kept", "later"):
        credentials.add_user(name, "--produce", "s")
    credentials.command("remove-user", "feed")
    listed.unlink()
    credentials.add_user("kept", "--produce", "s,t")
    credentials.add_user("feed", "--read")
    # A list that this begins is not yet complete.
    credentials.command("remove-user", "later")
    with pytest.raises(subprocess.CalledProcessError):
        credentials.add_user("feed", "--produce", "s")
    assert str(listed) in capfd.readouterr().err
    listed.write_text("feed\nlater\n")
    credentials.add_user("new", "--produce", "s")
    with pytest.raises(subprocess.CalledProcessError):
        credentials.add_user("feed", "--produce", "s")
