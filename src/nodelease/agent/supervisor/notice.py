"""Sends the signal of a notice to the processes of a containment's attempts."""

import contextlib
import signal

from nodelease import linux
from nodelease.agent.containment.process_table import (
    Process,
    ProcessTable,
    has_ended,
    read_thread_states,
    send_signal,
)
from nodelease.agent.effects import SignalProcesses
from nodelease.agent.supervisor.attempt import Attempt
from nodelease.agent.supervisor.reaper import Reaper
from nodelease.agent.supervisor.recipients import (
    Selection,
    compute_descriptor_limit,
    select_container_processes,
    select_recipients,
)
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.containers import CONTAINER_VARIABLE
from nodelease.protocol.message import POOL_VARIABLE, SignalTarget

STOP_TIMEOUT_S = 0.1

_STOP_SIGNALS = (signal.SIGSTOP, signal.SIGTSTP, signal.SIGTTIN, signal.SIGTTOU)  # SIGCONT discards them.


class Notice:
    """It stops each main process first. One that exits instead of stopping had finished before its signal.

    The caller reaps children, calls `handle_timeout` at `timeout_at_s`, and `finish` once `stopping_pids`
    is empty.
    """

    def __init__(
        self, command: SignalProcesses, reaper: Reaper, table: ProcessTable, victim: Attempt | None = None
    ) -> None:
        """Without the `victim` of a preemption, it is for each attempt that has not been one."""
        self.stopping_pids: dict[
            int, Attempt
        ] = {}  # Main processes that have had SIGSTOP, and no signal yet.
        self._command = command
        self._reaper = reaper
        self._process_table = table
        reaper.on_child_change = self._handle_child_change
        self.add_attempts([victim] if victim else [a for a in reaper.attempts.values() if not a.is_preempted])

    def add_attempts(self, attempts: list[Attempt]) -> None:
        reaper = self._reaper
        has_steps = any(attempt.start.is_step_server for attempt in attempts)
        for attempt in attempts:
            wait = attempt.leftover_wait
            if has_steps and not self._command.is_warning and wait and not wait.is_ended:
                # The notice ends the steps on every node, and with them a client that this rank awaits.
                attempt.signal_kind = attempt.signal_kind if attempt.exit_code else "reclaimed"
            if not reaper.has_executed(attempt):
                reaper.kill_attempt(attempt, "reclaimed")
            elif attempt.pid in reaper.running:
                send_signal(attempt.pid, signal.SIGSTOP)
                self.stopping_pids[attempt.pid] = attempt
        self._processes = {} if self._command.target == "main" else self._group_processes()
        process_count = sum(len(self._processes.get(each.tag, ())) for each in self.stopping_pids.values())
        notice_s = self._command.kill_at_s - read_clock_s()
        self._descriptor_limit = compute_descriptor_limit(max(notice_s, 0.0), process_count)
        self.timeout_at_s = read_clock_s() + STOP_TIMEOUT_S

    def handle_timeout(self) -> None:
        """A runnable process will stop or exit once it gets a core, so the wait for it continues."""
        self._signal_unstopped_processes(may_wait=True)
        self.timeout_at_s = read_clock_s() + STOP_TIMEOUT_S

    def finish(self) -> None:
        self._reaper.on_child_change = None
        self._signal_unstopped_processes(may_wait=False)

    def _signal_unstopped_processes(self, *, may_wait: bool) -> None:
        """One that is not runnable is blocked in the kernel, was stopped before, or is exiting."""
        for pid in list(self.stopping_pids):
            proc_pid = self._process_table.get_proc_pid(pid)
            if may_wait and b"R" in read_thread_states(proc_pid):
                send_signal(pid, signal.SIGSTOP)  # A SIGCONT from another process discards the earlier one.
            else:
                attempt = self.stopping_pids.pop(pid)
                if not has_ended(proc_pid):
                    self._signal_attempt(pid, attempt)

    def _handle_child_change(self, pid: int, is_stopped: bool) -> None:
        if (attempt := self.stopping_pids.pop(pid, None)) is not None and is_stopped:
            self._signal_attempt(pid, attempt)

    def _group_processes(self) -> dict[int | None, list[Process]]:
        """Return the processes by attempt tag."""
        processes: dict[int | None, list[Process]] = {}
        running = self._reaper.running
        for process in self._process_table.list_processes():
            attempt = running.get(process.pid) or running.get(process.group_id)
            tag = self._process_table.get_attempt_tag(process.proc_pid) if attempt is None else attempt.tag
            processes.setdefault(tag, []).append(process)
        return processes

    def _signal_attempt(self, main_pid: int, attempt: Attempt) -> None:
        """Signal and continue one attempt, and await the processes that may write a checkpoint after it."""
        command, reaper = self._command, self._reaper
        if reaper.running.get(main_pid) is not attempt or attempt.kill_kind or reaper.collect_answer(attempt):
            send_signal(main_pid, signal.SIGCONT)  # A worker that has answered, and may have another request.
            return
        program_pid = self._find_program(attempt)
        pids, awaited_pids = self._select_pids(attempt, program_pid)
        if not command.is_warning and pids:
            attempt.signal_kind, attempt.usage.is_peak_complete = "reclaimed", False
        elif command.is_warning and set(pids) - {program_pid}:
            self._reaper.interrupt_ranks()
        if command.signal_number in _STOP_SIGNALS:
            send_signal(main_pid, signal.SIGCONT)
        if attempt.start.is_step_server and pids == [main_pid]:
            pass  # It would take the signal for one that has reached its steps.
        elif self._get_target(attempt) == "main":
            with contextlib.suppress(ProcessLookupError):  # A container's program is not stopped.
                linux.queue_signal(program_pid, command.signal_number)  # `nodelease exec` forwards only this.
        else:
            for pid in pids:
                send_signal(pid, command.signal_number)
        if command.signal_number not in _STOP_SIGNALS:
            send_signal(main_pid, signal.SIGCONT)
        self._reaper.await_processes(attempt, awaited_pids, command.kill_at_s)

    def _get_target(self, attempt: Attempt) -> SignalTarget:
        """A worker would report the work of its signalled children as finished."""
        is_worker = POOL_VARIABLE in attempt.start.command.environment
        return "main" if is_worker and self._command.target == "auto" else self._command.target

    def _find_program(self, attempt: Attempt) -> int:
        """Return the main process. The signal would kill a container's launcher, and so its program."""
        if CONTAINER_VARIABLE in attempt.start.command.environment:
            self._processes = self._processes or self._group_processes()
            if members := select_container_processes(attempt.pid, self._processes.get(attempt.tag, [])):
                self._processes[attempt.tag] = members
                return members[0].pid
        return attempt.pid

    def _select_pids(self, attempt: Attempt, main_pid: int) -> tuple[list[int], list[int]]:
        """Return the pids to signal, of which a negative one is a process group, and the pids to await."""
        target, command = self._get_target(attempt), self._command
        if target == "main":
            return [main_pid], []
        processes = self._processes.get(attempt.tag, [])
        is_alone = len(processes) == 1 and main_pid == attempt.pid
        if command.is_warning and is_alone and linux.list_children(processes[0].proc_pid):
            self._processes = self._group_processes()  # It has forked between the listing and its stop.
            processes = self._processes.get(attempt.tag, [])
        if len(processes) > 1:
            processes = [each for each in processes if each.pid == main_pid or not has_ended(each.proc_pid)]
        recipients, awaited = Selection(processes, [])
        if len(processes) > 1 or target == "handlers":
            is_server = attempt.start.is_step_server
            recipients, awaited = select_recipients(
                target,
                command.signal_number,
                main_pid,
                processes,
                self._descriptor_limit,
                is_main_ours=is_server,
            )
        # The main process comes first, so that it does not act on a child's death before its own signal.
        pids = sorted((each.pid for each in recipients), key=lambda pid: pid != main_pid)
        members = {each.pid for each in processes if each.group_id == main_pid}
        may_reach_others = target != "handlers" and not (command.is_warning and pids == [main_pid])
        if may_reach_others and main_pid in members and members.issubset(pids):
            # Only a signal to the group also reaches a process that was forked after the listing.
            pids = [-main_pid, *(pid for pid in pids if pid not in members)]
        elif target != "handlers" and main_pid not in pids:  # It has changed its tag, or the listing failed.
            pids.insert(0, main_pid)
        return pids, [each.pid for each in awaited if each.pid != main_pid]
