"""Sends the signal of a notice to the processes of an init's attempts.

A handler needs its helpers to write a checkpoint, so even the target "all" spares two kinds: the server of a
FUSE mount, such as that of a container's image, and a process without a handler that reads a handler's pipe.
The exit code counts after a warning, so that also spares the processes that write a handler's input, until
that handler has exited.
"""

import contextlib
import os
import re
import signal
from collections import Counter, defaultdict

from nodelease.agent.containment.process_table import (
    Process,
    ProcessTable,
    has_ended,
    is_signal_handled,
    read_thread_states,
    send_signal,
)
from nodelease.agent.containment.supervisor import Supervisor
from nodelease.agent.effects import SignalProcesses
from nodelease.launch.output_filters import find_input_pipes, find_written_targets, list_descriptor_paths
from nodelease.linux import read_proc_file
from nodelease.protocol.attempts import OutcomeKind
from nodelease.protocol.clock import read_clock_s

STOP_TIMEOUT_S = 0.1

_FUSE_DEVICE = "/dev/fuse"
_CLEANUP_PROGRAMS = ("gzip", "sort", "xz")  # They catch a signal only to delete their files before they die.
_PROGRESS_PROGRAMS = ("dd", "xz")  # At `_PROGRESS_SIGNALS`, they only print their progress, and continue.
_PROGRESS_SIGNALS = (signal.SIGUSR1, signal.SIGALRM)
# Any other reader of a named pipe may be the program that a shell waits for before it runs its trap.
_FILTER_PROGRAMS = ("bzip2", "cat", "dd", "gzip", "lz4", "pigz", "sort", "tee", "xz", "zstd")
_DESCRIPTOR_PATH_PATTERN = re.compile(rb"/(?:dev|proc/self)/fd/(\d+)")
_STOP_SIGNALS = (signal.SIGSTOP, signal.SIGTSTP, signal.SIGTTIN, signal.SIGTTOU)  # SIGCONT discards them.

# By the pid of a handler, the processes that write its input, each with the pipe that it writes.
_InputWriters = dict[int, set[tuple[Process, str]]]


class _DeferredSignal:
    """Signals a spared writer once its handlers have exited, since a shell with a trap may wait for it."""

    def __init__(self, input_writers: _InputWriters, signal_number: int) -> None:
        self._input_writers = input_writers
        self._signal_number = signal_number
        self._handler_counts = Counter(each for writers in input_writers.values() for each, _ in writers)

    def handle_exit(self, handler_pid: int) -> None:
        writers = self._input_writers.pop(handler_pid, set())
        self._handler_counts.subtract(each for each, _ in writers)
        # One that has closed its pipe has finished that input, or its pid has been reused.
        for pid in {
            each.pid
            for each, pipe in writers
            if not self._handler_counts[each] and _is_pipe_writer(each, pipe)
        }:
            send_signal(pid, self._signal_number)


