"""Process 1 of a containment: it starts, reaps and kills the owner's processes, and spools outcomes."""

import contextlib
import itertools
import logging
import os
import select
import signal
import socket
from dataclasses import dataclass, field
from typing import assert_never

from nodelease import linux
from nodelease.agent.account import Account
from nodelease.agent.containment.channel import (
    INIT_DECODER,
    AgentToInit,
    AttemptEnded,
    Channel,
    RankOutputFailed,
    RankStarted,
    ReadAttemptOutput,
)
from nodelease.agent.containment.emptiness import wait_in_strict_mode
from nodelease.agent.containment.namespaces import Namespaces
from nodelease.agent.containment.output import (
    OutputCapture,
    OutputDirectory,
    RankLog,
    copy_from_pipe,
    create_log_file,
)
from nodelease.agent.containment.process_table import ProcessTable, send_signal
from nodelease.agent.containment.workers import Worker, WorkerPool
from nodelease.agent.effects import (
    CloseContainment,
    KillAttempt,
    OpenContainment,
    SignalProcesses,
    StartProcess,
)
from nodelease.agent.process_tags import FIRST_ATTEMPT_TAG, read_tags, set_attempt_tag
from nodelease.agent.spool import Spool, write_outcome
from nodelease.protocol.attempts import AttemptId, Outcome, OutcomeKind, OutputChunk
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.message import Command
from nodelease.result_directories import create_sync_command, revalidate_directories

EXEC_FAILURE_EXIT_CODE = 127
# The outcomes of a close are sent together, unless a process takes longer than this to die.
CLOSE_BATCH_S = 0.25

_logger = logging.getLogger(__name__)


@dataclass(slots=True)
class _Attempt:
    attempt_id: AttemptId
    tag: int
    started_at_s: float
    spool_offset: int | None
    pid: int = 0
    worker: Worker | None = None  # Set while its answer is awaited.
    sync_command: Command | None = None  # Becomes the main process after exit code 0.
    is_syncing: bool = False  # Its command has succeeded, so only the close of the containment kills it.
    captures: dict[str, OutputCapture] = field(default_factory=dict)  # By stream.
    # (reader, writer). The init keeps the writer, so that the exit wakes it once, and not for each pipe too.
    pipes: list[tuple[int, int]] = field(default_factory=list)
    signal_kind: OutcomeKind | None = None  # Set by a signal that it can handle.
    kill_kind: OutcomeKind | None = None  # Set by SIGKILL.
    exit_code: int | None = None
    duration_s: float = 0.0

    def get_kind(self) -> OutcomeKind:
        if self.is_syncing and self.exit_code == 0:
            return "exited"
        # SIGKILL reaches the main process first, so any other status means that it had already ended.
        return self.signal_kind or (self.kill_kind if self.exit_code == -signal.SIGKILL else None) or "exited"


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
) -> None:
    bind_to_keeper(keeper_socket)
    if os.getpid() != 1:
        raise RuntimeError(f"the init has pid {os.getpid()}, so it is not in a new PID namespace")
    linux.set_process_option(linux.PR_SET_NAME, b"nodelease-init")
    namespaces.enter()
    process_table = ProcessTable()
    keeper_socket.send(b"\0")  # Ready.
    if not keeper_socket.recv(1):  # Sent once the kernel timer is armed.
        return
    channel = Channel(agent_socket, INIT_DECODER)
    poller = select.poll()
    poller.register(agent_socket, select.POLLIN)
    while not (commands := channel.receive()):
        if channel.is_at_end:
            return
        poller.poll()
    init = _Init(channel, commands[0], process_table, spool, output_directory, namespaces)
    bind_to_keeper(keeper_socket)
    init.run(commands[1:])


