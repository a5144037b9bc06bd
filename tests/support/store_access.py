"""Restarting a node without its checkpoint store."""

import subprocess


def restart_without_store(cluster, name):
    command = cluster.node(name)["command"]
    command[command.index("--checkpoints") + 1] = str(cluster.directory / "mount point")
    cluster.kill(name)
    cluster.by_hand.append(subprocess.Popen(command))
