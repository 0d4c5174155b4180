"""The CPUs, GPUs and memory that the running steps of a script use. A further step waits for its share.

Each `srun` has a file in the script's directory, which it keeps locked until it exits.
"""

import contextlib
import fcntl
import math
import os
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from pathlib import Path

import msgspec
from msgspec import Struct

MIN_POLL_INTERVAL_S, MAX_POLL_INTERVAL_S = 0.01, 0.5
WAIT_NOTICE_S = 30.0


class Share(Struct):
    """A step's part of one node."""

    node: str
    cpu_count: int
    gpu_indices: list[int]
    memory_mb: int


class StepEntry(Struct):
    pid: int
    shares: list[Share]


class Usage:
    def __init__(self, entries: list[StepEntry]) -> None:
        self.cpu_counts, self.memory_mb = Counter[str](), Counter[str]()
        self.gpu_indices: defaultdict[str, set[int]] = defaultdict(set)
        for share in (share for entry in entries for share in entry.shares):
            self.cpu_counts[share.node] += share.cpu_count
            self.memory_mb[share.node] += share.memory_mb
            self.gpu_indices[share.node].update(share.gpu_indices)


def read_entries(directory: Path) -> list[StepEntry]:
    with _lock_table(directory):
        return _read_entries(directory)


def add_step(
    directory: Path, select_shares: Callable[[Usage], list[Share] | None], *, is_overlapping: bool
) -> tuple[int, list[Share]]:
    """Wait until `select_shares` returns some, and return them after the step's id."""
    interval_s, notice_at_s = MIN_POLL_INTERVAL_S, time.monotonic() + WAIT_NOTICE_S
    while True:
        with _lock_table(directory) as counter:
            if shares := select_shares(Usage([] if is_overlapping else _read_entries(directory))):
                step_id = os.fstat(counter).st_size
                os.ftruncate(counter, step_id + 1)
                descriptor = os.open(directory / f"{step_id}.step", os.O_WRONLY | os.O_CREAT, 0o600)
                fcntl.flock(descriptor, fcntl.LOCK_EX)
                os.write(
                    descriptor, msgspec.json.encode(StepEntry(os.getpid(), [] if is_overlapping else shares))
                )
                return step_id, shares
        time.sleep(interval_s)
        if time.monotonic() > notice_at_s:
            notice_at_s = math.inf
            print("srun: waiting for other steps to end; --overlap would share their nodes", file=sys.stderr)
        interval_s = min(1.2 * interval_s, MAX_POLL_INTERVAL_S)


@contextlib.contextmanager
def _lock_table(directory: Path) -> Iterator[int]:
    """Yield the descriptor of the lock file, whose size is the number of steps so far."""
    os.makedirs(directory, 0o700, exist_ok=True)
    with open(directory / "steps", "ab") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        yield file.fileno()


def _read_entries(directory: Path) -> list[StepEntry]:
    entries = []
    for path in directory.glob("*.step"):
        with path.open("r+b") as file:
            try:
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                entries.append(msgspec.json.decode(file.read(), type=StepEntry))
            else:
                path.unlink()
    return entries
