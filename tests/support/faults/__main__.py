"""From tests/: python -m support.faults SCENARIO DIRECTORY [--strict]. The history and every node's output stay in DIRECTORY."""

import os
import subprocess
import sys
import traceback
from pathlib import Path

from support.harness import ROOT

from .limits import STRICT_FLAG
from .rig import ISOLATE
from .scenarios import ALL_SCENARIOS

if len(sys.argv) < 3 or sys.argv[1] not in ALL_SCENARIOS or sys.argv[3:] not in ([], [STRICT_FLAG]):
    sys.exit("\n  ".join([__doc__, *ALL_SCENARIOS]))
scenario, directory = ALL_SCENARIOS[sys.argv[1]], Path(sys.argv[2]).resolve()

if os.getppid() != 0:  # Not yet the first process of a namespace, and so still on the real network.
    subprocess.run([ROOT / "scripts/kafka", "fetch"], check=True, stdout=subprocess.DEVNULL)
    # Java names a file in /tmp after its process id, which is not unique across namespaces.
    os.environ["SKEWPROOF_KAFKA_JAVA"] = "-Xms256m -Xmx768m -XX:-UsePerfData -XX:+UseSerialGC -XX:TieredStopAtLevel=1"
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    os.execvp(ISOLATE[0], [*ISOLATE, sys.executable, "-u", "-m", "support.faults", *sys.argv[1:]])

directory.mkdir(parents=True, exist_ok=True)
try:
    scenario(directory)
except BaseException:
    traceback.print_exc()
    os._exit(1)
os._exit(0)  # Clients may be blocked in a call. The kernel ends every node with this process.
