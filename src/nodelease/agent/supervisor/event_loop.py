"""The event loop of one containment, which starts, reaps and kills its processes.

The loop touches only /proc and the run directory. spawner.py and ../output/ do what can block.
"""

import contextlib
import math
import os
import select
from collections import deque
from typing import NoReturn, assert_never

from nodelease import linux
from nodelease.agent.account import Account
from nodelease.agent.containment.cgroups import ContainmentCgroups
from nodelease.agent.containment.channel import (
    CONTAINMENT_ID_LENGTH,
    AgentToSupervisor,
    Channel,
    CheckExits,
    ContainmentEmptied,
    LookUpAccount,
    ReadAttemptOutput,
)
from nodelease.agent.containment.process_table import ProcessTable
from nodelease.agent.deadlines import CLOSE_BATCH_S, NOTICE_BATCH_S
from nodelease.agent.effects import (
    CloseContainment,
    KillAttempt,
    OpenContainment,
    PreemptAttempt,
    SetTimeLimits,
    SignalProcesses,
    StartProcess,
)
from nodelease.agent.supervisor.account_switch import AccountSwitch
from nodelease.agent.supervisor.call_threads import CallThreads
from nodelease.agent.supervisor.descriptor_limit import require_free_descriptors
from nodelease.agent.supervisor.environment import Environments
from nodelease.agent.supervisor.namespaces import ContainmentNamespaces
from nodelease.agent.supervisor.notice import Notice
from nodelease.agent.supervisor.pipes import BACKLOG_POLL_INTERVAL_S, OutputPipes
from nodelease.agent.supervisor.reaper import Reaper
from nodelease.agent.supervisor.shared_state import SharedState
from nodelease.agent.supervisor.spawner import Spawner
from nodelease.agent.supervisor.starter import Starter
from nodelease.protocol.attempts import OutcomeKind, OutputChunk
from nodelease.protocol.clock import read_clock_s

_MAX_POLL_TIMEOUT_S = 3600.0


def _reset_session_nice() -> None:
    """All commands are in the keeper's session, and any of them can lower the priority of its autogroup."""
    if linux.read_proc_file("self/autogroup").split()[-1:] not in ([], [b"0"]):
        with (
            contextlib.suppress(OSError),
            open(linux.open_proc_path("self/autogroup", os.O_WRONLY), "w") as file,
        ):
            file.write("0")


