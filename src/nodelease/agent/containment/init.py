"""Process 1 of a containment: its set-up, and the event loop that starts, reaps and kills processes.

The loop touches only /proc and the run directory. spawner.py and ../output/ do what can block.
"""

import math
import os
import select
import signal
import socket
from collections import deque
from typing import assert_never

from nodelease import linux
from nodelease.agent.account import Account
from nodelease.agent.containment.account_switch import AccountSwitch
from nodelease.agent.containment.call_threads import CallThreads
from nodelease.agent.containment.cgroups import ContainmentCgroups
from nodelease.agent.containment.channel import (
    INIT_DECODER,
    AgentToInit,
    Channel,
    CheckExits,
    LookUpAccount,
    ReadAttemptOutput,
)
from nodelease.agent.containment.emptiness import wait_in_strict_mode
from nodelease.agent.containment.environment import Environments
from nodelease.agent.containment.namespaces import enter_namespaces
from nodelease.agent.containment.notice import Notice
from nodelease.agent.containment.pipes import BACKLOG_POLL_INTERVAL_S, OutputPipes
from nodelease.agent.containment.process_table import ProcessTable
from nodelease.agent.containment.settings import ContainmentSettings
from nodelease.agent.containment.spawner import Spawner
from nodelease.agent.containment.starter import Starter
from nodelease.agent.containment.supervisor import Supervisor
from nodelease.agent.effects import (
    CloseContainment,
    KillAttempt,
    OpenContainment,
    SetTimeLimits,
    SignalProcesses,
    StartProcess,
)
from nodelease.agent.output.staging import StagingDirectory
from nodelease.protocol.attempts import OutcomeKind, OutputChunk
from nodelease.protocol.clock import read_clock_s

# The outcomes of a close are sent together, unless a process takes longer than this to die.
CLOSE_BATCH_S = 0.25
NOTICE_BATCH_S = 0.1  # The same for the notice of a Revoke.
# After this long without an event, the standby thread exits, so that no handoff waits for its exit.
_STANDBY_TIMEOUT_MS = 50
_MAX_POLL_TIMEOUT_S = 3600.0


def bind_to_keeper(keeper_socket: socket.socket) -> None:
    """Have the kernel kill this process when the keeper dies. Exit if that has already happened.

    getppid() is always 0 here. A dying process closes its sockets before its children are signalled, so
    if the socket is still open after prctl, the signal is yet to come.
    """
    linux.set_process_option(linux.PR_SET_PDEATHSIG, signal.SIGKILL)
    poller = select.poll()
    poller.register(keeper_socket, select.POLLHUP)
    if poller.poll(0):
        os._exit(1)


def run_init(
    settings: ContainmentSettings,
    containment_id: str,
    agent_socket: socket.socket,
    keeper_socket: socket.socket,
) -> None:
    bind_to_keeper(keeper_socket)
    if os.getpid() != 1:
        raise RuntimeError(f"the init has pid {os.getpid()}, so it is not in a new PID namespace")
    linux.set_process_option(linux.PR_SET_NAME, b"nodelease-init")
    init = _Init(settings, containment_id, Channel(agent_socket, INIT_DECODER), keeper_socket)
    keeper_socket.send(b"\0")  # Ready.
    init.run()


