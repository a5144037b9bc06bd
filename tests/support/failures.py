"""What scripts/test prints last: each failed test's message, and the last lines of its nodes' logs.

pytest leaves a note for each of its failures. Rust's failures are picked out of the output of their part.
Usage: python failures.py FOLDER FAILED_PART...
"""

import re
import sys
import tempfile
from pathlib import Path

MESSAGE_LINES, LOG_LINES, MOST_LOGS, WIDTH = 30, 5, 16, 240
LOGS = ["*.log", "output/*.log", "*/output/*.log", "broker-*/kafka.log", "*/broker-*/kafka.log"]


def indented(lines):
    return "".join(f"    {line[:WIDTH]}\n" for line in lines)


def last_lines(path):
    with open(path, "rb") as file:
        file.seek(max(0, path.stat().st_size - (1 << 16)))
        return file.read().decode(errors="replace").splitlines()[-LOG_LINES:]


def describe(name, message, folders):
    """A failure, with the logs that are in `folders` or in the folders that its message says were kept."""
    folders = [*folders, *map(Path, re.findall(r'(?:are|kept) in "?(/[^\s"]+)', message))]
    logs = sorted({log for folder in folders for pattern in LOGS for log in folder.glob(pattern) if log.stat().st_size})
    lines = re.sub(r"(?m)^(stack backtrace:|\s+\d+: .*|\s+at .*)\n", "", message).strip().splitlines()
    if len(lines) > MESSAGE_LINES:
        lines = [*lines[: MESSAGE_LINES // 2], "...", *lines[-MESSAGE_LINES // 2 :]]
    endings = "".join(f"  {log} ends with:\n{indented(last_lines(log))}" for log in logs[:MOST_LOGS])
    return f"FAILED {name}\n{indented(lines)}{endings}"


def note_python_failure(notes, item, call, report):
    fixtures = (getattr(item, "funcargs", None) or {}).values()
    folders = [place for value in fixtures if isinstance(place := getattr(value, "directory", value), Path)]
    message = call.excinfo.exconly() if call.excinfo else report.longreprtext
    with tempfile.NamedTemporaryFile("w", dir=notes, suffix=".note", delete=False) as note:
        try:
            note.write(describe(item.nodeid, message, folders))
        except OSError as error:  # A cluster that still runs may be removing files.
            note.write(f"FAILED {item.nodeid}\n{indented([*message.splitlines(), f'no logs: {error}'])}")


def rust_failures(output):
    blocks = re.findall(r"(?ms)^---- ([^\n]+) stdout ----\n(.*?)(?=^---- |^failures:$)", output)
    return [describe(name, message, []) for name, message in blocks]


def summary(folder, parts):
    found, all_notes = [], [note.read_text() for note in sorted(folder.glob("*.note"))]
    for part in parts:
        output = (folder / f"{part}.out").read_text(errors="replace")
        notes = [note for note in all_notes if note.splitlines()[0].rpartition("::")[2] in output]
        found += notes or rust_failures(output) or [f"FAILED {part}\n{indented(output.splitlines()[-MESSAGE_LINES:])}"]
    names = "".join(f"{failure.splitlines()[0]}\n" for failure in found)
    return "\n".join(["== what failed", *found, names])


if __name__ == "__main__":
    print(summary(Path(sys.argv[1]), sys.argv[2:]), end="")
    sys.exit(1)
