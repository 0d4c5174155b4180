"""Records one machine's counters during scale.py, on the collector's clock, for site_breakdown.py.

Run it on every machine. It writes --output and exits when the benchmark finishes its probes.
"""

import argparse
import contextlib
import gc
import gzip
import json
import math
import os
import re
import socket
import time
from bisect import bisect_left
from collections import Counter
from pathlib import Path

import msgspec
from command_line import create_parser, run_main
from evidence_stream import BATCH_INTERVAL_S, CLOCK_SAMPLE_COUNT, Batch, Reply
from machine_usage import KIND_PATTERNS
from storm_observer import IN_CLOSE_WRITE, IN_CREATE, POLL_INTERVAL_S, ProbeWatcher, read_machine_counters

from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.identifiers import split_address
from nodelease.verify.waiting import start_thread

SCAN_INTERVAL_S = 5.0
DAEMON_KINDS = ("scheduler", "etcd", "pilot")

ClockSample = tuple[float, float, float]  # The local time, the round trip and the collector's offset.


def sample_clock(address: str, samples: list[ClockSample]) -> None:
    """Append to `samples` until the collector at `address` replies that the run has finished."""
    line = msgspec.json.encode(Batch("recorder", 0, [], [])) + b"\n"
    while True:
        with (
            contextlib.suppress(ConnectionRefusedError),
            socket.create_connection(split_address(address)) as connection,
            connection.makefile("rb") as reader,
        ):
            while True:
                sent_at_s = read_clock_s()
                connection.sendall(line)
                reply = msgspec.json.decode(reader.readline(), type=Reply)
                round_trip_s = read_clock_s() - sent_at_s
                samples.append((sent_at_s, round_trip_s, reply.clock_s - sent_at_s - round_trip_s / 2))
                if reply.is_finished:
                    return
                time.sleep(BATCH_INTERVAL_S)
        time.sleep(BATCH_INTERVAL_S)


def convert_times(times_s: list[float], samples: list[ClockSample]) -> list[float]:
    """Each offset is that of the shortest nearby round trip."""
    half_count = CLOCK_SAMPLE_COUNT // 2
    offsets_s = [
        min(samples[max(index - half_count, 0) : index + half_count], key=lambda sample: sample[1])[2]
        for index in range(len(samples) + 1)
    ]
    return [round(time_s + offsets_s[bisect_left(samples, (time_s,))], 5) for time_s in times_s]


class DaemonCounters:
    """Sums CPU and run-queue time by kind, over etcd's threads and the other daemons' main threads."""

    def __init__(self) -> None:
        self._threads: dict[Path, tuple[str, int]] = {}  # The kind and the descriptor, by schedstat file.
        self._previous_values: dict[Path, list[int]] = {}
        self._totals_s = Counter({f"{kind} {name}": 0 for kind in DAEMON_KINDS for name in ("cpu", "queue")})

    def scan_processes(self) -> None:
        for directory in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):  # It has exited.
                command = (directory / "cmdline").read_text().replace("\0", " ")
                for kind in (kind for kind in DAEMON_KINDS if re.search(KIND_PATTERNS[kind], command)):
                    paths = directory.glob("task/*/schedstat" if kind == "etcd" else "schedstat")
                    for path in set(paths) - self._threads.keys():
                        self._threads[path] = kind, os.open(path, os.O_RDONLY)

    def read_totals(self) -> Counter[str]:
        for path, (kind, descriptor) in self._threads.items():
            with contextlib.suppress(ProcessLookupError):
                values = list(map(int, os.pread(descriptor, 64, 0).split()))
                previous, self._previous_values[path] = self._previous_values.get(path, values), values
                self._totals_s[f"{kind} cpu"] += (values[0] - previous[0]) / 1e9
                self._totals_s[f"{kind} queue"] += (values[1] - previous[1]) / 1e9
        return self._totals_s


def read_cpu_pressure_s() -> float:
    """Return the time in which a thread has waited for a core, or NaN if the kernel does not count it."""
    with contextlib.suppress(OSError):
        return int(Path("/proc/pressure/cpu").read_text().split()[4].removeprefix("total=")) / 1e6
    return math.nan


def record_machine(options: argparse.Namespace) -> bool:
    gc.disable()
    clock_samples: list[ClockSample] = []
    clock_thread = start_thread(lambda: sample_clock(options.collector, clock_samples))
    while not clock_samples and not clock_thread.done():
        time.sleep(BATCH_INTERVAL_S)
    watcher = ProbeWatcher(options.evidence_directory / "nodes") if options.evidence_directory else None
    with contextlib.suppress(PermissionError):  # Its own waits for a core would count as the nodes' time.
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    daemons, sample_at_s, scan_at_s = DaemonCounters(), 0.0, math.inf if watcher else 0.0
    columns: dict[str, list[float]] = {}
    closed_at_s: dict[str, float] = {}
    dead_at_s: dict[str, float] = {}  # By "NODE OWNER" of the command that followed.
    while not clock_thread.done():
        time.sleep(POLL_INTERVAL_S if watcher else options.interval)
        now_s = read_clock_s()
        for node, mask, name in watcher.iterate_events() if watcher else ():
            if node and mask == IN_CLOSE_WRITE and name.startswith(b"pilot:"):
                closed_at_s[node] = now_s
            elif node in closed_at_s and mask == IN_CREATE and name.startswith(b"urgent:"):
                dead_at_s[f"{node} {name.decode().partition('@')[0]}"] = closed_at_s[node]
        if now_s >= scan_at_s:
            daemons.scan_processes()
            scan_at_s = now_s + SCAN_INTERVAL_S
        if now_s >= sample_at_s:
            counters = {**read_machine_counters(options.interface), **daemons.read_totals()}
            counters |= {"pressure": read_cpu_pressure_s(), "recorder cpu": time.process_time()}
            for counter, value in counters.items():
                columns.setdefault(counter, []).append(round(value, 5))
            sample_at_s = now_s + options.interval
    clock_thread.result()
    os.sched_setscheduler(0, os.SCHED_OTHER, os.sched_param(0))
    columns["time_s"] = convert_times(columns["time_s"], clock_samples)
    recording = {
        "core_count": len(os.sched_getaffinity(0)),
        "round_trips_s": [round(round_trip_s, 5) for _, round_trip_s, _ in clock_samples],
        "dead_at_s": dict(zip(dead_at_s, convert_times([*dead_at_s.values()], clock_samples), strict=True)),
        "columns": columns,
    }
    options.output.write_bytes(gzip.compress(json.dumps(recording).encode(), compresslevel=6))
    return True


if __name__ == "__main__":
    parser = create_parser(__doc__)
    parser.add_argument("--collector", required=True, metavar="HOST:PORT", help="the same as for scale.py")
    parser.add_argument("--evidence-directory", type=Path, help="on a compute machine: that of node_host.py")
    parser.add_argument("--interface", default="eth0", help="the network interface whose bytes it counts")
    parser.add_argument("--interval", type=float, default=0.005, help="seconds between two samples")
    parser.add_argument("--output", type=Path, required=True, help="a new file, of JSON compressed with gzip")
    run_main(lambda: record_machine(parser.parse_args()))
