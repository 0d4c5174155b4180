"""Process 1 of a containment: it starts, reaps and kills the owner's processes, and spools outcomes.

Its event loop touches only /proc and the run directory. spawner.py and ../output/ do what can block.
"""

import contextlib
import itertools
import logging
import os
import select
import signal
import socket
from collections import deque
from functools import partial
from typing import assert_never

from nodelease import linux
from nodelease.agent.account import Account
from nodelease.agent.containment.attempt import Attempt
from nodelease.agent.containment.call_threads import CallThreads
from nodelease.agent.containment.cgroups import ContainmentCgroups
from nodelease.agent.containment.channel import (
    INIT_DECODER,
    AgentToInit,
    AttemptEnded,
    Channel,
    CheckpointReported,
    RankStarted,
    ReadAttemptOutput,
)
from nodelease.agent.containment.checkpoint_pipe import CheckpointPipe
from nodelease.agent.containment.emptiness import wait_in_strict_mode
from nodelease.agent.containment.namespaces import Namespaces
from nodelease.agent.containment.notice import STOP_TIMEOUT_S, Notice
from nodelease.agent.containment.pipes import BACKLOG_POLL_INTERVAL_S, OutputPipes
from nodelease.agent.containment.process_table import (
    Process,
    ProcessTable,
    has_ended,
    has_executed,
    read_exit_code,
    send_signal,
)
from nodelease.agent.containment.spawner import (
    MissingDirectoryError,
    Spawn,
    Spawner,
    StartMissedError,
    is_node_error,
)
from nodelease.agent.containment.workers import WorkerCache
from nodelease.agent.effects import (
    CloseContainment,
    KillAttempt,
    OpenContainment,
    SignalProcesses,
    StartProcess,
)
from nodelease.agent.output.staging import StagingDirectory
from nodelease.agent.process_tags import FIRST_ATTEMPT_TAG, read_tags
from nodelease.agent.spool import Spool, SpoolRecord, write_record
from nodelease.protocol.attempts import AttemptId, OutcomeKind, OutputChunk
from nodelease.protocol.clock import read_clock_s

EXEC_FAILURE_EXIT_CODE = 127
# The outcomes of a close are sent together, unless a process takes longer than this to die.
CLOSE_BATCH_S = 0.25
_MAX_ERROR_LENGTH = 1000
_MAX_POLL_TIMEOUT_S = 3600.0

_logger = logging.getLogger(__name__)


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
    agent_socket: socket.socket,
    keeper_socket: socket.socket,
    spool: Spool,
    output_directory: str,
    namespaces: Namespaces,
    cgroups: ContainmentCgroups | None,
) -> None:
    bind_to_keeper(keeper_socket)
    if os.getpid() != 1:
        raise RuntimeError(f"the init has pid {os.getpid()}, so it is not in a new PID namespace")
    linux.set_process_option(linux.PR_SET_NAME, b"nodelease-init")
    staging = StagingDirectory(spool.run_directory)
    namespaces.enter()  # Before the first thread, which would stay in the former mount namespace.
    channel = Channel(agent_socket, INIT_DECODER)
    init = _Init(channel, keeper_socket, spool, namespaces, cgroups)
    keeper_socket.send(b"\0")  # Ready.
    if not keeper_socket.recv(1):  # Sent once the kernel timer is armed.
        return
    poller = select.poll()
    poller.register(agent_socket, select.POLLIN)
    while not (commands := channel.receive()):
        if channel.is_at_end:
            return
        poller.poll()
    init.open_grant(commands[0], staging, output_directory)
    init.run(commands[1:])


