"""What depth.py and endurance.py share: deep submissions, a pilot's failover, and a process's usage."""

import hashlib
import os
import signal
from pathlib import Path
from typing import NamedTuple

from nodelease import Client
from nodelease.local.cluster import LocalCluster
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.errors import NodeleaseError
from nodelease.protocol.tasks import TaskSpec

TIMEOUT_S = 600.0
MAX_SUBMISSION_ENTRIES = 500_000  # With the probe's long command, a million exceed the limit of a body.
HOLD_S = 3600.0  # The duration of a task that keeps the others queued.
KINDS = ("array", "distinct", "keyed", "chain")


class Usage(NamedTuple):
    resident_mib: float
    peak_mib: float
    descriptor_count: int


def read_usage(pid: int) -> Usage:
    fields = dict(line.split(":", 1) for line in Path(f"/proc/{pid}/status").read_text().splitlines())
    resident_mib, peak_mib = (int(fields[name].split()[0]) / 1024 for name in ("VmRSS", "VmHWM"))
    return Usage(resident_mib, peak_mib, len(os.listdir(f"/proc/{pid}/fd")))


def find_pilot_pids(cluster: LocalCluster) -> dict[str, int]:
    return {p.name: p.pid for p in cluster.list_processes() if p.role == "pilot" and p.pid}


def create_spec(kind: str, command: tuple[str, ...], task_id: int) -> TaskSpec:
    """Each path has 8 random bytes, which no compression removes. The probe ignores the added arguments."""
    scan = hashlib.blake2b(str(task_id).encode(), digest_size=8).hexdigest()
    return TaskSpec(
        command=(*command, f"/data/{scan}.h5", f"--slice={task_id}"),
        key=f"slice-{task_id}" if kind in ("keyed", "chain") else None,
        after=(f"slice-{task_id - 1}",) if kind == "chain" and task_id > 1 else (),
    )


def submit_range(client: Client, pilot: str, kind: str, command: tuple[str, ...], ids: range) -> float:
    """Submit tasks that must get `ids`, and return the seconds of the calls."""
    elapsed_s, step = 0.0, len(ids) if kind == "array" else MAX_SUBMISSION_ENTRIES
    for part in (ids[start : start + step] for start in range(0, len(ids), step)):
        if kind == "array":
            specs = [TaskSpec(command=command, array=((part[0], part[-1], 1),))]
        else:
            specs = [create_spec(kind, command, task_id) for task_id in part]
        started_at_s = read_clock_s()
        receipt = client.submit_tasks(pilot, specs)
        elapsed_s += read_clock_s() - started_at_s
        actual = (receipt.task_count, receipt.id_ranges[0][0], receipt.id_ranges[-1][1])
        if actual != (len(part), part[0], part[-1]):
            raise NodeleaseError(f"gate FAILED: {pilot} gave (count, first, last)={actual} for ids={part}")
    return elapsed_s


def measure_failover(cluster: LocalCluster, client: Client, pilot: str, command: tuple[str, ...]) -> float:
    """Return the seconds from a SIGKILL of the pilot until its successor has accepted one more task."""
    pid, started_at_s = find_pilot_pids(cluster)[pilot], read_clock_s()
    os.kill(pid, signal.SIGKILL)
    client.submit_tasks(pilot, [TaskSpec(command=command, key="after-failover")])
    return read_clock_s() - started_at_s
