"""A local cluster that exists for one run."""

import contextlib
import shutil
import signal
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from nodelease.local.cluster import LocalCluster
from nodelease.local.state_directory import StateDirectory
from nodelease.protocol.errors import NodeleaseError
from nodelease.verify.evidence import find_memory_directory

_EXIT_SIGNALS = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP)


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
            tempfile.TemporaryDirectory(prefix="nodelease-", dir=find_memory_directory() or directory)
        )
        cluster = stack.enter_context(_create_cluster(directory / "cluster", node_count, slots, **options))
        stack.callback(ignore_signals)
        yield cluster, Path(evidence_parent, "evidence")


def _create_cluster(path: Path, node_count: int, slots: int, **options: Any) -> LocalCluster:
    """If the start fails, move its logs out of `path`, and name their new directory in the error."""
    try:
        return LocalCluster.create(path, node_count, slots, **options)
    except NodeleaseError as error:
        log_directory = StateDirectory(path).log_directory
        if str(log_directory) not in str(error):
            raise
        kept_directory = shutil.move(log_directory, tempfile.mkdtemp(prefix="nodelease-failed-"))
        raise type(error)(str(error).replace(str(log_directory), str(kept_directory))) from None