class _Init:
    _grant: OpenContainment
    _pipes: OutputPipes

    def __init__(
        self,
        channel: Channel,
        keeper_socket: socket.socket,
        spool: Spool,
        namespaces: Namespaces,
        cgroups: ContainmentCgroups | None,
    ) -> None:
        """Prepare all that needs no grant."""
        self._channel = channel
        self._keeper_socket = keeper_socket
        self._spool = spool
        self._namespaces = namespaces
        self._cgroups = cgroups
        self._process_table = table = ProcessTable()
        # Each thread inherits these two settings.
        signal.pthread_sigmask(signal.SIG_BLOCK, (signal.SIGCHLD, signal.SIGALRM))
        linux.set_process_option(linux.PR_SET_KEEPCAPS, True)
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)  # With SIG_IGN the kernel would discard exit codes.
        self._sigchld_descriptor = linux.open_signalfd(signal.SIGCHLD)
        self._threads = CallThreads(self._run_iteration, self._prepare_thread)
        self._commands: deque[AgentToInit] = deque()
        self._spawner = Spawner(self._threads, table, cgroups, self._handle_account)
        self._workers = WorkerCache()
        self._tags = itertools.count(FIRST_ATTEMPT_TAG)
        self._attempts: dict[AttemptId, Attempt] = {}  # Until the outcome is published.
        self._running: dict[int, Attempt] = {}  # By the pid of the unreaped main process.
        self._ending: list[Attempt] = []  # They have no main process any more; descendants may remain.
        self._timed_starts: list[Attempt] = []  # Those that have had a `start_by_s`.
        self._worker_attempts: dict[int, Attempt] = {}  # By the descriptor of the worker's socket.
        self._awaiting_attempts: dict[int, Attempt] = {}  # By each of their `awaited_pidfds`.
        self._notice: Notice | None = None  # Until each main process has stopped, or `STOP_TIMEOUT_S`.
        self._is_closed = False
        self._batch_end_s: float | None = None  # Set for `CLOSE_BATCH_S` after the close.
        self._poller = select.poll()
        self._poller.register(self._sigchld_descriptor, select.POLLIN)
        self._channel_events = 0
        self._spool_descriptor: int | None = None
        self._checkpoint_pipe: CheckpointPipe | None = None

    def open_grant(self, grant: OpenContainment, staging: StagingDirectory, output_directory: str) -> None:
        """Open, while still privileged, what the owner's account could not. No failure is fatal."""
        self._grant = grant
        self._pipes = OutputPipes(grant, staging, output_directory, self._channel, self._poller)
        if grant.queue_id:
            try:
                self._spool_descriptor = self._spool.open_writer()
                self._checkpoint_pipe = CheckpointPipe(self._spool.run_directory)
                self._poller.register(self._checkpoint_pipe.descriptor, select.POLLIN)
            except OSError as error:
                _logger.warning("cannot use the run directory: %s", error, extra={"epoch": grant.epoch})
            self._spawner.require_account(grant.user, lambda _: None)

    def run(self, commands: list[AgentToInit]) -> None:
        self._commands += commands
        self._threads.run_loop()
        if not self._channel.is_at_end:
            wait_in_strict_mode(self._channel)
        self._channel.flush()  # The agent reads from the spool what the socket did not take.

    def _run_iteration(self) -> bool:
        """Return False at the end. The calls that one step submits are made before the next step."""
        if self._commands:
            self._apply_command(self._commands.popleft())
            return True
        timeout_ms = self._apply_deadlines() if self._has_deadlines() else None
        if self._ending:
            self._finish_attempts()
        if self._channel.is_at_end or (self._is_closed and not self._attempts):
            self._pipes.close()
            if self._spool_descriptor is not None:
                os.close(self._spool_descriptor)
            if self._checkpoint_pipe is not None:
                os.close(self._checkpoint_pipe.descriptor)
            self._exit_if_blocked()
            return False
        self._handle_events([descriptor for descriptor, _ in self._flush_and_poll(timeout_ms)])
        return True

    def _exit_if_blocked(self) -> None:
        """Only this ends a blocked thread, whose lock on a directory can keep a process from dying."""
        if self._threads.has_blocked_calls:
            self._channel.flush()
            os._exit(0)

    def _prepare_thread(self) -> None:
        """Capabilities and the parent-death signal belong to a thread, and setuid resets them."""
        self._spawner.prepare_thread()
        bind_to_keeper(self._keeper_socket)

    def _flush_and_poll(self, timeout_ms: float | None) -> list[tuple[int, int]]:
        is_held = self._batch_end_s is not None
        events = select.POLLIN if is_held or self._channel.flush() else select.POLLIN | select.POLLOUT
        if events != self._channel_events:
            self._channel_events = events
            self._poller.register(self._channel.socket, events)
        return self._poller.poll(timeout_ms)

    def _handle_events(self, descriptors: list[int]) -> None:
        answered_attempts, has_wakeup = [], False
        for descriptor in descriptors:
            if descriptor == self._sigchld_descriptor:
                has_wakeup = bool(os.read(descriptor, 4096))
            elif descriptor in self._pipes:
                self._pipes.copy_from_pipe(descriptor)
            elif self._checkpoint_pipe is not None and descriptor == self._checkpoint_pipe.descriptor:
                self._record_checkpoints()
            elif descriptor in self._worker_attempts:
                answered_attempts.append(self._worker_attempts[descriptor])
            elif descriptor in self._awaiting_attempts:
                self._close_pidfd(descriptor)
            else:
                self._commands += self._channel.receive()
        for attempt in answered_attempts:
            if not self._collect_answer(attempt):
                self._discard_worker(attempt)  # The attempt ends with the worker's process.
        if has_wakeup:
            self._reap_children()
            self._threads.finish_blocked_calls()

    def _apply_command(self, command: AgentToInit) -> None:
        match command:
            case StartProcess():
                self._start_attempt(command)
            case KillAttempt():
                if (attempt := self._attempts.get(command.attempt_id)) is not None:
                    self._kill_attempt(attempt, command.kind)
            case SignalProcesses():
                self._begin_notice(command)
            case CloseContainment():
                self._is_closed, self._batch_end_s = True, read_clock_s() + CLOSE_BATCH_S
                for attempt in list(self._attempts.values()):
                    self._kill_attempt(attempt, command.kind)
                self._threads.stop_standby_threads()
                self._process_table.kill_all_processes()
            case ReadAttemptOutput():
                attempt = self._attempts.get(command.attempt_id)
                capture = None if attempt is None else attempt.captures.get(command.stream)
                data = None if capture is None else capture.inline[command.offset :]
                self._channel.enqueue(OutputChunk(command.request_id, data))
            case OpenContainment():
                raise RuntimeError(f"the containment of epoch {self._grant.epoch} got {command}")
            case _:
                assert_never(command)

    def _has_deadlines(self) -> bool:
        return bool(self._timed_starts or self._notice or self._is_closed or self._pipes.has_paused_pipes)

    def _apply_deadlines(self) -> float:
        """Return the milliseconds until the next one."""
        now_s = read_clock_s()
        self._pipes.resume_pipes()
        self._timed_starts = [attempt for attempt in self._timed_starts if attempt.start_by_s is not None]
        for attempt in self._timed_starts:
            if attempt.start_by_s is not None and now_s > attempt.start_by_s:
                if self._has_executed(attempt):
                    self._report_start(attempt, is_started=True)
                else:
                    self._miss_start(attempt)
        if self._notice is not None and now_s >= self._notice.timeout_at_s:
            self._end_notice()
        if self._batch_end_s is not None and now_s >= self._batch_end_s:
            self._batch_end_s = None
            self._spool_expected_outcomes()
            self._exit_if_blocked()
        times_s = [self._batch_end_s, *(attempt.start_by_s for attempt in self._timed_starts)]
        times_s.append(self._notice.timeout_at_s if self._notice else None)
        times_s.append(
            now_s + (BACKLOG_POLL_INTERVAL_S if self._pipes.has_paused_pipes else _MAX_POLL_TIMEOUT_S)
        )
        return 1000 * max(min(time_s for time_s in times_s if time_s is not None) - now_s, 0.0)

    def _handle_account(self, account: Account) -> None:
        bind_to_keeper(self._keeper_socket)
        self._pipes.owner = account.file_owner

    def _start_attempt(self, start: StartProcess) -> None:
        attempt = Attempt(start, next(self._tags), read_clock_s(), start_by_s=start.start_by_s)
        self._attempts[start.attempt_id] = attempt
        if start.start_by_s is not None:
            self._timed_starts.append(attempt)
        self._spawner.require_account(self._grant.user, partial(self._spawn_command, attempt))

    def _spawn_command(self, attempt: Attempt, account_error: Exception | None) -> None:
        if not attempt.is_starting:
            return
        start = attempt.start
        try:
            writers = self._pipes.open_pipes(attempt)
            if account_error is not None:
                raise account_error
            if start.run_command is not None:
                self._namespaces.prepare_command(start.run_command)
            command = self._namespaces.prepare_command(start.command)
            if self._checkpoint_pipe is not None:
                command = self._checkpoint_pipe.add_variable(command)
            descriptors = {1: writers[0], 2: writers[1]}
            if command.worker_request is not None and self._grant.queue_id:
                worker = attempt.worker = self._workers.send_request(
                    command, start.limits, attempt.tag, writers
                )
                self._worker_attempts[worker.socket.fileno()] = attempt
                self._poller.register(worker.socket, select.POLLIN)
                if worker.child_socket is None:
                    attempt.tag, attempt.is_starting = worker.tag, False
                    self._set_main_process(attempt, worker.pid)
                    return
                command = worker.command
                descriptors = {0: worker.child_socket.fileno(), 1: writers[1], 2: writers[1]}
        except (OSError, ValueError) as error:
            self._end_start(attempt, error)
            return
        on_fork, on_end = partial(self._set_main_process, attempt), partial(self._end_start, attempt)
        attempt.spawn = Spawn(start, command, attempt.tag, descriptors, on_fork, on_end)
        self._spawner.start_process(attempt.spawn)

    def _set_main_process(self, attempt: Attempt, pid: int) -> None:
        """A `pid` of 0 means that the child has failed to execute the command."""
        self._running.pop(attempt.pid, None)
        attempt.pid = pid
        if pid:
            self._running[pid] = attempt
            if attempt.worker is not None:
                attempt.worker.set_pid(pid)

    def _end_start(self, attempt: Attempt, error: Exception | None) -> None:
        if not attempt.is_starting:
            return
        if isinstance(error, StartMissedError):
            self._miss_start(attempt)
            return
        attempt.is_starting = False
        if error is not None:
            message = f"cannot start the command: {error}"[:_MAX_ERROR_LENGTH]
            self._pipes.write_error(attempt, f"nodelease: {message}\n")
            attempt.exit_code = EXEC_FAILURE_EXIT_CODE
            attempt.is_directory_missing = isinstance(error, MissingDirectoryError)
            attempt.node_error = message.encode(errors="replace").decode() if is_node_error(error) else ""
            self._end_main_process(attempt)
        self._report_start(attempt, is_started=True)

    def _miss_start(self, attempt: Attempt) -> None:
        self._report_start(attempt, is_started=False)
        self._kill_attempt(attempt, "lost")

    def _report_start(self, attempt: Attempt, *, is_started: bool) -> None:
        if attempt.start_by_s is not None:
            attempt.start_by_s = None
            self._channel.enqueue(RankStarted(is_started))

    def _has_executed(self, attempt: Attempt) -> bool:
        if not attempt.is_starting or not attempt.pid:
            return not attempt.is_starting
        return attempt.pid not in self._running or has_executed(self._process_table.get_proc_pid(attempt.pid))

    def _collect_answer(self, attempt: Attempt) -> bool:
        """End `attempt` if its worker has answered before any signal, and return whether it has."""
        worker = attempt.worker
        if worker is None or attempt.kill_kind or attempt.signal_kind:
            return False
        if (exit_code := worker.receive_exit_code()) is None:
            return False
        self._detach_worker(attempt)
        attempt.exit_code, attempt.duration_s = exit_code, read_clock_s() - attempt.started_at_s
        attempt.is_starting = False
        del self._running[worker.pid]
        self._workers.idle_workers[worker.pid] = worker
        self._publish_outcome(attempt)
        return True

    def _detach_worker(self, attempt: Attempt) -> None:
        if attempt.worker is not None:
            del self._worker_attempts[attempt.worker.socket.fileno()]
            self._poller.unregister(attempt.worker.socket)
            attempt.worker = None

    def _discard_worker(self, attempt: Attempt) -> None:
        if (worker := attempt.worker) is not None:
            self._detach_worker(attempt)
            worker.close()

    def _begin_notice(self, command: SignalProcesses) -> None:
        """Stop each main process. One that then exits instead of stopping had finished before its signal."""
        self._end_notice()
        stopping_pids = set()
        for attempt in list(self._attempts.values()):
            if not self._has_executed(attempt):
                self._kill_attempt(attempt, "reclaimed")
            elif attempt.pid in self._running:
                send_signal(attempt.pid, signal.SIGSTOP)
                stopping_pids.add(attempt.pid)
        processes = self._group_processes() if command.target == "all" else {}
        self._notice = Notice(
            command.signal_number, stopping_pids, processes, read_clock_s() + STOP_TIMEOUT_S
        )

    def _end_notice(self) -> None:
        """A process that has not stopped is blocked in the kernel, was stopped before, or is exiting."""
        if self._notice is not None:
            for pid in list(self._notice.stopping_pids):
                if not has_ended(self._process_table.get_proc_pid(pid)):
                    self._signal_attempt(self._notice, pid)
            self._notice = None

    def _signal_attempt(self, notice: Notice, pid: int) -> None:
        notice.stopping_pids.remove(pid)
        attempt = self._running.get(pid)
        if attempt is None or attempt.kill_kind or self._collect_answer(attempt):
            send_signal(pid, signal.SIGCONT)  # A worker that has answered.
        else:
            attempt.signal_kind = "reclaimed"
            self._await_processes(attempt, notice.signal_processes(pid, attempt.tag))

    def _group_processes(self) -> dict[int | None, list[Process]]:
        """Return the processes by attempt tag."""
        processes: dict[int | None, list[Process]] = {}
        for process in self._process_table.list_processes():
            attempt = self._running.get(process.pid) or self._running.get(process.group_id)
            tag = _read_attempt_tag(process.proc_pid) if attempt is None else attempt.tag
            processes.setdefault(tag, []).append(process)
        return processes

    def _await_processes(self, attempt: Attempt, pids: list[int]) -> None:
        for pid in pids:
            with contextlib.suppress(OSError):
                attempt.awaited_pidfds.add(pidfd := linux.open_pidfd(pid))
                self._awaiting_attempts[pidfd] = attempt
                self._poller.register(pidfd, select.POLLIN)

    def _close_pidfd(self, pidfd: int) -> None:
        self._awaiting_attempts.pop(pidfd).awaited_pidfds.remove(pidfd)
        self._poller.unregister(pidfd)
        os.close(pidfd)

    def _kill_attempt(self, attempt: Attempt, kind: OutcomeKind) -> None:
        if self._collect_answer(attempt):
            return
        if attempt.start_by_s is not None and self._has_executed(attempt):
            self._report_start(attempt, is_started=True)
        attempt.start_by_s = None
        for pidfd in list(attempt.awaited_pidfds):
            self._close_pidfd(pidfd)
        if attempt.pid in self._running:
            attempt.kill_kind = attempt.kill_kind or kind
            send_signal(attempt.pid, signal.SIGKILL)
        elif attempt.is_starting and not attempt.pid:
            attempt.kill_kind, attempt.exit_code, attempt.is_starting = kind, None, False
            if attempt.spawn is not None:
                attempt.spawn.is_abandoned = True
            self._end_main_process(attempt)

    def _reap_children(self) -> None:
        with contextlib.suppress(ChildProcessError):
            while (child := os.wait4(-1, os.WNOHANG | os.WUNTRACED))[0]:
                pid, status, usage = child
                if (notice := self._notice) is not None and pid in notice.stopping_pids:
                    if os.WIFSTOPPED(status):
                        self._signal_attempt(notice, pid)
                    notice.stopping_pids.discard(pid)
                if os.WIFSTOPPED(status):
                    continue
                self._workers.discard_worker(pid)
                if (attempt := self._running.pop(pid, None)) is None:
                    continue
                attempt.exit_code = os.waitstatus_to_exitcode(status)
                if attempt.start.command.worker_request is None:
                    attempt.cpu_time_s = usage.ru_utime + usage.ru_stime
                    attempt.peak_memory_bytes = usage.ru_maxrss * 1024
                if self._cgroups and attempt.exit_code == -signal.SIGKILL and not attempt.kill_kind:
                    attempt.kill_reason = self._cgroups.describe_oom_kill(attempt.tag, attempt.start.limits)
                    if attempt.kill_reason:
                        self._pipes.write_error(attempt, f"nodelease: {attempt.kill_reason}\n")
                if not attempt.awaited_pidfds:
                    send_signal(-pid, signal.SIGKILL)  # Its process group.
                self._end_main_process(attempt)

    def _end_main_process(self, attempt: Attempt) -> None:
        self._discard_worker(attempt)
        attempt.duration_s = read_clock_s() - attempt.started_at_s
        if attempt not in self._ending:
            self._ending.append(attempt)

    def _kill_orphans(self, spared_tags: set[int]) -> set[int | None]:
        """Kill each adopted process that has none of `spared_tags`, and return their attempt tags.

        Every descendant of an ended attempt is such a process or descends from one. Killing one makes its
        children ours, and its SIGCHLD brings the next pass.
        """
        orphan_tags: set[int | None] = set()
        known_pids = self._running.keys() | self._workers.idle_workers.keys()
        for pid, proc_pid in self._process_table.list_unknown_children(known_pids):
            if (tag := _read_attempt_tag(proc_pid)) not in spared_tags:
                orphan_tags.add(tag)
                send_signal(pid, signal.SIGKILL)
        return orphan_tags

    def _finish_attempts(self) -> None:
        ended = [
            attempt for attempt in self._ending if not attempt.is_starting and not attempt.awaited_pidfds
        ]
        if not ended:
            return
        ended_tags = {attempt.tag for attempt in ended}
        orphan_tags = self._kill_orphans({attempt.tag for attempt in self._attempts.values()} - ended_tags)
        if not orphan_tags <= ended_tags:
            return  # A process that changed its tag may belong to any of them.
        for attempt in sorted(ended, key=lambda attempt: attempt.get_kind() != "exited"):
            if attempt.tag not in orphan_tags:
                self._ending.remove(attempt)
                self._publish_outcome(attempt)

    def _spool_expected_outcomes(self) -> None:
        """The init is killed `CLOSE_TIMEOUT_S` after the close, however slowly the processes exit.

        The agent reads these outcomes only after it has proven the containment empty.
        """
        running = self._running.items()
        exit_codes = {pid: read_exit_code(self._process_table.get_proc_pid(pid)) for pid, _ in running}
        self._reap_children()
        for attempt in self._attempts.values():
            if attempt.pid in self._running:
                attempt.exit_code = exit_codes[attempt.pid]
                attempt.duration_s = read_clock_s() - attempt.started_at_s
            if not attempt.is_starting:
                self._spool_outcome(attempt)

    def _record_checkpoints(self) -> None:
        if self._checkpoint_pipe is not None and (task_ids := self._checkpoint_pipe.read_task_ids()):
            for attempt_id, attempt in self._attempts.items():
                if attempt_id.task_id in task_ids:
                    attempt.saved_s = read_clock_s() - attempt.started_at_s
                    self._channel.enqueue(CheckpointReported(attempt_id, attempt.saved_s))

    def _spool_outcome(self, attempt: Attempt) -> SpoolRecord:
        if attempt.get_kind() != "exited":  # A signal handler may have reported one since the last poll.
            self._record_checkpoints()
        unsaved = self._pipes.drain_pipes(attempt)
        outcome = attempt.create_outcome(self._grant.epoch)
        record = self._spool.create_record(self._grant.queue_id, outcome, unsaved)
        if attempt.start.spool_offset is not None:
            write_record(self._spool_descriptor, attempt.start.spool_offset, record)
        return record

    def _publish_outcome(self, attempt: Attempt) -> None:
        record = self._spool_outcome(attempt)
        self._pipes.close_pipes(attempt)
        del self._attempts[attempt.start.attempt_id]
        self._channel.enqueue(AttemptEnded(record.outcome, record.unsaved))
        if self._cgroups and not self._is_closed:  # After the close, the agent removes them.
            tags = {attempt.tag for attempt in self._attempts.values()}
            self._cgroups.remove_unused(tags | {worker.tag for worker in self._workers.idle_workers.values()})


def _read_attempt_tag(proc_pid: int) -> int | None:
    return tags[0] if (tags := read_tags(proc_pid)) is not None else None
