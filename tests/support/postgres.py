"""A real PostgreSQL 15 of the test's own, in the C locale and UTC, reached through a private socket."""

import os
import pwd
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

import psycopg

from support.harness import PATIENCE, eventually

PROGRAMS = Path(os.environ.get("SKEWPROOF_POSTGRES", "/usr/lib/postgresql/15/bin"))


class Postgres:
    """As a context manager it is started, and then stopped and removed whatever happens."""

    def __init__(self, *settings, port=None):
        """With a `port`, it also listens there on the loopback address."""
        self.port = port or 5432
        self.flags = ["-h", "127.0.0.1" if port else "", "-p", str(self.port), "-F"]
        self.flags += [flag for setting in ["timezone=UTC", "jit=off", *settings] for flag in ["-c", setting]]

    def __enter__(self):
        # The server will not run as root, and its own user cannot reach pytest's folders.
        self.directory = Path(tempfile.mkdtemp(prefix="postgres-"))
        owner = pwd.getpwnam("postgres") if os.geteuid() == 0 else None
        self.as_owner = {"user": owner.pw_uid, "group": owner.pw_gid, "extra_groups": []} if owner else {}
        self.process = None
        try:
            self.create(self.directory / "data", owner)
            with self.start() as connection:
                connection.execute("CREATE DATABASE compared TEMPLATE template0 LOCALE 'C' ENCODING 'UTF8'")
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        if self.process:
            self.process.send_signal(signal.SIGQUIT)
            self.process.wait(PATIENCE)
        shutil.rmtree(self.directory)

    def start(self):
        with open(self.directory / "log", "a") as log:
            command = [PROGRAMS / "postgres", "-D", "data", "-k", self.directory, *self.flags]
            self.process = subprocess.Popen(command, cwd=self.directory, stderr=log, **self.as_owner)
        return eventually(self.try_connecting)

    def crash_and_restart(self):
        self.process.send_signal(signal.SIGQUIT)
        self.process.wait(PATIENCE)
        self.start().close()

    def create(self, data, owner):
        if owner:
            os.chown(self.directory, owner.pw_uid, owner.pw_gid)
        command = [PROGRAMS / "initdb", "-D", data, "-U", "postgres", "-A", "trust", "--locale=C", "--no-sync"]
        made = subprocess.run(command, cwd=self.directory, capture_output=True, text=True, **self.as_owner)
        assert made.returncode == 0, made.stderr

    def try_connecting(self):
        assert self.process.poll() is None, (self.directory / "log").read_text()
        try:
            return self.connect("postgres")
        except psycopg.OperationalError:
            return None

    def connect(self, database="compared"):
        return psycopg.connect(host=str(self.directory), port=self.port, user="postgres", dbname=database, autocommit=True)