class Notice:
    """It stops each main process first. One that exits instead of stopping had finished before its signal.

    The caller reaps children, calls `handle_timeout` at `timeout_at_s`, and `finish` once `stopping_pids`
    is empty.
    """

    def __init__(self, command: SignalProcesses, supervisor: Supervisor, table: ProcessTable) -> None:
        self.stopping_pids: set[int] = set()  # Main processes that have been sent SIGSTOP, and no signal yet.
        self._signal_number = command.signal_number
        self._signal_kind: OutcomeKind | None = None if command.is_warning else "reclaimed"
        self._supervisor = supervisor
        self._process_table = table
        for attempt in list(supervisor.attempts.values()):
            if not supervisor.has_executed(attempt):
                supervisor.kill_attempt(attempt, "reclaimed")
            elif attempt.pid in supervisor.running:
                send_signal(attempt.pid, signal.SIGSTOP)
                self.stopping_pids.add(attempt.pid)
        self._processes = self._group_processes() if command.target == "all" else {}
        self.timeout_at_s = read_clock_s() + STOP_TIMEOUT_S
        supervisor.on_child_change = self._handle_child_change

    def handle_timeout(self) -> None:
        """A runnable process will stop or exit once it gets a core, so the wait for it continues."""
        self._signal_unstopped_processes(may_wait=True)
        self.timeout_at_s = read_clock_s() + STOP_TIMEOUT_S

    def finish(self) -> None:
        self._supervisor.on_child_change = None
        self._signal_unstopped_processes(may_wait=False)

    def _signal_unstopped_processes(self, *, may_wait: bool) -> None:
        """One that is not runnable is blocked in the kernel, was stopped before, or is exiting."""
        for pid in list(self.stopping_pids):
            proc_pid = self._process_table.get_proc_pid(pid)
            if may_wait and b"R" in read_thread_states(proc_pid):
                send_signal(pid, signal.SIGSTOP)  # A SIGCONT from another process discards the earlier one.
            else:
                self.stopping_pids.remove(pid)
                if not has_ended(proc_pid):
                    self._signal_attempt(pid)

    def _handle_child_change(self, pid: int, is_stopped: bool) -> None:
        if pid in self.stopping_pids:
            self.stopping_pids.remove(pid)
            if is_stopped:
                self._signal_attempt(pid)

    def _group_processes(self) -> dict[int | None, list[Process]]:
        """Return the processes by attempt tag."""
        processes: dict[int | None, list[Process]] = {}
        running = self._supervisor.running
        for process in self._process_table.list_processes():
            attempt = running.get(process.pid) or running.get(process.group_id)
            tag = self._process_table.get_attempt_tag(process.proc_pid) if attempt is None else attempt.tag
            processes.setdefault(tag, []).append(process)
        return processes

    def _signal_attempt(self, main_pid: int) -> None:
        """Signal and continue one attempt, and await the processes that may write a checkpoint after it."""
        attempt = self._supervisor.running.get(main_pid)
        if attempt is None or attempt.kill_kind or self._supervisor.collect_answer(attempt):
            send_signal(main_pid, signal.SIGCONT)  # A worker that has answered.
            return
        attempt.signal_kind, signal_number = self._signal_kind, self._signal_number
        processes = self._processes.get(attempt.tag, [])
        if len(processes) > 1:
            signalled_pids, awaited_pids, input_writers = _select_processes(
                main_pid, processes, signal_number, is_warning=self._signal_kind is None
            )
            attempt.on_awaited_exit = _DeferredSignal(input_writers, signal_number).handle_exit
        else:
            is_leader = bool(processes) and processes[0].group_id == main_pid
            signalled_pids, awaited_pids = [-main_pid if is_leader else main_pid], []
        if signal_number in _STOP_SIGNALS:
            send_signal(main_pid, signal.SIGCONT)
        for pid in signalled_pids:
            send_signal(pid, signal_number)
        if signal_number not in _STOP_SIGNALS:
            send_signal(main_pid, signal.SIGCONT)
        self._supervisor.await_processes(attempt, awaited_pids)


def _select_processes(
    main_pid: int, processes: list[Process], signal_number: int, *, is_warning: bool
) -> tuple[list[int], list[int], _InputWriters]:
    """Return the pids to signal, of which a negative one is a process group, the pids to await, and the
    processes that are spared only as the writers of a handler's input."""
    paths = {each.pid: list_descriptor_paths(each.proc_pid) for each in processes}
    spared_pids = {pid for pid in paths if pid != main_pid and _FUSE_DEVICE in map(_read_link, paths[pid])}
    candidates = [each for each in processes if each.pid not in spared_pids]
    catchers = {each for each in candidates if is_signal_handled(each.proc_pid, signal_number)}
    progress_programs = _PROGRESS_PROGRAMS if signal_number in _PROGRESS_SIGNALS else ()
    # These survive, so their readers are spared. They never exit at the signal, so their writers need it.
    progress_reporters = {each for each in catchers if _read_program_name(each) in progress_programs}
    handlers = {
        each for each in catchers - progress_reporters if _read_program_name(each) not in _CLEANUP_PROGRAMS
    }
    others = [each for each in candidates if each.pid != main_pid and each not in handlers]
    # A spared reader turns the death of its writer into exit code 0, so a warning spares fewer.
    readers = [each for each in others if not (is_warning and each in catchers)]
    helpers = _select_helpers(handlers | progress_reporters, readers, paths, is_anonymous_only=is_warning)
    input_writers = _select_input_writers(handlers, others, paths) if is_warning and others else {}
    for writers in input_writers.values():
        writers -= {(each, pipe) for each, pipe in writers if each in helpers}
    spared_writers = {each for writers in input_writers.values() for each, _ in writers}
    spared_pids.update(each.pid for each in helpers | spared_writers)
    members = {each.pid for each in processes if each.group_id == main_pid}
    other_pids = [each.pid for each in processes if each.pid not in spared_pids and each.pid != main_pid]
    # Only a signal to the group also reaches a process that was forked after `processes` were listed.
    if main_pid in members and not members & spared_pids:
        signalled_pids = [-main_pid, *(pid for pid in other_pids if pid not in members)]
    else:
        signalled_pids = [main_pid, *other_pids]
    awaited_pids = [each.pid for each in (catchers - spared_writers) | helpers if each.pid != main_pid]
    return signalled_pids, awaited_pids, input_writers


