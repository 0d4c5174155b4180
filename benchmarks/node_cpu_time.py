"""The CPU time that each node of a local cluster has used, by kind of process."""

import contextlib
import os
import time
from collections import Counter
from pathlib import Path

from nodelease.linux import list_children
from nodelease.local.cluster import LocalCluster

COMMANDS = "commands and exited processes"
KINDS_BY_NAME = {"nodelease-keep": "keeper", "nodelease-super": "supervisor", "cat": "init"}
DAEMON_NAME_PREFIXES = ("nodelease-", "nl-")


def read_node_cpu_times(cluster: LocalCluster) -> dict[str, Counter[str]]:
    """Return the seconds by node and kind. Those of a process that has been reaped count as `COMMANDS`."""
    agents = (process for process in cluster.list_processes() if process.role == "agent" and process.pid)
    return {agent.name: _read_tree(agent.pid, "agent") for agent in agents}


def format_cycle_cpu_time(times_s: Counter[str], cycle_count: int) -> str:
    parts = ", ".join(f"{kind} {1000 * times_s[kind] / cycle_count:.1f}" for kind in sorted(times_s))
    total_ms = 1000 * sum(times_s.values()) / cycle_count
    return f"CPU time of a node for one handoff cycle: {total_ms:.1f} ms ({parts})"


def _read_tree(pid: int, kind: str = "") -> Counter[str]:
    times_s: Counter[str] = Counter()
    with contextlib.suppress(OSError):  # It has exited.
        name, _, fields = Path(f"/proc/{pid}/stat").read_text().partition("(")[2].rpartition(")")
        default_kind = "helpers" if name.startswith(DAEMON_NAME_PREFIXES) else COMMANDS
        # The clock id is that of clock_getcpuclockid(3).
        times_s[kind or KINDS_BY_NAME.get(name, default_kind)] += time.clock_gettime(~pid << 3 | 2)
        times_s[COMMANDS] += sum(map(int, fields.split()[13:15])) / os.sysconf("SC_CLK_TCK")
        for child_pid in list_children(pid):
            times_s.update(_read_tree(child_pid))
    return times_s
