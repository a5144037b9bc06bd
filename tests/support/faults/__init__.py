"""Faults on real processes, each node on a host of its own, under the clients of `history`."""
