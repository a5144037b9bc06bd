"""One node's time of day is wrong, while the clients' clock tells the true time."""

import bisect
import contextlib
import mmap
from datetime import datetime

from support.harness import ROOT
from support.history import journal, model

from .limits import LIMITS
from .rig import run
from .trial import Trial, fault

DAY = 86_400
# Longer than it takes the cluster to believe a jump of most clocks.
LASTING_SECONDS = 12


class Clock:
    """The time of day of one host's process. See shift_clock.c."""

    def __init__(self, host, library):
        path = host.home / "clock"
        path.write_bytes(bytes(16))
        with open(path, "r+b") as file:
            self.shifts = memoryview(mmap.mmap(file.fileno(), 16)).cast("q")
        host.environment |= {"LD_PRELOAD": str(library), "CLOCK_SHIFTS": str(path)}

    @contextlib.contextmanager
    def wrong_by(self, seconds):
        self.shifts[0] = seconds * 10**9
        yield
        self.shifts[0] = 0


def clocks_for(hosts, directory):
    """The hosts must not have started yet."""
    library = directory / "shift_clock.so"
    run("cc", "-shared", "-fPIC", "-o", library, ROOT / "tests/support/shift_clock.c")
    return {host: Clock(host, library) for host in hosts}


def largest_error(events):
    """By how many seconds a version's time was outside the true time in which that version must have been cut.

    That is before its first read ended, and after the newest request whose records it holds began.
    """
    zero = events[0]["unix_time"] - events[0]["ended"]
    # That stream has one producer, which waits for each answer. Only a record's first request is `due`.
    posts = [event for event in events if event["kind"] == "post" and event["stream"] == "jobs" and event["due"]]
    posts = sorted((post["first"], post["began"]) for post in posts)
    errors = []
    for read in events:
        if read["kind"] == "read" and read["version_time"]:
            claimed = datetime.fromisoformat(read["version_time"]).timestamp() - zero
            errors.append(claimed - read["ended"])
            for end in (row[2] for row in read["rows"] if read["question"] == model.PRODUCERS and row[0] == "jobs"):
                if held := bisect.bisect_left(posts, (end,)):
                    errors.append(posts[held - 1][1] - claimed)
    return max(0, *errors)


def wrong_clock(directory):
    """Each role's clock jumps a day ahead, and each a day behind. Input is kept for an hour, so none may be trimmed."""
    clocks = {}

    def lend_clocks(rig):
        clocks.update(clocks_for(rig.hosts, directory))

    trial = Trial(directory, kafka=False, retention="1 hour", prepare=lend_clocks)

    def suffer(host, days, *faults, what="", seconds=2):
        what = f"{host.name}'s clock a day {'ahead' if days > 0 else 'behind'}{what}"
        trial.suffer(what, clocks[host].wrong_by(days * DAY), *faults, survivable=True, seconds=seconds)

    suffer(trial.victim("coordinator"), 1, seconds=LASTING_SECONDS)
    suffer(trial.victim("coordinator"), -1)
    for role in ("router", "gateway", "worker", "log"):
        for days in (1, -1):
            suffer(trial.victim(role), days, seconds=1)
    for days in (1, -1):
        leader = trial.victim("coordinator")
        [standby] = set(trial.rig.all("coordinator")) - {leader}
        suffer(standby, days, _restarted(standby), fault(leader, "killed"), what=", as it starts and takes the lead")
    assert not trial.clients.is_trimmed(), "input was trimmed before its time"
    trial.finish()
    error = largest_error(journal.load(trial.path))
    print(f"version times were wrong by at most {error:.3f} s")
    assert error <= LIMITS.version_time_error


@contextlib.contextmanager
def _restarted(host):
    host.kill()
    host.start()
    yield
