"""Observes one request at a time from a process of its own, through inotify and /proc.

Every probe holds the file of its ownership open, so the last close of that file is the death of a node's last
victim, and its creation is the start of the command.
"""

import contextlib
import ctypes
import math
import multiprocessing
import os
import resource
import struct
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field
from multiprocessing.connection import Connection
from pathlib import Path
from typing import NamedTuple

from nodelease.local.cluster import LocalCluster
from nodelease.protocol.clock import read_clock_s

MEASURED_FRACTION = 0.9  # The shares of time count until this fraction of the nodes has started the command.
POLL_INTERVAL_S = 0.001
IN_CLOSE_WRITE, IN_CREATE = 0x8, 0x100
INOTIFY_EVENT = struct.Struct("iIII")
CPU_COLUMNS = {"idle": 4, "iowait": 5, "softirq": 7, "steal": 8}  # Of /proc/stat.
DISK_PATHS = [path.with_name("stat") for path in Path("/sys/block").glob("*/device")]
KTHREADD_PID = 2
SPARE_DESCRIPTOR_COUNT = 16
OTHER_NODES = "other nodes"


class Thread(NamedTuple):
    kind: str
    path: str  # Of its schedstat.
    descriptor: int | None  # An open file is faster to read, but a node has about 14 threads.


class Daemon(NamedTuple):
    kind: str
    name: str
    pid: int


@dataclass
class Observation:
    """The counters are increases from the first send until `MEASURED_FRACTION` of the starts."""

    machine: Counter[str] = field(default_factory=Counter)
    cpu_s: Counter[str] = field(default_factory=Counter)  # By kind of process, as is the next.
    queue_s: Counter[str] = field(default_factory=Counter)
    read_s: float = 0.0  # How long the taken nodes' counters took to read.
    is_real_time: bool = False
    # By node. The counters are until the last start.
    dead_at_s: dict[str, float] = field(default_factory=dict)
    node_cpu_s: Counter[str] = field(default_factory=Counter)
    node_queue_s: Counter[str] = field(default_factory=Counter)


def read_machine_counters(interface: str = "lo") -> dict[str, float]:
    cores = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = [row for row in map(str.split, Path("/proc/stat").read_text().splitlines()) if row[0] in cores]
    counters = {
        name: sum(int(row[column]) for row in rows) / os.sysconf("SC_CLK_TCK")
        for name, column in CPU_COLUMNS.items()
    }
    counters["time_s"] = read_clock_s()
    interfaces = dict(line.strip().split(":") for line in Path("/proc/net/dev").read_text().splitlines()[2:])
    counters["sent_bytes"] = int(interfaces[interface].split()[8])
    disks = [path.read_text().split() for path in DISK_PATHS]
    counters["written_bytes"] = 512 * sum(int(disk[6]) for disk in disks)
    counters["disk_wait_s"] = sum(int(disk[10]) for disk in disks) / 1000
    return counters


def open_threads(kind: str, pid: int) -> Iterator[Thread]:
    """Yield the threads of `pid`. A node and the kernel include their descendants, other than tasks."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # It has exited.
        if kind == "child":
            with open(f"/proc/{pid}/comm") as file:
                kind = "supervisor" if file.read() == "nodelease-super\n" else "helpers"
        for thread_id in os.listdir(f"/proc/{pid}/task"):
            path = f"/proc/{pid}/task/{thread_id}/schedstat"
            descriptor = os.open(path, os.O_RDONLY)
            is_kept = descriptor + SPARE_DESCRIPTOR_COUNT < os.sysconf("SC_OPEN_MAX")
            yield Thread(kind, path, descriptor if is_kept else os.close(descriptor))
            if kind in ("agent", "helpers", "kernel", "etcd"):
                with open(f"/proc/{pid}/task/{thread_id}/children") as file:
                    child_pids = list(map(int, file.read().split()))
                for child_pid in child_pids:
                    yield from open_threads(kind if kind in ("kernel", "etcd") else "child", child_pid)


def read_threads(threads: list[Thread]) -> list[bytes]:
    """A thread that has exited has an empty value."""
    values = []
    for thread in threads:
        try:
            if thread.descriptor is None:
                values.append(Path(thread.path).read_bytes())
            else:
                values.append(os.pread(thread.descriptor, 64, 0))
        except (FileNotFoundError, ProcessLookupError):
            values.append(b"")
    return values


def iterate_increases(
    threads: list[Thread], before: list[bytes], after: list[bytes]
) -> Iterator[tuple[str, float, float]]:
    """Yield each surviving thread's kind, its CPU time and its time in a run queue."""
    for thread, old, new in zip(threads, map(bytes.split, before), map(bytes.split, after), strict=True):
        if old and new:
            yield thread.kind, (int(new[0]) - int(old[0])) / 1e9, (int(new[1]) - int(old[1])) / 1e9


