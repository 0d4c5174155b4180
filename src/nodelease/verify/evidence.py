"""The directory in which probes leave their evidence.

records.jsonl           one `Record` for each line, in the order of the appends
records.N.jsonl         the same, for each further group of `nodes_per_file` nodes
nodes/NODE/records      a hard link to the one of these files that has the node's records
nodes/NODE/OWNER@EPOCH  every process of that ownership holds a shared lock on it
nodes/NODE/current      the first line is the ownership that started a process last
tasks/OWNER.TASK_ID     every process of an attempt holds an exclusive lock on it
wakeup, finished        a FIFO and a marker that end all probes early

The directory lives for one run and is read by the version that wrote it.
"""

import fcntl
import os
import platform
import re
import shutil
import threading
from collections.abc import Iterable, Mapping
from importlib import resources
from pathlib import Path
from typing import Literal

import msgspec
from msgspec import Struct

from nodelease.protocol.errors import NodeleaseError

CLOCK_RESOLUTION_S = 1e-6  # Of the times in the records, which are readings of `read_clock_s()`.
STORM_NODES_PER_FILE = 16  # The `nodes_per_file` of a large cluster on one machine.
# By architecture. Perl's own clock module would double the cost of a probe, and minimal systems lack it.
_CLOCK_GETTIME_SYSCALLS = {"x86_64": 228, "aarch64": 113, "riscv64": 113, "ppc64le": 246, "s390x": 260}

Variant = Literal["plain", "ignores_sigterm", "exits_on_sigterm", "leaves_daemon", "fails"]
RecordKind = Literal["start", "loaded", "end", "signal", "overlap", "concurrent_attempt"]
TaskKey = tuple[str, int]  # (owner, task id)

VARIANT_WEIGHTS: Mapping[Variant, float] = {
    "plain": 0.75,
    "ignores_sigterm": 0.08,
    "exits_on_sigterm": 0.08,
    "leaves_daemon": 0.07,
    "fails": 0.02,
}
# SIGKILL can end an append at a page boundary. A cut record of a violation remains, and fails the decoding.
_CUT_RECORD_PATTERN = re.compile(rb'^(?:\[(?!"[oc])[^\[\n]*)+(?=\[")', re.MULTILINE)
_MEMORY_DIRECTORY = "/dev/shm"
_MIN_FREE_BYTES = 2**30


def find_memory_directory() -> str | None:
    """Return a directory in which the probes' writes do not add to the store's file system journal."""
    if os.access(_MEMORY_DIRECTORY, os.W_OK) and shutil.disk_usage(_MEMORY_DIRECTORY).free > _MIN_FREE_BYTES:
        return _MEMORY_DIRECTORY
    return None


class Record(Struct, array_like=True, frozen=True, gc=False):
    kind: RecordKind
    time_s: float
    node: str
    owner: str
    epoch: int
    task_id: int  # -1 for an urgent or batch command.
    attempt: int
    detail: str  # start: NODELEASE_OWNER. end: the exit code. overlap: the other ownership.


class Execution(Struct, gc=False):
    """One run of the probe. Without `ended_at_s` it is still running, or it was killed."""

    node: str
    owner: str
    epoch: int
    task_id: int
    attempt: int
    started_at_s: float
    ended_at_s: float | None = None
    exit_code: int | None = None
    is_signalled: bool = False
    is_loaded: bool = False  # A heavy probe has touched all of its memory.
    signalled_at_s: float | None = None  # Of the latest signal record.

    @property
    def is_task(self) -> bool:
        return self.task_id >= 0


