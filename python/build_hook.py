"""Puts the program `skewproof` in the wheel. It is built with Cargo, unless SKEWPROOF_BIN names one."""

import json
import os
import platform
import subprocess
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface


def build(root: str) -> str:
    line = ["cargo", "build", "--release", "--locked", "-p", "skewproof", "--message-format=json-render-diagnostics"]
    messages = subprocess.run(line, cwd=root, check=True, stdout=subprocess.PIPE).stdout.splitlines()
    return str([path for message in messages if (path := json.loads(message).get("executable"))][-1])


class Program(BuildHookInterface):
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        program = os.environ.get("SKEWPROOF_BIN") or build(self.root)
        build_data["shared_scripts"][program] = "skewproof"
        build_data["pure_python"] = False
        build_data["tag"] = f"py3-none-linux_{platform.machine()}"