class _Init:
    def __init__(
        self,
        channel: Channel,
        grant: OpenContainment,
        process_table: ProcessTable,
        spool: Spool,
        output_directory: str,
        namespaces: Namespaces,
    ) -> None:
        self._channel = channel
        self._namespaces = namespaces
        self._grant = grant
        self._process_table = process_table
        self._account = Account(grant.user)
        self._tags = itertools.count(FIRST_ATTEMPT_TAG)
        self._running: dict[int, _Attempt] = {}  # By the pid of the main process.
        self._ending: list[_Attempt] = []  # The main process is reaped; descendants may remain.
        self._captures: dict[int, OutputCapture | RankLog] = {}  # By pipe.
        self._workers = WorkerPool(self._account)
        self._worker_attempts: dict[int, _Attempt] = {}  # By the descriptor of the worker's socket.
        self._closed_at_s: float | None = None
        self._poller = select.poll()
        self._channel_events = 0
        self._spool_descriptor: int | None = None
        self._rank_output_descriptor: int | None = None
        self._output_directory = OutputDirectory(
            os.path.join(output_directory, "tasks", grant.queue_id), None
        )
        self._open_files(spool)
        self._account.drop_privileges(may_kill_any_process=True)

    def run(self, commands: list[AgentToInit]) -> None:
        wakeup_reader, wakeup_writer = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        signal.set_wakeup_fd(wakeup_writer, warn_on_full_buffer=False)
        signal.signal(signal.SIGCHLD, lambda *_: None)
        self._poller.register(wakeup_reader, select.POLLIN)
        while not self._channel.is_at_end:
            for command in commands:
                self._apply_command(command)
            commands = []
            self._finish_attempts()
            if self._closed_at_s is not None and not self._running and not self._ending:
                self._close_files()
                wait_in_strict_mode(self._channel)
                self._channel.flush()
                return  # The agent reads from the spool what the socket did not take.
            answered_attempts, has_child_signal = [], False
            for descriptor, _ in self._flush_and_poll():
                if descriptor == wakeup_reader:
                    has_child_signal = bool(os.read(wakeup_reader, 4096))
                elif descriptor in self._worker_attempts:
                    answered_attempts.append(self._worker_attempts[descriptor])
                elif descriptor not in self._captures:
                    commands = self._channel.receive()
                else:
                    copy_from_pipe(descriptor, self._captures[descriptor])
            for attempt in answered_attempts:
                self._receive_answer(attempt)
            if has_child_signal:
                self._reap_children()

    def _flush_and_poll(self) -> list[tuple[int, int]]:
        hold_s = 0.0 if self._closed_at_s is None else self._closed_at_s + CLOSE_BATCH_S - read_clock_s()
        events = select.POLLIN if hold_s > 0 or self._channel.flush() else select.POLLIN | select.POLLOUT
        if events != self._channel_events:
            self._channel_events = events
            self._poller.register(self._channel.socket, events)
        return self._poller.poll(1000 * hold_s if hold_s > 0 else None)

    def _open_files(self, spool: Spool) -> None:
        """Open, while still privileged, what the owner's account could not create. No failure is fatal."""
        grant, take_ownership = self._grant, self._account.take_ownership
        try:
            if grant.queue_id:
                self._spool_descriptor = spool.open_writer()
        except OSError as error:
            _logger.warning("cannot open the spool: %s", error, extra={"epoch": grant.epoch})
        try:
            if grant.rank_output_path:
                self._rank_output_descriptor = create_log_file(grant.rank_output_path)
                take_ownership(self._rank_output_descriptor)  # The descriptor is usable even if this fails.
            elif grant.queue_id:
                path = self._output_directory.path
                os.makedirs(path, mode=0o700, exist_ok=True)
                descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW)
                try:
                    self._output_directory = OutputDirectory(path, take_ownership(descriptor))
                except PermissionError:
                    os.rmdir(path)  # With NFS's root_squash it is not the owner's, who can create it instead.
        except OSError as error:
            _logger.warning("cannot open the output: %s", error, extra={"epoch": grant.epoch})

    def _close_files(self) -> None:
        descriptors = (
            self._spool_descriptor,
            self._rank_output_descriptor,
            self._output_directory.descriptor,
        )
        for descriptor in descriptors:
            if descriptor is not None:
                with contextlib.suppress(OSError):
                    os.close(descriptor)

    def _apply_command(self, command: AgentToInit) -> None:
        match command:
            case StartProcess():
                self._start_attempt(command)
            case KillAttempt():
                for attempt in self._running.values():
                    if attempt.attempt_id == command.attempt_id and not attempt.is_syncing:
                        self._kill_main_process(attempt, command.kind)
            case SignalProcesses():
                self._reap_children()
                for attempt in self._running.values():
                    attempt.signal_kind = attempt.kill_kind or "reclaimed"
                send_signal(-1, command.signal_number)
            case CloseContainment():
                self._closed_at_s = self._closed_at_s or read_clock_s()
                for attempt in self._running.values():
                    self._kill_main_process(attempt, command.kind)
                self._process_table.kill_all_processes()
            case ReadAttemptOutput():
                self._channel.enqueue(OutputChunk(command.request_id, self._read_output(command)))
            case OpenContainment():
                raise RuntimeError(f"the containment of epoch {self._grant.epoch} got {command}")
            case _:
                assert_never(command)

    def _start_attempt(self, start: StartProcess) -> None:
        attempt = _Attempt(start.attempt_id, next(self._tags), read_clock_s(), start.spool_offset)
        if start.start_by_s is not None and attempt.started_at_s > start.start_by_s:
            self._channel.enqueue(RankStarted(False))
            return
        writers: list[int] = []
        try:
            start.command = self._namespaces.prepare_command(start.command)
            revalidate_directories(start.stale_directories)
            for stream in ("stdout", "stderr"):
                writers.append(self._open_stream(attempt, stream))
            if start.command.worker_request is not None and self._grant.queue_id:
                worker = attempt.worker = self._workers.send_request(start.command, attempt.tag, writers)
                attempt.pid, attempt.tag = worker.pid, worker.tag
                self._worker_attempts[worker.socket.fileno()] = attempt
                self._poller.register(worker.socket, select.POLLIN)
            else:
                set_attempt_tag(attempt.tag)
                attempt.pid = self._account.spawn_command(start.command, *writers)
                attempt.sync_command = create_sync_command(start.command) if self._grant.queue_id else None
            self._running[attempt.pid] = attempt
        except (OSError, ValueError) as error:
            self._fail_start(attempt, writers, error)
        if start.start_by_s is not None:
            self._channel.enqueue(RankStarted(True))

    def _fail_start(self, attempt: _Attempt, writers: list[int], error: Exception) -> None:
        if writers:
            notice = f"nodelease: cannot start the command: {error}"[:1000] + "\n"
            with contextlib.suppress(OSError):
                os.write(writers[-1], notice.encode(errors="replace"))
        attempt.exit_code = EXEC_FAILURE_EXIT_CODE
        self._ending.append(attempt)

    def _end_main_process(self, attempt: _Attempt) -> None:
        """End `attempt`, unless it has a result directory to sync before it counts as a success."""
        command, attempt.sync_command = attempt.sync_command, None
        if command is not None and attempt.exit_code == 0 and self._closed_at_s is not None:
            attempt.signal_kind = attempt.signal_kind or attempt.kill_kind
        if command is None or attempt.exit_code != 0 or attempt.signal_kind:
            self._ending.append(attempt)
            return
        writers = [writer for _, writer in attempt.pipes]
        attempt.is_syncing, attempt.kill_kind = True, None
        try:
            set_attempt_tag(attempt.tag)
            attempt.pid = self._account.spawn_command(command, *writers, blocks_signals=True)
            self._running[attempt.pid] = attempt
        except (OSError, ValueError) as error:
            self._fail_start(attempt, writers, error)

    def _receive_answer(self, attempt: _Attempt) -> None:
        """End `attempt` if its worker has answered. Otherwise it ends with the worker's process."""
        if (worker := self._detach_worker(attempt)) is None:
            return
        exit_code = worker.receive_exit_code()
        if exit_code is None or attempt.kill_kind or attempt.signal_kind:
            worker.socket.close()
            return
        attempt.exit_code, attempt.duration_s = exit_code, read_clock_s() - attempt.started_at_s
        del self._running[worker.pid]
        self._workers.idle_workers[worker.pid] = worker
        self._publish_outcome(attempt)

    def _detach_worker(self, attempt: _Attempt) -> Worker | None:
        worker, attempt.worker = attempt.worker, None
        if worker is not None:
            del self._worker_attempts[worker.socket.fileno()]
            self._poller.unregister(worker.socket)
        return worker

    def _open_stream(self, attempt: _Attempt, stream: str) -> int:
        """Return the descriptor to which the attempt writes `stream`. A rank has one for both streams."""
        if self._grant.queue_id:
            file_name = f"{attempt.attempt_id.task_id}.{attempt.attempt_id.attempt}.{stream}"
            attempt.captures[stream] = OutputCapture(self._output_directory, file_name)
            self._open_pipe(attempt, attempt.captures[stream])
        elif not attempt.pipes:
            log = RankLog(
                self._grant.rank_output_path,
                self._rank_output_descriptor,
                lambda error: self._channel.enqueue(RankOutputFailed(error)),
            )
            self._open_pipe(attempt, log)
        return attempt.pipes[-1][1]

    def _open_pipe(self, attempt: _Attempt, target: OutputCapture | RankLog) -> None:
        reader, writer = os.pipe()
        os.set_blocking(reader, False)
        self._captures[reader] = target
        attempt.pipes.append((reader, writer))
        self._poller.register(reader, select.POLLIN)

    def _read_output(self, request: ReadAttemptOutput) -> bytes | None:
        for attempt in (*self._running.values(), *self._ending):
            if attempt.attempt_id == request.attempt_id and request.stream in attempt.captures:
                return attempt.captures[request.stream].read_chunk(min(max(0, request.offset), 2**62))
        return None

    def _kill_main_process(self, attempt: _Attempt, kind: OutcomeKind) -> None:
        attempt.kill_kind = attempt.kill_kind or kind
        send_signal(attempt.pid, signal.SIGKILL)

    def _reap_children(self) -> None:
        with contextlib.suppress(ChildProcessError):
            while (child := os.waitpid(-1, os.WNOHANG))[0]:
                self._workers.discard_worker(child[0])
                if (attempt := self._running.pop(child[0], None)) is not None:
                    if (worker := self._detach_worker(attempt)) is not None:
                        worker.socket.close()
                    attempt.exit_code = os.waitstatus_to_exitcode(child[1])
                    attempt.duration_s = read_clock_s() - attempt.started_at_s
                    send_signal(-attempt.pid, signal.SIGKILL)  # Its process group.
                    self._end_main_process(attempt)

    def _kill_orphans(self) -> set[int | None]:
        """Kill each adopted process that belongs to no running attempt, and return their attempt tags.

        Every descendant of an ended attempt is such a process or descends from one. Killing one makes its
        children ours, and its SIGCHLD brings the next pass.
        """
        orphan_tags: set[int | None] = set()
        running_tags = {attempt.tag for attempt in self._running.values()}
        known_pids = self._running.keys() | self._workers.idle_workers.keys()
        for pid, proc_pid in self._process_table.list_unknown_children(known_pids):
            tag = tags[0] if (tags := read_tags(proc_pid)) is not None else None
            if tag not in running_tags:
                orphan_tags.add(tag)
                send_signal(pid, signal.SIGKILL)
        return orphan_tags

    def _finish_attempts(self) -> None:
        if not self._ending:
            return
        orphan_tags = self._kill_orphans()
        if not orphan_tags <= {attempt.tag for attempt in self._ending}:
            return  # A process that changed its tag may belong to any of them.
        finished = [attempt for attempt in self._ending if attempt.tag not in orphan_tags]
        self._ending = [attempt for attempt in self._ending if attempt.tag in orphan_tags]
        for attempt in sorted(finished, key=lambda attempt: attempt.get_kind() != "exited"):
            self._publish_outcome(attempt)

    def _publish_outcome(self, attempt: _Attempt) -> None:
        for reader, writer in attempt.pipes:
            os.close(writer)
            target = self._captures.pop(reader)
            while copy_from_pipe(reader, target):
                pass
            if isinstance(target, RankLog) and attempt.get_kind() == "exited":
                target.sync()
            self._poller.unregister(reader)
            os.close(reader)
        outputs = {stream: capture.finish() for stream, capture in attempt.captures.items()}
        outcome = Outcome(
            attempt.attempt_id,
            self._grant.epoch,
            attempt.get_kind(),
            attempt.exit_code,
            attempt.duration_s,
            outputs.get("stdout"),
            outputs.get("stderr"),
        )
        if attempt.spool_offset is not None:
            write_outcome(self._spool_descriptor, attempt.spool_offset, self._grant.queue_id, outcome)
        self._channel.enqueue(AttemptEnded(outcome))
