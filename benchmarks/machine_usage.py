"""Prints a JSON line at each interval with this machine's CPU use and that of each kind of daemon."""

import collections
import contextlib
import json
import os
import re
import time
from pathlib import Path
from typing import NamedTuple, NoReturn

from command_line import create_parser, run_main

KIND_PATTERNS = {
    "gateway": r"gateways\.process",
    "api": r"scheduler\.api\.process",
    "scheduler": r"nodelease scheduler run",
    "store": r"nodelease store run",
    "etcd": r"^\S*etcd ",
    "service host": r"nodelease agent run .*--service",
    "pilot": r"nodelease\.pilot",
    "agents": r"node_host\.py",
}


class ProcessUsage(NamedTuple):
    kind: str
    cpu_s: float
    resident_mib: float
    descriptor_count: int


def read_processes() -> dict[str, ProcessUsage]:
    usages = {}
    for directory in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):  # It has exited.
            command = (directory / "cmdline").read_text().replace("\0", " ")
            if kind := next((k for k, pattern in KIND_PATTERNS.items() if re.search(pattern, command)), None):
                fields = (directory / "stat").read_text().rpartition(")")[2].split()
                usages[directory.name] = ProcessUsage(
                    kind,
                    (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"),
                    int(fields[21]) * os.sysconf("SC_PAGE_SIZE") / 2**20,
                    len(os.listdir(directory / "fd")),
                )
    return usages


def read_idle_s() -> float:
    """Return the idle time of all cores, with the waits for I/O."""
    fields = Path("/proc/stat").read_text().split(maxsplit=6)
    return (int(fields[4]) + int(fields[5])) / os.sysconf("SC_CLK_TCK")


def main() -> NoReturn:
    parser = create_parser(__doc__)
    parser.add_argument("--interval", type=float, default=10.0, help="seconds")
    interval_s = parser.parse_args().interval
    previous, previous_idle_s, previous_time = read_processes(), read_idle_s(), time.time()
    while True:
        time.sleep(interval_s)
        usages, idle_s, now_time = read_processes(), read_idle_s(), time.time()
        elapsed_s = now_time - previous_time
        kinds: dict[str, collections.Counter[str]] = collections.defaultdict(collections.Counter)
        for pid, usage in usages.items():
            totals = kinds[usage.kind]
            totals["cores"] += (usage.cpu_s - previous.get(pid, usage).cpu_s) / elapsed_s
            totals["resident_mib"] += usage.resident_mib
            totals["max_descriptor_count"] = max(totals["max_descriptor_count"], usage.descriptor_count)
        sample = {
            "time": round(now_time),
            "busy_fraction": round(1 - (idle_s - previous_idle_s) / elapsed_s / (os.cpu_count() or 1), 3),
            **{kind: {name: round(value, 2) for name, value in sums.items()} for kind, sums in kinds.items()},
        }
        print(json.dumps(sample), flush=True)
        previous, previous_idle_s, previous_time = usages, idle_s, now_time


if __name__ == "__main__":
    run_main(main)
