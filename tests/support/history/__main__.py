"""From tests/:

  python -m support.history record FILE --cluster cluster.json --rate 100000 --seconds 1920 --calm 60
  python -m support.history check FILE

`record` needs a cluster that it has not fed before. Inject faults meanwhile by any means, except in
the first and last `--calm` seconds, where freshness is measured. SIGTERM starts the last early.
For a secured cluster, put the administrator's token into the URLs (see web.py), and other users' into
`"tokens": {NAME: TOKEN}`.
"""

import argparse
import json
import signal
import sys
import threading
import time
from pathlib import Path

from . import journal
from .check import Check
from .recorder import Recorder, wait_until


def record(options):
    cluster, told = json.loads(options.cluster.read_text()), threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: told.set())
    recorder = Recorder(options.file, cluster["sql"], cluster["http"], options.rate, retention=options.retention)
    recorder.start().keep_sending_tickets(cluster.get("tokens"))
    if options.retention:
        recorder.keep_changing_rows()
    with recorder.calm():
        time.sleep(options.calm)
    if options.retention and not wait_until(recorder.is_trimmed):
        sys.exit("no input was trimmed")
    recorder.fault("faults may begin")
    told.wait(options.seconds - 2 * options.calm)
    recorder.progresses()
    with recorder.calm():
        time.sleep(options.calm)
    recorder.settle()


def check(options):
    result = Check(journal.load(options.file))
    print(result.report())
    sys.exit(bool(result.violations))


parser = argparse.ArgumentParser("history", description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
commands = parser.add_subparsers(required=True)
for action in (record, check):
    command = commands.add_parser(action.__name__)
    command.set_defaults(action=action)
    command.add_argument("file", type=Path)
    if action is record:
        command.add_argument("--cluster", type=Path, required=True)
        command.add_argument("--rate", type=int, default=100_000, help="records a second")
        command.add_argument("--seconds", type=int, default=180)
        command.add_argument("--retention", help="such as '5 seconds': faults begin once input has been trimmed")
        command.add_argument("--calm", type=int, default=30, metavar="SECONDS")
arguments = parser.parse_args()
arguments.action(arguments)
