"""Which of an attempt's processes get the signal of a notice whose target is "all".

A handler needs its helpers to write a checkpoint, so two kinds get no signal: the server of a FUSE mount,
such as that of a container's image, and a process without a handler that reads a handler's pipe.
"""

import contextlib
import os
import stat
from dataclasses import dataclass

from nodelease.agent.containment.process_table import Process, send_signal

_FUSE_DEVICE = "/dev/fuse"


@dataclass(frozen=True, slots=True)
class NoticePlan:
    signalled_pids: list[int]  # A negative one is a process group.
    awaited_pids: list[int]  # They may still write the checkpoint after the main process has ended.

    def send_signals(self, signal_number: int) -> None:
        for pid in self.signalled_pids:
            send_signal(pid, signal_number)


def plan_notice(main_pid: int, processes: list[Process], signal_number: int) -> NoticePlan:
    """`processes` are those of one attempt."""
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
    return NoticePlan(signalled_pids, [each.pid for each in writers if each.pid != main_pid])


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
