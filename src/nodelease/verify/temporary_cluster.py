"""A local cluster that exists for one run."""

import contextlib
import os
import shutil
import signal
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from nodelease.local.cluster import LocalCluster

_EXIT_SIGNALS = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP)
_MEMORY_DIRECTORY = "/dev/shm"
_MIN_FREE_BYTES = 2**30


@contextlib.contextmanager
def start_temporary_cluster(
    node_count: int, slots: int, **options: Any
) -> Iterator[tuple[LocalCluster, Path]]:
    """Yield the cluster and an unused path for evidence. Only the main thread may call this.

    SIGINT, SIGTERM and SIGHUP raise `KeyboardInterrupt`. No signal interrupts the clean-up.
    """

    def ignore_signals() -> None:
        for signal_number in _EXIT_SIGNALS:
            signal.signal(signal_number, signal.SIG_IGN)

    def raise_interrupt(*_: object) -> None:
        ignore_signals()
        raise KeyboardInterrupt

    with contextlib.ExitStack() as stack:
        for signal_number in _EXIT_SIGNALS:
            stack.callback(signal.signal, signal_number, signal.signal(signal_number, raise_interrupt))
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="nodelease-")))
        evidence_parent = stack.enter_context(
            tempfile.TemporaryDirectory(prefix="nodelease-", dir=_find_memory_directory() or directory)
        )
        cluster = stack.enter_context(
            LocalCluster.create(directory / "cluster", node_count, slots, **options)
        )
        stack.callback(ignore_signals)
        yield cluster, Path(evidence_parent, "evidence")


def _find_memory_directory() -> str | None:
    """Return a directory in which the probes' writes do not add to the store's file system journal."""
    if os.access(_MEMORY_DIRECTORY, os.W_OK) and shutil.disk_usage(_MEMORY_DIRECTORY).free > _MIN_FREE_BYTES:
        return _MEMORY_DIRECTORY
    return None