class _Init:
    def __init__(
        self, settings: ContainmentSettings, containment_id: str, channel: Channel, keeper: socket.socket
    ) -> None:
        """Prepare all that needs no grant."""
        self._channel = channel
        self._keeper_socket = keeper
        cgroups = None if settings.cgroups is None else ContainmentCgroups(settings.cgroups, containment_id)
        staging = StagingDirectory(settings.spool.run_directory)
        directories = enter_namespaces(settings.namespaces, containment_id)
        storage = settings.namespaces.storage
        tmpdir = directories.tmpdir if directories else storage.create_unmounted_tmpdir(containment_id)
        self._environments = Environments(settings.namespaces, directories, tmpdir)
        self._process_table = table = ProcessTable()
        # Each thread inherits these two settings.
        signal.pthread_sigmask(signal.SIG_BLOCK, (signal.SIGCHLD, signal.SIGALRM))
        linux.set_process_option(linux.PR_SET_KEEPCAPS, True)
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)  # With SIG_IGN the kernel would discard exit codes.
        self._sigchld_descriptor = linux.open_signalfd(signal.SIGCHLD)
        self._poller = poller = select.poll()
        poller.register(self._sigchld_descriptor, select.POLLIN)
        self._channel_descriptor, self._channel_events = channel.socket.fileno(), 0
        self._threads = CallThreads(self._run_iteration, self._prepare_thread)
        self._accounts = AccountSwitch(self._threads, self._handle_account)
        self._pipes = OutputPipes(staging, settings.output_directory, channel, poller)
        self._supervisor = Supervisor(channel, poller, table, self._pipes, settings.spool, cgroups)
        spawner = Spawner(self._threads, table, cgroups, settings.namespaces.private_paths)
        self._starter = Starter(self._supervisor, self._accounts, spawner, self._pipes, self._environments)
        self._commands: deque[AgentToInit] = deque()
        self._notice: Notice | None = None  # Until each main process has stopped, or its timeout.
        self._batch_end_s: float | None = None  # Outcomes are held back until then.
        self._has_final_notice = False
        self._exit_check_at_s = math.inf

    def run(self) -> None:
        self._threads.run_loop()
        if not self._channel.is_at_end:
            wait_in_strict_mode(self._channel)
        self._channel.flush()  # The agent reads from the spool what the socket did not take.

    def _run_iteration(self) -> bool:
        """Return False at the end. The calls that one step submits are made before the next step."""
        if self._commands:
            self._apply_command(self._commands.popleft())
            return True
        supervisor, channel, timeout_ms = self._supervisor, self._channel, None
        if self._batch_end_s or self._notice or self._starter.timed_starts or self._pipes.paused_readers:
            timeout_ms = self._apply_deadlines()
        if (now_s := read_clock_s()) >= supervisor.time_out_at_s:
            supervisor.apply_time_limits(now_s)
        if now_s >= self._exit_check_at_s:
            supervisor.reap_children()
            channel.enqueue(CheckExits(self._exit_check_at_s))
            self._exit_check_at_s = math.inf
        wake_at_s = min(supervisor.time_out_at_s, self._exit_check_at_s)
        limit_timeout_ms = 1000 * min(wake_at_s - now_s, _MAX_POLL_TIMEOUT_S)
        is_batching = self._batch_end_s is not None
        if supervisor.ending:
            supervisor.finish_attempts(may_postpone=is_batching)
            if (delay_s := supervisor.get_check_time() - read_clock_s()) < _MAX_POLL_TIMEOUT_S:
                timeout_ms = min(1000 * max(delay_s, 0.0), math.inf if timeout_ms is None else timeout_ms)
        if self._has_final_notice and not supervisor.attempts and not supervisor.is_closed:
            self._close("reclaimed")
        if channel.is_at_end or (supervisor.is_closed and not supervisor.attempts):
            self._pipes.close()
            supervisor.outcomes.close()
            self._exit_if_blocked()
            return False
        events = select.POLLIN if is_batching or channel.flush() else select.POLLIN | select.POLLOUT
        if events != self._channel_events:
            self._channel_events = events
            self._poller.register(self._channel_descriptor, events)
        if timeout_ms is not None or not self._threads.unused_standby or not supervisor.running:
            timeout_ms = limit_timeout_ms if timeout_ms is None else min(timeout_ms, limit_timeout_ms)
            self._handle_events(self._poller.poll(timeout_ms))
        elif ready_events := self._poller.poll(min(_STANDBY_TIMEOUT_MS, limit_timeout_ms)):
            self._handle_events(ready_events)
        else:
            self._threads.stop_unused_standby()
        return True

    def _exit_if_blocked(self) -> None:
        """Only this ends a blocked thread, whose lock on a directory can keep a process from dying."""
        if self._threads.has_blocked_calls:
            self._channel.flush()
            os._exit(0)

    def _prepare_thread(self) -> None:
        """Capabilities and the parent-death signal belong to a thread, and setuid resets them."""
        self._accounts.prepare_thread()
        bind_to_keeper(self._keeper_socket)

    def _handle_account(self, account: Account) -> None:
        if account.file_owner is not None:
            bind_to_keeper(self._keeper_socket)
        self._pipes.owner = account.file_owner
        self._environments.account_variables = account.base_environment

    def _handle_events(self, events: list[tuple[int, int]]) -> None:
        supervisor, answered_attempts, has_wakeup = self._supervisor, [], False
        for descriptor, _ in events:
            if descriptor == self._sigchld_descriptor:
                has_wakeup = bool(os.read(descriptor, 256))
            elif descriptor == self._channel_descriptor:
                self._commands += self._channel.receive()
            elif descriptor in self._pipes.captures:
                self._pipes.copy_from_pipe(descriptor)
            elif descriptor in supervisor.worker_attempts:
                answered_attempts.append(supervisor.worker_attempts[descriptor])
            elif descriptor in supervisor.awaiting_attempts:
                supervisor.close_pidfd(descriptor)
            else:
                supervisor.outcomes.record_checkpoints()
        for attempt in answered_attempts:
            if not supervisor.collect_answer(attempt):
                supervisor.discard_worker(attempt)  # The attempt ends with the worker's process.
        if has_wakeup:
            supervisor.reap_children()
            if self._threads.has_blocked_calls:
                self._threads.finish_blocked_calls()

    def _apply_command(self, command: AgentToInit) -> None:
        if isinstance(command, SignalProcesses | CloseContainment):
            # Either examines every process, and the init is killed if that outlasts the close timeout.
            self._supervisor.reap_children()
            self._supervisor.finish_attempts(may_postpone=True)
        match command:
            case StartProcess() if self._is_cancelled_task(command):
                self._starter.add_attempt(command)  # The cancellation ends it without a process.
            case StartProcess():
                self._starter.start_attempt(command)
            case OpenContainment():
                if not self._keeper_socket.recv(1):  # Sent once the kernel timer is armed.
                    os._exit(0)
                self._pipes.open_grant(command)
                self._supervisor.outcomes.open_grant(command, self._poller)
                self._starter.open_grant(command)
            case KillAttempt(kind="timed_out"):
                self._supervisor.apply_time_limits(read_clock_s())
            case KillAttempt():
                if (attempt := self._supervisor.attempts.get(command.attempt_id)) is not None:
                    self._supervisor.kill_attempt(attempt, command.kind)
            case CheckExits():
                self._exit_check_at_s = command.time_s
            case SetTimeLimits():
                self._supervisor.set_time_limits(command.time_out_times_s)
            case SignalProcesses():
                self._finish_notice()
                self._notice = Notice(command, self._supervisor, self._process_table)
                if command.is_final:
                    self._has_final_notice, self._batch_end_s = True, read_clock_s() + NOTICE_BATCH_S
            case CloseContainment():
                self._close(command.kind)
            case ReadAttemptOutput():
                attempt = self._supervisor.attempts.get(command.attempt_id)
                capture = None if attempt is None else attempt.captures.get(command.stream)
                data = None if capture is None else capture.inline[command.offset :]
                self._channel.enqueue(OutputChunk(command.request_id, data))
            case LookUpAccount():
                self._accounts.look_up_early(command.user)
            case _:
                assert_never(command)

    def _is_cancelled_task(self, start: StartProcess) -> bool:
        return bool(start.queue_id) and KillAttempt(start.attempt_id, "cancelled") in self._commands

    def _close(self, kind: OutcomeKind) -> None:
        self._batch_end_s = read_clock_s() + CLOSE_BATCH_S
        self._supervisor.kill_all_attempts(kind)
        self._threads.stop_standby_threads()
        self._process_table.kill_all_processes()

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
                if self._supervisor.is_closed and self._supervisor.spool_expected_outcomes():
                    self._exit_if_blocked()
                elif self._supervisor.is_closed:
                    self._batch_end_s = now_s + CLOSE_BATCH_S
                    times_s.append(self._batch_end_s)
        return 1000 * (min(times_s) - now_s)