class Evidence:
    """Creates the directory, and indexes the records. `read_new_records` is safe in any thread.

    Appends to one file take one lock. On a starved machine, thousands of probes queue there for seconds after
    they have read the time of their record. `nodes_per_file` bounds that queue.
    """

    def __init__(self, directory: Path, nodes: Iterable[str], nodes_per_file: int | None = None) -> None:
        missing_programs = [name for name in ("perl", "setsid") if shutil.which(name) is None]
        if missing_programs:
            raise NodeleaseError(f"the probe needs {missing_programs} on PATH; install perl and util-linux")
        if (machine := platform.machine()) not in _CLOCK_GETTIME_SYSCALLS:
            raise NodeleaseError(f"the probe runs on {list(_CLOCK_GETTIME_SYSCALLS)}, not on {machine=}")
        self.directory = directory.absolute()
        self.records: list[Record] = []
        self.executions: list[Execution] = []
        self.executions_by_owner: dict[str, list[Execution]] = {}
        self.executions_by_node: dict[str, list[Execution]] = {node: [] for node in nodes}
        self.completed_task_ids: dict[str, set[int]] = {}
        self._open_executions: dict[tuple[str, str, int, int, int], Execution] = {}
        self.command_prefix = (
            str(shutil.which("perl")),
            str(self.directory / "probe.pl"),
            str(_CLOCK_GETTIME_SYSCALLS[machine]),
            str(self.directory),
        )
        self._lock = threading.Lock()
        (self.directory / "tasks").mkdir(parents=True)
        (records_path := self.directory / "records.jsonl").touch()
        self._offsets = {records_path: 0}
        for index, node in enumerate(self.executions_by_node):
            if nodes_per_file and index and index % nodes_per_file == 0:
                (records_path := self.directory / f"records.{len(self._offsets)}.jsonl").touch()
                self._offsets[records_path] = 0
            (self.directory / "nodes" / node).mkdir(parents=True)
            (self.directory / "nodes" / node / "current").touch()
            (self.directory / "nodes" / node / "records").hardlink_to(records_path)
        (self.directory / "probe.pl").write_text(
            resources.files(__package__).joinpath("probe.pl").read_text()
        )
        os.mkfifo(self.directory / "wakeup")
        self._wakeup_descriptor = os.open(self.directory / "wakeup", os.O_RDWR | os.O_NONBLOCK)

    def close(self) -> None:
        os.close(self._wakeup_descriptor)

    def create_command(
        self, owner: str, duration_s: float, variant: Variant = "plain", *, memory_mb: int = 0
    ) -> tuple[str, ...]:
        """With `memory_mb` the probe is heavy: it touches that much, burns a core and prints 40 KiB/s."""
        load = [str(memory_mb)] if memory_mb else []
        return (*self.command_prefix, owner, variant, f"{max(duration_s, 0.001):.3f}", *load)

    def finish_probes(self) -> None:
        """Make every running and future probe complete without waiting for its duration."""
        (self.directory / "finished").touch()
        os.write(self._wakeup_descriptor, b"\n")  # No probe reads it, so the FIFO stays readable.

    def is_ownership_alive(self, node: str, owner: str, epoch: int) -> bool:
        """Return whether a probe of this ownership, or a descendant of one, exists."""
        node_directory = self.directory / "nodes" / node
        mutex_descriptor = os.open(node_directory, os.O_RDONLY)
        try:
            fcntl.flock(mutex_descriptor, fcntl.LOCK_EX)  # A probe must not mistake this test for a process.
            with (node_directory / f"{owner}@{epoch}").open("rb") as lock_file:
                fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                fcntl.flock(lock_file, fcntl.LOCK_UN)
        except BlockingIOError:
            return True
        except FileNotFoundError:
            return False
        finally:
            os.close(mutex_descriptor)
        return False

    def read_new_records(self) -> None:
        with self._lock:
            for path, offset in self._offsets.items():
                if path.stat().st_size == offset:
                    continue
                with path.open("rb") as records_file:
                    records_file.seek(offset)
                    data = records_file.read()
                data = data[: data.rfind(b"\n") + 1]
                self._offsets[path] += len(data)
                for record in msgspec.json.Decoder(Record).decode_lines(_CUT_RECORD_PATTERN.sub(b"", data)):
                    self.add_record(record)

    def add_record(self, record: Record) -> None:
        self.records.append(record)
        key = (record.node, record.owner, record.epoch, record.task_id, record.attempt)
        if record.kind == "start":
            execution = self._open_executions[key] = Execution(*key, record.time_s)
            self.executions.append(execution)
            self.executions_by_owner.setdefault(record.owner, []).append(execution)
            self.executions_by_node[record.node].append(execution)
        elif record.kind == "end":
            self._open_executions[key].ended_at_s = record.time_s
            self._open_executions[key].exit_code = int(record.detail)
            self.completed_task_ids.setdefault(record.owner, set()).add(record.task_id)
        elif record.kind == "loaded":
            self._open_executions[key].is_loaded = True
        elif record.kind == "signal":
            self._open_executions[key].is_signalled = True
            self._open_executions[key].signalled_at_s = record.time_s

    def count_running_tasks(self, node: str) -> int:
        """Return the attempts without an end record in the latest ownership of `node`."""
        running_count = 0
        executions = self.executions_by_node[node]
        for execution in reversed(executions):
            if execution.epoch != executions[-1].epoch:
                break
            running_count += execution.is_task and execution.ended_at_s is None
        return running_count

    def group_attempts(self) -> dict[TaskKey, list[Execution]]:
        """Order them by their start, because the records of separate machines arrive in batches."""
        attempts: dict[TaskKey, list[Execution]] = {}
        for execution in sorted(self.executions, key=lambda execution: execution.started_at_s):
            if execution.is_task:
                attempts.setdefault((execution.owner, execution.task_id), []).append(execution)
        return attempts
