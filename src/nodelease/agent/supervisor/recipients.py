"""Selects the processes of one attempt that get the signal of a notice.

The selection decides only whether a checkpoint is saved. No exit code is trusted because of it.
"""

import contextlib
import os
import signal
from collections import defaultdict
from collections.abc import Iterable
from typing import NamedTuple

from nodelease.agent.containment.process_table import Process
from nodelease.launch.descriptors import PipeEnd, read_pipe_end, read_targets
from nodelease.linux import (
    get_status_field,
    iterate_descendants,
    list_proc_directory,
    open_proc_path,
    read_proc_file,
    read_proc_link,
)
from nodelease.protocol.message import SignalTarget

MIN_DESCRIPTOR_LIMIT = 16
_DESCRIPTORS_PER_NOTICE_S = 5000  # Their inspection takes about 3% of the notice.
_MAX_LISTED_TABLE_SIZE = 256  # That of a bash, which uses descriptors 63 and 255.
# They catch every fatal signal, only to delete their files before they die. A mask cannot tell them from a
# program whose runtime catches the same signals.
_CLEANUP_PROGRAMS = ("gzip", "sort", "xz")
# Any other reader of a named pipe may be the program that a shell waits for before it runs its trap.
_FILTER_PROGRAMS = ("bzip2", "cat", "dd", "gzip", "lz4", "pigz", "sort", "tee", "xz", "zstd")


class Selection(NamedTuple):
    recipients: list[Process]
    awaited: list[Process]  # They may write a checkpoint after the main process has exited.


class _Details(NamedTuple):
    program: str
    handled_mask: int
    targets: dict[int, str]  # By descriptor.


def compute_descriptor_limit(notice_s: float, process_count: int) -> int:
    """Return how many descriptors of each of a node's processes the selection may inspect."""
    return max(
        MIN_DESCRIPTOR_LIMIT, int(_DESCRIPTORS_PER_NOTICE_S * min(notice_s, 60) / (process_count or 1))
    )


def select_recipients(
    target: SignalTarget,
    signal_number: int,
    main_pid: int,
    processes: list[Process],
    descriptor_limit: int,
    *,
    is_main_ours: bool,
) -> Selection:
    """`target` is not "main". With `is_main_ours`, that process is a step server, and so no handler."""
    limit = descriptor_limit if target == "auto" else 0
    details = {each: _read_details(each, signal_number, limit) for each in processes}
    processes = [each for each in processes if each.pid == main_pid or not _is_fuse_server(details[each])]
    handlers = [each for each in processes if _has_signal(details[each].handled_mask, signal_number)]
    if target != "auto":
        return Selection(handlers if target == "handlers" else processes, handlers)
    survivors = {each for each in handlers if details[each].program not in _CLEANUP_PROGRAMS}
    writers = {each for each in survivors if not (is_main_ours and each.pid == main_pid)}
    others = [each for each in processes if each.pid != main_pid and each not in survivors]
    readers = _index_readers(others if writers else [], details)
    shells = {each for each in writers if _has_exit_trap(details[each])}
    helpers = _select_helpers(writers - shells, readers, details)
    # Such a shell may die in the middle of its output. A parent, as in `>(cat >out && touch done)`, would
    # take that for complete. Its child still copies what a real handler writes.
    helpers |= {each for each in _select_helpers(shells, readers, details) if not _is_awaiting_child(each)}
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
        # The launcher's own program is the init of a PID namespace.
        is_inside = view not in (launcher_view, None) and program != launcher_program
        if is_inside and not _is_fuse_server(_read_details(process, signal.SIGTERM, MIN_DESCRIPTOR_LIMIT)):
            members.append(process)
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


def _index_readers(
    processes: list[Process], details: dict[Process, _Details]
) -> dict[str, list[tuple[Process, bool]]]:
    """Return, by pipe, its readers among `processes`, each with whether it is a pipeline's next command.

    A shell often only holds a named pipe open for a writer that the signal kills, so only a filter counts as
    its reader.
    """
    readers = defaultdict(list)
    for process in processes:
        program, _, targets = details[process]
        is_filter = program in _FILTER_PROGRAMS
        items = (item for item in targets.items() if is_filter or item[1].startswith("pipe:"))
        for end in _read_pipe_ends(process, items):
            if end.is_readable and not (end.is_named and end.is_writable):
                readers[end.name].append((process, end.descriptor == 0 or end.is_named))
    return readers


def _select_helpers(
    handlers: set[Process], readers: dict[str, list[tuple[Process, bool]]], details: dict[Process, _Details]
) -> set[Process]:
    """Return the readers of a handler's pipe, and so on along a pipeline.

    A descendant of the writer may read it on any descriptor, as a process pool does.
    """
    helpers: set[Process] = set()
    writers = list(handlers)
    while writers and readers:
        writer = writers.pop()
        ends = _read_pipe_ends(
            writer, (item for item in details[writer].targets.items() if item[1] in readers)
        )
        outputs = {end.name for end in ends if not end.is_readable}
        matches = [match for name in outputs for match in readers[name]]
        descendants = set(iterate_descendants(writer.proc_pid)) if matches else set()
        for reader, is_pipeline in matches:
            if reader not in helpers and (is_pipeline or reader.proc_pid in descendants):
                helpers.add(reader)
                writers.append(reader)
    return helpers


def _read_pipe_ends(process: Process, targets: Iterable[tuple[int, str]]) -> list[PipeEnd]:
    with contextlib.suppress(OSError):
        return list(filter(None, (read_pipe_end(process.proc_pid, *item) for item in targets)))
    return []


def _read_details(process: Process, signal_number: int, descriptor_limit: int) -> _Details:
    """The mask has the signals that it catches or blocks. sigwait(3) unblocks its signals while it waits."""
    proc_pid, program, targets = process.proc_pid, "", {}
    status = read_proc_file(f"{proc_pid}/status")
    mask = (b"sigtimedwait" in read_proc_file(f"{proc_pid}/wchan")) << (signal_number - 1)
    for text in (*get_status_field(status, b"SigCgt"), *get_status_field(status, b"SigBlk")):
        mask |= int(text, 16)
    with contextlib.suppress(OSError):
        if descriptor_limit:
            program = os.path.basename(read_proc_link(f"{proc_pid}/exe"))
            descriptors: Iterable[int] = range(descriptor_limit)
            table_size = int(b"".join(get_status_field(status, b"FDSize")) or 0)
            if table_size <= max(descriptor_limit, _MAX_LISTED_TABLE_SIZE):
                descriptors = map(int, list_proc_directory(f"{proc_pid}/fd")[:descriptor_limit])
            targets = read_targets(proc_pid, descriptors)
    return _Details(program, mask, targets)


def _has_signal(mask: int, signal_number: int) -> bool:
    return bool(mask >> (signal_number - 1) & 1)


def _has_exit_trap(details: _Details) -> bool:
    """With an EXIT trap, bash catches every fatal signal, whether or not it has a trap for that."""
    return details.program == "bash" and _has_signal(details.handled_mask, signal.SIGXCPU)


def _is_awaiting_child(process: Process) -> bool:
    return read_proc_file(f"{process.proc_pid}/wchan") == b"do_wait"


def _is_fuse_server(details: _Details) -> bool:
    """Such as that of a container's image, which the handlers need until they have exited."""
    return "/dev/fuse" in details.targets.values()
