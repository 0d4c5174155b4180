"""Sends the signal of a notice to the processes of an init's attempts.

A handler needs its helpers to write a checkpoint, so even the target "all" spares two kinds: the server of a
FUSE mount, such as that of a container's image, and a process without a handler that reads a handler's pipe.
The exit code counts after a warning, so that also spares the processes that write a handler's input.
"""

import contextlib
import os
import re
import signal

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
_DESCRIPTOR_PATH_PATTERN = re.compile(rb"/(?:dev|proc/self)/fd/(\d+)")
_STOP_SIGNALS = (signal.SIGSTOP, signal.SIGTSTP, signal.SIGTTIN, signal.SIGTTOU)  # SIGCONT discards them.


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
            signalled_pids, awaited_pids = _select_processes(
                main_pid, processes, signal_number, is_warning=self._signal_kind is None
            )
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
) -> tuple[list[int], list[int]]:
    """Return the pids to signal, of which a negative one is a process group, and the pids to await."""
    targets = {each.pid: _read_descriptor_targets(each) for each in processes}
    spared_pids = {pid for pid in targets if pid != main_pid and _FUSE_DEVICE in targets[pid].values()}
    candidates = [each for each in processes if each.pid not in spared_pids]
    writers = [each for each in candidates if is_signal_handled(each.proc_pid, signal_number)]
    readers = [each for each in candidates if each.pid != main_pid and each not in writers]
    if is_warning and readers:
        spared_pids |= _select_input_writers(writers, readers)
    for writer in writers:  # It grows, along a pipeline.
        outputs = find_written_targets(list_descriptor_paths(writer.proc_pid)) if readers else set()
        helpers = [reader for reader in readers if _is_pipe_reader(reader, targets[reader.pid], outputs)]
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


def _select_input_writers(handlers: list[Process], others: list[Process]) -> set[int]:
    """Return the pids of `others` whose death would look like the end of a handler's input.

    A shell runs a trap only after its command has ended. So the pipe of a command substitution does not
    count, and neither does a pipe that a handler writes to.
    """
    paths = {each.pid: list_descriptor_paths(each.proc_pid) for each in (*handlers, *others)}
    pipes = set()
    for handler in handlers:
        numbers = _DESCRIPTOR_PATH_PATTERN.findall(read_proc_file(f"{handler.proc_pid}/cmdline"))
        argument_paths = [f"/proc/{handler.proc_pid}/fd/{number.decode()}" for number in numbers]
        pipes |= find_input_pipes(paths[handler.pid]) | find_input_pipes(
            argument_paths, is_any_descriptor=True
        )
    if not pipes:  # The rest reads every descriptor of every process.
        return set()
    handled_pipes = find_written_targets([path for each in handlers for path in paths[each.pid]])
    targets = {each.pid: find_written_targets(paths[each.pid]) - handled_pipes for each in others}
    writer_pids: set[int] = set()
    while new_pids := {pid for pid in targets.keys() - writer_pids if targets[pid] & pipes}:
        writer_pids |= new_pids
        pipes = find_input_pipes([path for pid in new_pids for path in paths[pid]], is_any_descriptor=True)
    return writer_pids


def _read_descriptor_targets(process: Process) -> dict[str, str]:
    targets = {}
    with contextlib.suppress(OSError):
        for name in os.listdir(f"/proc/{process.proc_pid}/fd"):
            with contextlib.suppress(OSError):
                targets[name] = os.readlink(f"/proc/{process.proc_pid}/fd/{name}")
    return targets


def _is_pipe_reader(process: Process, targets: dict[str, str], outputs: set[str]) -> bool:
    """Return whether one of `outputs` is an anonymous or named pipe that `process` reads."""
    paths = [f"/proc/{process.proc_pid}/fd/{name}" for name, target in targets.items() if target in outputs]
    return bool(find_input_pipes(paths))