class ProbeWatcher:
    def __init__(self, nodes_directory: Path) -> None:
        libc = ctypes.CDLL(None, use_errno=True)
        self._descriptor = libc.inotify_init1(os.O_NONBLOCK)
        self._nodes = {
            libc.inotify_add_watch(self._descriptor, bytes(path), IN_CLOSE_WRITE | IN_CREATE): path.name
            for path in nodes_directory.iterdir()
        }
        if -1 in self._nodes:
            raise OSError(ctypes.get_errno(), f"inotify cannot watch the nodes in {nodes_directory}")

    def iterate_events(self) -> Iterator[tuple[str | None, int, bytes]]:
        """Yield the node, the mask and the file's name of each pending event."""
        with contextlib.suppress(BlockingIOError):
            while True:
                data, offset = os.read(self._descriptor, 2**16), 0
                while offset < len(data):
                    watch, mask, _, length = INOTIFY_EVENT.unpack_from(data, offset)
                    offset += INOTIFY_EVENT.size + length
                    yield self._nodes.get(watch), mask, data[offset - length : offset]


def observe_request(
    pipe: Connection, watcher: ProbeWatcher, daemons: list[Daemon], node_count: int
) -> Observation:
    """Send a message when the request may be sent, and return after the next message from `pipe`."""
    threads = {daemon.name: list(open_threads(daemon.kind, daemon.pid)) for daemon in daemons}
    nodes = [daemon.name for daemon in daemons if daemon.kind == "agent"]
    heads = [daemon.name for daemon in daemons if daemon.kind != "agent"]
    observation, started_nodes = Observation(), []

    def read_daemons(names: list[str]) -> dict[str, list[bytes]]:
        return {name: read_threads(threads[name]) for name in names}

    def wait_for_starts(count: int) -> None:
        while len(started_nodes) < count and not pipe.poll(POLL_INTERVAL_S):
            for node, mask, name in watcher.iterate_events():
                if node and mask == IN_CREATE and name.startswith(b"urgent:"):
                    started_nodes.append(node)
                elif node and mask == IN_CLOSE_WRITE and name.startswith(b"pilot:"):
                    observation.dead_at_s[node] = read_clock_s()

    list(watcher.iterate_events())
    with contextlib.suppress(PermissionError):  # Its own waits for a core would count as the nodes' time.
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
        observation.is_real_time = True
    began_at_s = read_clock_s()
    before, machine_before = read_daemons(nodes + heads), read_machine_counters()
    pipe.send(None)
    wait_for_starts(math.ceil(MEASURED_FRACTION * node_count))
    machine_after = read_machine_counters()
    after = read_daemons(heads + [node for node in nodes if node in observation.dead_at_s])
    observation.read_s = read_clock_s() - machine_after["time_s"]
    wait_for_starts(node_count)
    final = read_daemons(started_nodes)
    after |= read_daemons([node for node in nodes if node not in after])
    ended_at_s = read_clock_s()
    os.sched_setscheduler(0, os.SCHED_OTHER, os.sched_param(0))
    pipe.recv()

    observation.machine.update({name: machine_after[name] - machine_before[name] for name in machine_after})
    # The other nodes have a steady load, and their counters span a longer time.
    other_nodes, scale = set(nodes) - final.keys(), observation.machine["time_s"] / (ended_at_s - began_at_s)
    for name, daemon_threads in threads.items():
        for kind, cpu_s, queue_s in iterate_increases(daemon_threads, before[name], after[name]):
            kind, factor = (OTHER_NODES, scale) if name in other_nodes else (kind, 1.0)
            observation.cpu_s[kind] += factor * cpu_s
            observation.queue_s[kind] += factor * queue_s
        if name in final:
            for _, cpu_s, queue_s in iterate_increases(daemon_threads, before[name], final[name]):
                observation.node_cpu_s[name] += cpu_s
                observation.node_queue_s[name] += queue_s
        for thread in daemon_threads:
            if thread.descriptor is not None:
                os.close(thread.descriptor)
    return observation


def run_observer(pipe: Connection, nodes_directory: Path, daemons: list[Daemon], node_count: int) -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    watcher = ProbeWatcher(nodes_directory)
    daemons = [*daemons, Daemon("observer", "observer", os.getpid())]
    with contextlib.suppress(EOFError):
        while True:
            pipe.recv()
            pipe.send(observe_request(pipe, watcher, daemons, node_count))


def list_daemons(cluster: LocalCluster) -> list[Daemon]:
    daemons = [Daemon("client", "client", os.getpid())]
    with contextlib.suppress(FileNotFoundError):  # A container shows no kernel threads.
        if Path(f"/proc/{KTHREADD_PID}/comm").read_text() == "kthreadd\n":
            daemons.append(Daemon("kernel", "kernel", KTHREADD_PID))
    for process in cluster.list_processes():
        kinds = {"scheduler": "leader" if process.is_leader else "followers", "store": "etcd"}
        if process.pid and not process.name.startswith("service"):
            daemons.append(Daemon(kinds.get(process.role, process.role), process.name, process.pid))
    return daemons


class StormObserver:
    """The observer's process ends with this one."""

    def __init__(self, cluster: LocalCluster, evidence_directory: Path, node_count: int) -> None:
        self.observations: list[Observation] = []
        context = multiprocessing.get_context("spawn")
        self._pipe, child_pipe = context.Pipe()
        arguments = (child_pipe, evidence_directory / "nodes", list_daemons(cluster), node_count)
        context.Process(target=run_observer, args=arguments, daemon=True).start()
        child_pipe.close()

    @contextlib.contextmanager
    def observe_request(self) -> Iterator[None]:
        """The block sends one request at once, and lasts until its command has started on all nodes."""
        self._pipe.send(None)
        self._pipe.recv()
        yield
        self._pipe.send(None)
        self.observations.append(self._pipe.recv())