class EventLoop:
    def __init__(
        self, state: SharedState, containment_id: str, channel: Channel, resources: contextlib.ExitStack
    ) -> None:
        """Prepare all that needs no grant, or raise OSError. The caller closes `resources` after `run`."""
        self._state, self._id, self._channel, settings = state, containment_id, channel, state.settings
        cgroups = None if state.cgroup is None else ContainmentCgroups(state.cgroup, containment_id)
        namespaces = ContainmentNamespaces(state.namespaces, containment_id, resources)
        self._init = namespaces.init
        self._environments = Environments(settings.namespaces, namespaces.directories, namespaces.tmpdir)
        self._process_table = table = ProcessTable(self._init.proc_pid, settings.daemon_tag, resources)
        self._poller = poller = select.poll()
        poller.register(self._init.pipe_writer, 0)
        self._channel_descriptor, self._channel_events = channel.socket.fileno(), 0
        require_free_descriptors()  # The open containment needs the reserved ones.
        self._threads = CallThreads(self._run_iteration, namespaces)
        self._accounts = AccountSwitch(self._threads, self._handle_account)
        self._pipes = OutputPipes(state.staging, settings.output_directory, channel, poller)
        self._reaper = Reaper(channel, poller, table, self._pipes, self._init, cgroups, state)
        resources.callback(self._reaper.workers.close)
        spawner = Spawner(self._threads, table, cgroups, state)
        self._starter = Starter(self._reaper, self._accounts, spawner, self._pipes, self._environments)
        self._is_open = (
            False  # Until then, the supervisor's children and the spool are another containment's.
        )
        self._commands: deque[AgentToSupervisor] = deque()
        self._notice: Notice | None = None  # Until each main process has stopped, or its timeout.
        self._batch_end_s: float | None = None  # Outcomes are held back until then.
        self._has_final_notice = False
        self._exit_check_at_s = math.inf

    def run(self) -> None:
        self._threads.run_loop()

    def _run_iteration(self) -> bool:
        """Return False at the end. The calls that one step submits are made before the next step."""
        if self._commands:
            self._apply_command(self._commands.popleft())
            return True
        if not self._is_open and (self._channel.is_at_end or self._init.is_exiting()):
            return False
        reaper, channel, timeout_ms = self._reaper, self._channel, None
        if self._batch_end_s or self._notice or self._starter.timed_starts or self._pipes.paused_readers:
            timeout_ms = self._apply_deadlines()
        if (now_s := read_clock_s()) >= reaper.time_out_at_s:
            reaper.apply_time_limits(now_s)
        if now_s >= self._exit_check_at_s:
            reaper.reap_children()
            channel.enqueue(CheckExits(self._exit_check_at_s))
            self._exit_check_at_s = math.inf
        wake_at_s = min(reaper.time_out_at_s, self._exit_check_at_s)
        limit_timeout_ms = 1000 * min(wake_at_s - now_s, _MAX_POLL_TIMEOUT_S)
        is_batching = self._batch_end_s is not None
        if reaper.ending:
            reaper.finish_attempts(may_postpone=is_batching)
            if (delay_s := reaper.get_check_time() - read_clock_s()) < _MAX_POLL_TIMEOUT_S:
                timeout_ms = min(1000 * max(delay_s, 0.0), math.inf if timeout_ms is None else timeout_ms)
        if self._has_final_notice and not reaper.attempts and not reaper.is_closed:
            self._close("reclaimed")
        if channel.is_at_end:
            os._exit(0)  # The agent reads the outcomes from the spool.
        if self._init.is_reaped and reaper.is_closed and not reaper.attempts:
            self._finish_containment()
            return False
        events = select.POLLIN if is_batching or channel.flush() else select.POLLIN | select.POLLOUT
        if events != self._channel_events:
            self._channel_events = events
            self._poller.register(self._channel_descriptor, events)
        timeout_ms = limit_timeout_ms if timeout_ms is None else min(timeout_ms, limit_timeout_ms)
        self._handle_events(self._poller.poll(max(timeout_ms, 0)))
        return True

    def _finish_containment(self) -> None:
        """Send the proof. The namespaces are freed when the agent closes the socket, after the handoff."""
        self._pipes.close()
        self._reaper.outcomes.close()
        if self._threads.has_blocked_calls or not self._process_table.has_tags_for_next_grant:
            self._exit_supervisor()
        self._channel.enqueue(ContainmentEmptied())
        self._channel.socket.setblocking(True)
        self._channel.flush()
        while not self._channel.is_at_end:
            self._channel.receive()

    def _exit_supervisor(self) -> NoReturn:
        """Only this ends a blocked thread, whose lock on a directory can keep a process from dying."""
        self._channel.flush()
        os._exit(0)

    def _handle_account(self, account: Account) -> None:
        self._pipes.owner = account.file_owner
        self._environments.account_variables = account.base_environment

    def _handle_events(self, events: list[tuple[int, int]]) -> None:
        reaper, answered_attempts, has_wakeup = self._reaper, [], False
        for descriptor, _ in events:
            if descriptor == self._state.sigchld_descriptor:
                has_wakeup = bool(os.read(descriptor, 256))
            elif descriptor == self._channel_descriptor:
                self._commands += self._channel.receive()
            elif descriptor == self._init.pipe_writer:
                if self._is_open:
                    os._exit(1)  # The init has been killed, and so the attempts are lost.
            elif descriptor in self._pipes.captures:
                self._pipes.copy_from_pipe(descriptor)
            elif descriptor in reaper.worker_attempts:
                answered_attempts.append(reaper.worker_attempts[descriptor])
            elif descriptor in reaper.awaiting_attempts:
                reaper.close_pidfd(descriptor)
            else:
                reaper.outcomes.record_checkpoints()
        for attempt in answered_attempts:
            if not reaper.collect_answer(attempt):
                reaper.discard_worker(attempt)  # The attempt ends with the worker's process.
        if has_wakeup:
            reaper.reap_children()
            if self._threads.has_blocked_calls:
                self._threads.finish_blocked_calls()

    def _apply_command(self, command: AgentToSupervisor) -> None:
        if isinstance(command, SignalProcesses | CloseContainment):
            # Either examines every process, and the supervisor is killed if that outlasts the close timeout.
            self._reaper.reap_children()
            self._reaper.finish_attempts(may_postpone=True)
        match command:
            case StartProcess() if self._is_cancelled_task(command):
                self._starter.add_attempt(command)  # The cancellation ends it without a process.
            case StartProcess():
                self._starter.start_attempt(command)
            case OpenContainment():
                self._open_grant(command)
            case KillAttempt(kind="timed_out"):
                self._reaper.apply_time_limits(read_clock_s())
            case KillAttempt():
                if (attempt := self._reaper.attempts.get(command.attempt_id)) is not None:
                    self._reaper.kill_attempt(attempt, command.kind)
            case CheckExits():
                self._exit_check_at_s = command.time_s
            case SetTimeLimits():
                self._reaper.set_time_limits(command.time_out_times_s)
            case SignalProcesses():
                self._finish_notice()
                self._notice = Notice(command, self._reaper, self._process_table)
                if command.is_final:
                    self._has_final_notice, self._batch_end_s = True, read_clock_s() + NOTICE_BATCH_S
            case PreemptAttempt():
                self._reaper.reap_children()
                if (attempt := self._reaper.attempts.get(command.attempt_id)) is not None:
                    attempt.is_preempted = True
                    if self._notice is None:
                        self._notice = Notice(command.notice, self._reaper, self._process_table, attempt)
                    else:
                        self._notice.add_attempts([attempt])
            case CloseContainment():
                self._close(command.kind, is_walltime_end=command.is_walltime_end)
            case ReadAttemptOutput():
                attempt = self._reaper.attempts.get(command.attempt_id)
                capture = None if attempt is None else attempt.captures.get(command.stream)
                data = None if capture is None else capture.inline[command.offset :]
                self._channel.enqueue(OutputChunk(command.request_id, data))
            case LookUpAccount():
                self._accounts.look_up_early(command.user)
            case _:
                assert_never(command)

    def _is_cancelled_task(self, start: StartProcess) -> bool:
        return bool(start.queue_id) and KillAttempt(start.attempt_id, "cancelled") in self._commands

    def _open_grant(self, grant: OpenContainment) -> None:
        # The keeper sends the id once the kernel timer is armed.
        while (armed_id := self._state.keeper_socket.recv(CONTAINMENT_ID_LENGTH)) != self._id.encode():
            if not armed_id:
                os._exit(0)
        self._is_open = True
        if not self._state.settings.shares_session:
            _reset_session_nice()
        self._poller.register(self._state.sigchld_descriptor, select.POLLIN)
        self._threads.finish_blocked_calls()  # The previous containment may have read their SIGCHLD.
        self._pipes.open_grant(grant)
        self._reaper.outcomes.open_grant(grant, self._poller)
        self._starter.open_grant(grant)

    def _close(self, kind: OutcomeKind, *, is_walltime_end: bool = False) -> None:
        self._batch_end_s = read_clock_s() + CLOSE_BATCH_S
        if not self._reaper.is_closed:
            self._poller.unregister(self._init.pipe_writer)
        self._reaper.kill_all_processes(kind, is_walltime_end=is_walltime_end)

    def _finish_notice(self) -> None:
        if self._notice is not None:
            self._notice.finish()
            self._notice = None

    def _apply_deadlines(self) -> float:
        """Return the milliseconds until the next one."""
        now_s = read_clock_s()
        times_s = [now_s + _MAX_POLL_TIMEOUT_S]
        if self._pipes.paused_readers:
            self._pipes.resume_pipes()
            times_s.append(now_s + BACKLOG_POLL_INTERVAL_S)
        if self._starter.timed_starts:
            times_s += self._starter.apply_deadlines(now_s)
        if (notice := self._notice) is not None:
            if now_s >= notice.timeout_at_s:
                notice.handle_timeout()
            if notice.stopping_pids:
                times_s.append(notice.timeout_at_s)
            else:
                self._finish_notice()
        if self._batch_end_s is not None:
            if now_s < self._batch_end_s:
                times_s.append(self._batch_end_s)
            else:
                self._batch_end_s = None
                if self._reaper.is_closed and self._reaper.spool_expected_outcomes():
                    if self._threads.has_blocked_calls:
                        self._exit_supervisor()
                elif self._reaper.is_closed:
                    self._batch_end_s = now_s + CLOSE_BATCH_S
                    times_s.append(self._batch_end_s)
        return 1000 * (min(times_s) - now_s)