def _select_helpers(
    handlers: set[Process], readers: list[Process], paths: dict[int, list[str]], *, is_anonymous_only: bool
) -> set[Process]:
    """Return the `readers` of a handler's pipe, and so on along a pipeline."""
    descriptors: defaultdict[str, list[tuple[Process, str]]] = defaultdict(list)  # By target.
    for reader in readers if handlers else ():
        for path in paths[reader.pid]:
            descriptors[_read_link(path)].append((reader, path))
    helpers: set[Process] = set()
    writers = handlers
    while writers and descriptors:
        outputs = find_written_targets([path for each in writers for path in paths[each.pid]])
        if is_anonymous_only:
            outputs = {target for target in outputs if target.startswith("pipe:")}
        matches = [match for target in outputs for match in descriptors.pop(target, ())]
        writers = {reader for reader, path in matches if _is_helper_input(reader, path)} - helpers
        helpers |= writers
    return helpers


def _is_helper_input(reader: Process, path: str) -> bool:
    return any(
        pipe.startswith("pipe:") or _read_program_name(reader) in _FILTER_PROGRAMS
        for pipe in find_input_pipes([path])
    )


def _select_input_writers(
    handlers: set[Process], others: list[Process], paths: dict[int, list[str]]
) -> _InputWriters:
    """Return those of `others` whose death would look like the end of a handler's input.

    A shell runs a trap only after its command has ended. So the pipe of a command substitution does not
    count, and neither does a pipe that a handler writes to.
    """
    inputs = {each.pid: _find_handler_inputs(each, paths[each.pid]) for each in handlers}
    if not any(inputs.values()):  # The rest reads every descriptor of every process.
        return {}
    handled_pipes = find_written_targets([path for each in handlers for path in paths[each.pid]])
    writers_by_pipe: defaultdict[str, set[Process]] = defaultdict(set)
    for process in others:
        for target in find_written_targets(paths[process.pid]) - handled_pipes:
            writers_by_pipe[target].add(process)
    input_writers: _InputWriters = {}
    for pid, pipes in inputs.items():
        writers = input_writers[pid] = set()
        while new_writers := {(each, pipe) for pipe in pipes for each in writers_by_pipe[pipe]} - writers:
            writers |= new_writers
            writer_paths = [path for each, _ in new_writers for path in paths[each.pid]]
            pipes = find_input_pipes(writer_paths, is_any_descriptor=True)
    return input_writers


def _find_handler_inputs(handler: Process, paths: list[str]) -> set[str]:
    numbers = _DESCRIPTOR_PATH_PATTERN.findall(read_proc_file(f"{handler.proc_pid}/cmdline"))
    argument_paths = [f"/proc/{handler.proc_pid}/fd/{number.decode()}" for number in numbers]
    return find_input_pipes(paths) | find_input_pipes(argument_paths, is_any_descriptor=True)


def _read_program_name(process: Process) -> str:
    return os.path.basename(_read_link(f"/proc/{process.proc_pid}/exe"))


def _is_pipe_writer(process: Process, pipe: str) -> bool:
    return pipe in find_written_targets(list_descriptor_paths(process.proc_pid))


def _read_link(path: str) -> str:
    with contextlib.suppress(OSError):
        return os.readlink(path)
    return ""
