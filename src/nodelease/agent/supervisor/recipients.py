"""Selects the processes of one attempt that get the signal of a notice.

The selection decides only whether a checkpoint is saved. No exit code is trusted because of it.
"""

import contextlib
import os
import signal
from collections import defaultdict
from typing import NamedTuple

from nodelease.agent.containment.process_table import Process
from nodelease.launch.descriptors import list_pipe_ends
from nodelease.linux import (
    get_status_field,
    iterate_descendants,
    list_proc_directory,
    open_proc_path,
    read_proc_file,
    read_proc_link,
)
from nodelease.protocol.message import SignalTarget


class Selection(NamedTuple):
    recipients: list[Process]
    awaited: list[Process]  # They may write a checkpoint after the main process has exited.


def select_recipients(
    target: SignalTarget, signal_number: int, main_pid: int, processes: list[Process], *, is_main_ours: bool
) -> Selection:
    """`target` is not "main". With `is_main_ours`, that process is a step server, and so no handler."""
    if target == "auto":
        processes = [each for each in processes if each.pid == main_pid or not _is_fuse_server(each)]
    masks = {each: _read_handled_mask(each, signal_number) for each in processes}
    handlers = [each for each in processes if _has_signal(masks[each], signal_number)]
    if target != "auto":
        return Selection(handlers if target == "handlers" else processes, handlers)
    survivors = {each for each in handlers if not _is_cleanup_mask(masks[each])}
    helpers = _select_helpers(
        {each for each in survivors if not (is_main_ours and each.pid == main_pid)},
        [each for each in processes if each.pid != main_pid and each not in survivors],
    )
    return Selection([each for each in processes if each not in helpers], list({*handlers, *helpers}))


def select_container_processes(launcher_pid: int, processes: list[Process]) -> list[Process]:
    """Return those with another root or mount namespace than the launcher's, with their main process first.

    The result is empty if the launcher has executed the program itself, or has not started it yet.
    """
    launcher = next((each for each in processes if each.pid == launcher_pid), None)
    if launcher is None:
        return []
    launcher_view, launcher_program = _identify_process(launcher)
    members = []
    for process in processes:
        view, program = _identify_process(process)
        if view not in (launcher_view, None) and program != launcher_program and not _is_fuse_server(process):
            members.append(process)  # The launcher's own program is the init of a PID namespace.
    indices = {proc_pid: index for index, proc_pid in enumerate(iterate_descendants(launcher.proc_pid))}
    return sorted(members, key=lambda each: indices.get(each.proc_pid, len(indices)))


def _identify_process(process: Process) -> tuple[object, object]:
    """Return the identities of its view of the file systems and of its program, if they are readable."""
    try:
        namespace, root, program = (
            _read_inode(f"{process.proc_pid}/{name}") for name in ("ns/mnt", "root", "exe")
        )
    except OSError:
        return None, None
    return (namespace, root), program


def _read_inode(proc_path: str) -> tuple[int, int]:
    descriptor = open_proc_path(proc_path, os.O_PATH)
    try:
        status = os.fstat(descriptor)
    finally:
        os.close(descriptor)
    return status.st_dev, status.st_ino


def _select_helpers(handlers: set[Process], others: list[Process]) -> set[Process]:
    """Return those of `others` that read a handler's anonymous pipe, and so on along a pipeline.

    A descendant of the writer may read it on any descriptor, as a process pool does. For other processes, it
    must be the standard input. A shell often only holds a named pipe open for a writer that the signal kills,
    so a spared reader of that would finish on a truncated input.
    """
    readers: defaultdict[str, list[tuple[Process, bool]]] = defaultdict(list)
    for process in others if handlers else ():
        with contextlib.suppress(OSError):
            for end in list_pipe_ends(process.proc_pid):
                if end.is_readable and not end.is_named:
                    readers[end.name].append((process, end.descriptor == 0))
    helpers: set[Process] = set()
    writers = list(handlers)
    while writers and readers:
        writer = writers.pop()
        with contextlib.suppress(OSError):
            outputs = {end.name for end in list_pipe_ends(writer.proc_pid) if not end.is_readable}
            matches = [match for name in outputs for match in readers.get(name, ())]
            descendants = set(iterate_descendants(writer.proc_pid)) if matches else set()
            for reader, is_pipeline in matches:
                if reader not in helpers and (is_pipeline or reader.proc_pid in descendants):
                    helpers.add(reader)
                    writers.append(reader)
    return helpers


def _read_handled_mask(process: Process, signal_number: int) -> int:
    """Return the signals that it catches or blocks. sigwait(3) unblocks its signals while it waits."""
    status, mask = read_proc_file(f"{process.proc_pid}/status"), 0
    for text in (*get_status_field(status, b"SigCgt"), *get_status_field(status, b"SigBlk")):
        mask |= int(text, 16)
    return mask | (b"sigtimedwait" in read_proc_file(f"{process.proc_pid}/wchan")) << (signal_number - 1)


def _has_signal(mask: int, signal_number: int) -> bool:
    return bool(mask >> (signal_number - 1) & 1)


def _is_cleanup_mask(mask: int) -> bool:
    """A filter such as `gzip` catches every fatal signal, only to delete its files before it dies.

    Sparing its reader would let that finish on a truncated input. A shell or a runtime, which may run a real
    handler, also catches SIGCHLD.
    """
    return _has_signal(mask, signal.SIGXCPU) and not _has_signal(mask, signal.SIGCHLD)


def _is_fuse_server(process: Process) -> bool:
    """Such as that of a container's image, which the handlers need until they have exited."""
    directory = f"{process.proc_pid}/fd"
    with contextlib.suppress(OSError):
        return any(
            read_proc_link(f"{directory}/{name}") == "/dev/fuse" for name in list_proc_directory(directory)
        )
    return False
