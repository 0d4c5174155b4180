"""Which of an attempt's processes get the signal of a notice.

A handler needs its helpers to write a checkpoint, so even the target "all" spares two kinds: the server of a
FUSE mount, such as that of a container's image, and a process without a handler that reads a handler's pipe.
"""

import contextlib
import os
import signal
import stat
from dataclasses import dataclass

from nodelease.agent.containment.process_table import Process, send_signal

STOP_TIMEOUT_S = 0.1

_FUSE_DEVICE = "/dev/fuse"
_STOP_SIGNALS = (signal.SIGSTOP, signal.SIGTSTP, signal.SIGTTIN, signal.SIGTTOU)  # SIGCONT discards them.


@dataclass(frozen=True, slots=True)
class Notice:
    signal_number: int
    stopping_pids: set[int]  # Main processes that have been sent SIGSTOP, and not yet the signal.
    processes: dict[int | None, list[Process]]  # By attempt tag. Empty for the target "main".
    timeout_at_s: float

    def signal_processes(self, main_pid: int, tag: int) -> list[int]:
        """Signal and continue one attempt. Return the pids that may write a checkpoint after its main one."""
        signalled_pids, awaited_pids = _select_processes(
            main_pid, self.processes.get(tag, []), self.signal_number
        )
        signals = [(pid, self.signal_number) for pid in signalled_pids]
        signals.insert(0 if self.signal_number in _STOP_SIGNALS else len(signals), (main_pid, signal.SIGCONT))
        for pid, signal_number in signals:
            send_signal(pid, signal_number)
        return awaited_pids


def _select_processes(
    main_pid: int, processes: list[Process], signal_number: int
) -> tuple[list[int], list[int]]:
    """Return the pids to signal, of which a negative one is a process group, and the pids to await."""
    targets = {each.pid: _read_descriptor_targets(each) for each in processes if len(processes) > 1}
    spared_pids = {pid for pid in targets if pid != main_pid and _FUSE_DEVICE in targets[pid].values()}
    candidates = [each for each in processes if each.pid not in spared_pids]
    writers = [each for each in candidates if each.handled_signals >> (signal_number - 1) & 1]
    readers = [each for each in candidates if each.pid != main_pid and each not in writers]
    for writer in writers:  # It grows, along a pipeline.
        pipes = _select_written_pipes(writer, targets[writer.pid]) if readers else set()
        helpers = [reader for reader in readers if targets[reader.pid].get("0") in pipes]
        readers = [reader for reader in readers if reader not in helpers]
        spared_pids.update(helper.pid for helper in helpers)
        writers += helpers
    members = {each.pid for each in processes if each.group_id == main_pid}
    other_pids = [each.pid for each in processes if each.pid not in spared_pids and each.pid != main_pid]
    # Only a signal to the group also reaches a process that was forked after `processes` were listed.
    if main_pid in members and not members & spared_pids:
        signalled_pids = [-main_pid, *(pid for pid in other_pids if pid not in members)]
    else:
        signalled_pids = [main_pid, *other_pids]
    return signalled_pids, [each.pid for each in writers if each.pid != main_pid]


def _read_descriptor_targets(process: Process) -> dict[str, str]:
    targets = {}
    with contextlib.suppress(OSError):
        for name in os.listdir(f"/proc/{process.proc_pid}/fd"):
            with contextlib.suppress(OSError):
                targets[name] = os.readlink(f"/proc/{process.proc_pid}/fd/{name}")
    return targets


def _select_written_pipes(process: Process, targets: dict[str, str]) -> set[str]:
    pipes = set()
    for name, target in targets.items():
        with contextlib.suppress(OSError):
            if (
                target.startswith("pipe:")
                and os.lstat(f"/proc/{process.proc_pid}/fd/{name}").st_mode & stat.S_IWUSR
            ):
                pipes.add(target)
    return pipes
