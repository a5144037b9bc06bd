"""Takes a backup while the main job runs, and times it and its restore.

    python benchmarks/backup.py target/release/skewproof -- --view task_peaks --head-start 6m --seconds 90

What follows `--` goes to `skewproof bench`, whose report has the worst second. The restored cluster must have all that was visible
when the backup began. Its rows are not compared, as the tests do that. It needs the packages of tests/requirements.txt.
"""

import argparse
import contextlib
import json
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import psycopg

RECORDS = "SELECT sum(next_sequence) FROM skewproof.producers"


@contextlib.contextmanager
def cluster(args: argparse.Namespace, folder: Path) -> Iterator[psycopg.Connection[Any]]:
    size = ["--workers", args.workers, "--worker-threads", args.worker_threads]
    with subprocess.Popen([args.binary, "up", "--dir", folder, *size], stdout=subprocess.DEVNULL) as up:
        try:
            while not (info := folder / "cluster.json").exists():
                assert up.poll() is None
                time.sleep(0.1)
            with psycopg.connect(json.loads(info.read_text())["sql"][0], autocommit=True) as connection:
                yield connection
        finally:
            up.terminate()


def first_rows(connection: psycopg.Connection[Any]) -> list[Any]:
    """The top of the view, once that can be read."""
    ((view,),) = connection.execute("SELECT matviewname FROM pg_matviews").fetchall()
    while True:
        with contextlib.suppress(psycopg.errors.InsufficientResources, psycopg.errors.CannotConnectNow):
            return connection.execute(f"SELECT * FROM {view} ORDER BY max_cpu DESC LIMIT 10".encode()).fetchall()
        time.sleep(0.2)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("--workers", default="10")
    parser.add_argument("--worker-threads", default="20")
    parser.add_argument("flags", nargs="*")
    args = parser.parse_intermixed_args()
    with tempfile.TemporaryDirectory() as name:
        old, saved, new = (Path(name) / part for part in ("old", "backup", "new"))
        at = ["--cluster", str(old / "cluster.json")]
        command = [args.binary, "bench", "--feed", "lifecycle", *at, *args.flags]
        with cluster(args, old) as original, subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as bench:
            assert bench.stderr
            print(next(line for line in bench.stderr if "records due" in line), end="")
            ((visible,),) = original.execute(RECORDS).fetchall()
            began = time.monotonic()
            subprocess.run([args.binary, "backup", *at, "--to", saved], check=True)
            size = sum(file.stat().st_size for file in saved.rglob("*"))
            print(f"backup: {size / 1e9:.1f} GB in {time.monotonic() - began:.1f} s", flush=True)
            sys.stderr.writelines(bench.stderr)
            assert bench.wait() == 0
        shutil.rmtree(old)
        began = time.monotonic()
        subprocess.run([args.binary, "restore", "--from", saved, "--dir", new], check=True)
        copied = time.monotonic() - began
        with cluster(args, new) as restored:
            assert first_rows(restored) and restored.execute(RECORDS).fetchall()[0][0] >= visible
            print(f"restore: copied in {copied:.1f} s, and read after {time.monotonic() - began:.1f} s")


if __name__ == "__main__":
    main()
