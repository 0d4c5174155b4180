"""Connects the fence to the scheduler, the pilots, the containment and the spool."""

import asyncio
import itertools
import logging
import math
import secrets
import signal
import time
from collections.abc import Callable
from functools import partial
from typing import Any, cast

from msgspec.structs import replace

from nodelease.agent.containment.channel import (
    AgentToSupervisor,
    AttemptEnded,
    CheckExits,
    CheckpointReported,
    MainProcessExited,
    OutputStaged,
    RankOutputFailed,
    RankStarted,
    ReadAttemptOutput,
    RunInterrupted,
    SupervisorToAgent,
)
from nodelease.agent.containment.settings import ContainmentSettings
from nodelease.agent.deadlines import (
    COMMAND_START_DELAY_S,
    CONFIRMATION_TIMEOUT_S,
    MAX_DEFERRAL_S,
    SLOW_LOG_THRESHOLD_S,
    STALL_TOLERANCE_S,
)
from nodelease.agent.deferral import Deferral
from nodelease.agent.effects import (
    CheckLeasePermit,
    CloseContainment,
    DeleteOutcome,
    Effect,
    OpenContainment,
    RunHooks,
    SendReport,
    SendToPilot,
    SetKillTimer,
    SignalProcesses,
    SpoolOutcome,
    StartProcess,
)
from nodelease.agent.fence import Fence
from nodelease.agent.handles.exit_monitor import ExitMonitor, read_anonymous_memory_kib
from nodelease.agent.handles.handle import Containment
from nodelease.agent.handles.pool import ContainmentPool
from nodelease.agent.lease_permits import PermitChecker
from nodelease.agent.output.saver import COPY_TIMEOUT_S, OutputSaver
from nodelease.agent.output.staging import UnsavedFiles
from nodelease.agent.program_queries import ProgramQueries
from nodelease.agent.runs.launcher import Launcher, LaunchListeners
from nodelease.agent.runs.rank_spool import RankSpool
from nodelease.agent.site.former_owner import FormerOwnerFile
from nodelease.agent.site.health import HealthMonitor
from nodelease.agent.site.holder_exit import NOTICE_SIGNAL, HolderExit, poll_until
from nodelease.agent.site.hooks import HookRunner
from nodelease.agent.site.logins import LoginGuard
from nodelease.agent.site.sentinel import Sentinel, is_killed_by_others
from nodelease.config import HealthHook, Hook, Timeouts
from nodelease.protocol.attempts import (
    Outcome,
    OutcomeKind,
    OutputChunk,
    PilotToAgent,
    ReadOutput,
    format_task_output_path,
)
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.containers import CONTAINER_VARIABLE, insert_launcher
from nodelease.protocol.errors import NodeleaseError
from nodelease.protocol.node import (
    AgentHello,
    NodeDescription,
    NodeReport,
    Probe,
    ProgramQuery,
    Revoke,
    SchedulerToAgent,
)
from nodelease.transport.connection import Connection, Handler
from nodelease.transport.leader_link import LeaderLink

_TIMER_RESOLUTION_S = 0.001
# The first two samples of a slow exit precede the report that answers the Revoke.
_FIRST_EXIT_SAMPLE_INTERVAL_S = 0.1
_EXIT_SAMPLE_INTERVAL_S = 0.5

_logger = logging.getLogger(__name__)


class AgentService:
    def __init__(
        self,
        name: str,
        description: NodeDescription,
        timeouts: Timeouts,
        settings: ContainmentSettings,
        listeners: LaunchListeners,
        *,
        sentinel: Sentinel | None = None,
        holder_exit: HolderExit | None = None,
        hooks: tuple[Hook, ...] = (),
        health_hooks: tuple[HealthHook, ...] = (),
        logins: LoginGuard | None = None,
        former_owner_file: FormerOwnerFile | None = None,
        container_command: tuple[str, ...] = (),
    ) -> None:
        self._container_command = container_command
        self._sentinel, self._holder_exit = sentinel, holder_exit
        boot_id = secrets.token_hex(16)
        self.link = LeaderLink(AgentHello(boot_id, description), SchedulerToAgent, self._handle_scheduler)
        self.pilot_handler = Handler(
            PilotToAgent, lambda _: None, self._handle_pilot, self._handle_disconnect
        )
        self._spool = settings.spool
        self._spool.claim_file(name)
        records = self._spool.load_outcomes()
        self._rank_spool = RankSpool(self._spool, [record for record in records if not record.queue_id])
        records = [record for record in records if record.queue_id]
        saved_outcomes = [(record.queue_id, record.outcome) for record in records if record.unsaved is None]
        self._fence = Fence(
            name, boot_id, description, timeouts, saved_outcomes, has_hooks=bool(hooks or logins)
        )
        self._unsaved_records = [record for record in records if record.unsaved is not None]
        self._saver = OutputSaver(self._spool.run_directory, self._handle_rank_error, self._finish_task)
        self._permits = PermitChecker(name, settings.output_directory, self._handle_lease_permit)
        self._empty_memory_kib = 0  # At the start of the latest grant.
        self._exit_timer: asyncio.TimerHandle | None = None
        self._start_timer: asyncio.TimerHandle | None = None
        self.launcher = Launcher(
            name,
            description,
            listeners,
            lambda: self._fence.active_grant,
            self._send_run_command,
            self._request_report,
        )
        self._hook_runner = HookRunner(hooks, name, settings.daemon_tag)
        self._former_owner_file = former_owner_file
        self._logins = logins
        self._health = HealthMonitor(health_hooks, self._hook_runner, self._request_report)
        self._health_task: asyncio.Task[None] | None = None
        self._hook_task: asyncio.Task[None] | None = None
        self._loop = asyncio.get_running_loop()
        self._containment: Containment | None = None  # Of `_grant`, until it is proven empty.
        self._grant: OpenContainment | None = None
        self._pool = ContainmentPool(
            settings,
            self._handle_supervisor_messages,
            self._handle_containment_end,
            self._finish_task,
            self._request_report,
        )
        self._program_queries = ProgramQueries(
            self.link.send, settings.namespaces.private_paths, self._expect_command
        )
        self._output_requests: dict[int, tuple[Connection, int]] = {}
        self._request_ids = itertools.count()
        self._timer: asyncio.TimerHandle | None = None
        self._timer_at_s = math.inf
        self._logged_state = (0, "clean")
        self._deferral = Deferral()  # Of the messages to pilots and the log of the node's states.
        self._is_stopping = self._has_reported_unsaved_results = False
        self._held_ending_tasks: set[asyncio.Task[None]] = set()
        self.failure: asyncio.Future[None] = self._loop.create_future()  # Gets an unexpected exception.

    async def start(self) -> None:
        """Create the first spare, which shows that this machine supports the containment."""
        if error := await self._pool.create_first_spare():
            raise NodeleaseError(
                f"{error}; run the agent as root, or allow unprivileged user namespaces "
                "(sysctl user.max_user_namespaces; on Ubuntu, kernel.apparmor_restrict_unprivileged_userns=0)"
            )
        self._program_queries.start()
        if self._sentinel is not None and self._holder_exit is None:
            self._pause_time_limits_in_suspensions()
        while self._unsaved_records:
            queue_id, outcome, unsaved, _ = self._unsaved_records.pop()
            assert unsaved is not None
            self._save_outcome(queue_id, outcome, unsaved)
        if (former_exit := self._rank_spool.former_exit) is not None and former_exit.unsaved is not None:
            log_error: asyncio.Future[str] = self._loop.create_future()
            # The node is silent meanwhile, which counts toward `node_timeout_s`.
            self._saver.sync_rank_log(former_exit.unsaved, log_error.set_result, SLOW_LOG_THRESHOLD_S)
            self._rank_spool.record_log_error(await asyncio.shield(log_error))
        self._close_abandoned_streams()
        self._handle_timer()
        self._health_task = self._loop.create_task(self._health.run())
        self._health_task.add_done_callback(self._finish_task)
        await self._health.has_results.wait()  # A restart must not return a failing node to use.

    def set_hooks(
        self,
        hooks: tuple[Hook, ...],
        health_hooks: tuple[HealthHook, ...],
        open_file: Callable[[], FormerOwnerFile],
    ) -> None:
        self._hook_runner.set_hooks(hooks)
        self._health.set_hooks(health_hooks)
        if hooks and self._former_owner_file is None:
            self._former_owner_file = open_file()
            if (grant := self._fence.active_grant) is not None:
                self._former_owner_file.save_request(RunHooks(grant.owner, grant.user))
            self._fence.enable_hooks()

    async def stop(self) -> None:
        """Kill every process, and send the outcomes and a last report to the peers that are connected."""
        self._is_stopping = True
        self._deferral.end()
        if self._holder_exit is not None:
            self._holder_exit.advance_leave_time(read_clock_s())
        self._receive_pending_outcomes()
        self._apply_endings(self.launcher.conclude_ranks())
        self._apply_effects(self._fence.handle_shutdown(read_clock_s()))
        for task in filter(None, (self._hook_task, self._health_task)):
            task.cancel()
        await self._pool.close()
        await self._saver.wait_until_saved(COPY_TIMEOUT_S)
        if self._logins is not None:
            await self._logins.close()
        if self._holder_exit is not None:
            await poll_until(lambda: not self._fence.has_unconfirmed_outcomes, CONFIRMATION_TIMEOUT_S)
        self._saver.stop()
        await asyncio.sleep(_TIMER_RESOLUTION_S)  # Connections write in the next iteration of the loop.

    async def wait_for_holder_exit(self, holder_exit: HolderExit) -> None:
        def handle_notice() -> None:
            holder_exit.handle_notice()
            self._request_report()

        self._loop.add_signal_handler(NOTICE_SIGNAL, handle_notice)
        # A suspended holder would keep its tasks, with their memory, beside the job that has preempted it.
        self._loop.add_signal_handler(signal.SIGTSTP, lambda: holder_exit.advance_leave_time(read_clock_s()))
        await holder_exit.wait_until_due(
            lambda: self._fence.state == "clean" and not self._fence.has_unsaved_results
        )

    def _pause_time_limits_in_suspensions(self) -> None:
        """Slurm sends SIGTSTP 2 s before it stops a job's processes."""

        def apply_signal(handle_event: Callable[[float], list[Effect]]) -> None:
            self._apply_effects(handle_event(read_clock_s()))

        self._loop.add_signal_handler(signal.SIGTSTP, apply_signal, self._fence.handle_suspension)
        self._loop.add_signal_handler(signal.SIGCONT, apply_signal, self._fence.handle_resumption)

    def _request_report(self) -> None:
        self._handle_scheduler(Probe())

    def _handle_scheduler(self, message: SchedulerToAgent) -> None:
        if isinstance(message, Probe) and message.program_query is not None:
            self._program_queries.start_lookup(message.program_query)
            return
        if self._holder_exit is not None and isinstance(message, Revoke):
            self._holder_exit.handle_revoke(message)
        self._receive_pending_outcomes()
        self._apply_effects(self._fence.handle_scheduler_message(message, read_clock_s()))
        if isinstance(message, Revoke) and message.next_user:
            self._pool.expect_user(message.next_user)

    def _expect_command(self, query: ProgramQuery, uses_mpi: bool) -> None:
        self._pool.expect_user(query.user)
        if uses_mpi:
            self.launcher.mpi_program = query.program

    def _handle_pilot(self, connection: Connection, message: PilotToAgent) -> None:
        if isinstance(message, ReadOutput):
            self._read_output(connection, message)
        else:
            self._apply_effects(self._fence.handle_pilot_message(connection, message, read_clock_s()))

    def _read_output(self, connection: Connection, request: ReadOutput) -> None:
        def send_chunk(data: bytes | None) -> None:
            connection.send(OutputChunk(request.request_id, data))

        queue_id, attempt_id, offset = (
            request.queue_id,
            request.attempt_id,
            min(max(0, request.offset), 2**62),
        )
        if self._saver.read_stream(
            format_task_output_path(queue_id, attempt_id, request.generation_base, request.stream),
            offset,
            send_chunk,
        ):
            return
        if self._containment is not None and self._fence.is_running(queue_id, attempt_id):
            request_id = next(self._request_ids)
            self._output_requests[request_id] = (connection, request.request_id)
            self._containment.send(ReadAttemptOutput(request_id, attempt_id, request.stream, offset))
        elif (outcome := self._fence.get_unsaved_outcome(queue_id, attempt_id)) is not None:
            output = outcome.stdout if request.stream == "stdout" else outcome.stderr
            send_chunk(b"" if output is None else output.inline[offset:])
        else:
            send_chunk(None)

    def _handle_lease_permit(self, check: CheckLeasePermit) -> None:
        self._apply_effects(self._fence.handle_lease_permit(check, read_clock_s()))

    def _handle_disconnect(self, connection: Connection) -> None:
        self._fence.handle_disconnect(connection)

    def _handle_timer(self) -> None:
        self._timer_at_s = math.inf
        self._receive_pending_outcomes()
        self._apply_effects(self._fence.handle_timer(read_clock_s()))

    def _receive_pending_outcomes(self) -> None:
        """An agent that resumes after a stop must report a command's exit, not its later walltime."""
        if self._containment is not None:
            self._containment.receive_messages()

    def _handle_supervisor_messages(self, messages: list[SupervisorToAgent]) -> None:
        endings = []
        for message in self.launcher.fold_messages(messages):
            if isinstance(message, AttemptEnded):
                if self._sentinel is not None and is_killed_by_others(message.outcome):
                    task = self._loop.create_task(self._apply_held_ending(self._sentinel, message))
                    self._held_ending_tasks.add(task)
                    task.add_done_callback(self._held_ending_tasks.discard)
                    task.add_done_callback(self._finish_task)
                else:
                    endings.append(message)
            elif isinstance(message, MainProcessExited):
                pass  # The launcher reports it.
            elif isinstance(message, RunInterrupted):
                self._apply_effects(self._fence.handle_interruption(read_clock_s()))
            elif isinstance(message, CheckpointReported):
                self._fence.record_checkpoint(message.attempt_id, message.saved_s)
            elif isinstance(message, CheckExits):
                self._fence.record_exit_check(message.time_s)
            elif isinstance(message, OutputStaged):
                self._saver.follow_stream(message.job)
            elif isinstance(message, RankStarted):
                self._apply_effects(
                    self._fence.handle_rank_start(
                        message.is_started, read_clock_s(), message.time_s, is_partial=message.is_partial
                    )
                )
            elif isinstance(message, RankOutputFailed):
                self._apply_effects(self._fence.handle_rank_output_error(message.error, read_clock_s()))
            else:
                self._answer_output_request(message.request_id, message.data)
        if endings or not all(isinstance(message, RankStarted) for message in messages):
            self._apply_endings(endings)

    async def _apply_held_ending(self, sentinel: Sentinel, ending: AttemptEnded) -> None:
        outcome = replace(ending.outcome, kind=await sentinel.classify_kill())
        if self._is_live(outcome.epoch):  # Else the spool has supplied it.
            self._apply_endings([AttemptEnded(outcome, ending.unsaved)])

    def _is_live(self, epoch: int) -> bool:
        return self._grant is not None and self._grant.epoch == epoch

    def _apply_endings(self, endings: list[AttemptEnded]) -> None:
        reclaimed_kinds: list[OutcomeKind] = []
        if endings and self._sentinel is not None:
            reclaimed_kinds = ["lost"] if self._is_stopping else []  # The end of the job is no task's fault.
            if self._sentinel.is_signalled():
                # No later exit could be trusted either, so the pilot must not refill the free slots.
                reclaimed_kinds = ["exited", "lost"]
                self._apply_effects(self._fence.handle_shutdown(read_clock_s()))
                signal.raise_signal(signal.SIGTERM)
        outcomes, queue_id = [], "" if self._grant is None else self._grant.queue_id
        for ending in endings:
            outcome, unsaved = ending.outcome, ending.unsaved
            if outcome.kind in reclaimed_kinds:
                outcome = replace(outcome, kind="reclaimed")
            if unsaved is not None and not queue_id:
                self._fence.begin_log_sync(read_clock_s())
                self._saver.sync_rank_log(unsaved, partial(self._handle_log_sync, outcome.epoch))
            if unsaved is None or not queue_id:
                outcomes.append(outcome)
            elif self._fence.is_running(queue_id, outcome.attempt_id):
                self._save_outcome(queue_id, outcome, unsaved)
        self._apply_effects(self._fence.handle_outcomes(outcomes, read_clock_s()))

    def _save_outcome(self, queue_id: str, outcome: Outcome, unsaved: UnsavedFiles) -> None:
        def offer_outcome(saved_outcome: Outcome) -> None:
            self._apply_effects(self._fence.handle_saved_outcome(saved_outcome, read_clock_s()))
            if self._has_reported_unsaved_results and not self._fence.has_unsaved_results:
                self._request_report()

        self._apply_effects(self._fence.handle_unsaved_outcome(queue_id, outcome, read_clock_s()))
        if outcome.kind == "exited":
            self._saver.save_outcome(outcome, unsaved, offer_outcome)
        else:  # The copy of a killed attempt's output would compete with the next owner's start.
            self._deferral.submit_call(partial(self._saver.save_outcome, outcome, unsaved, offer_outcome))

    def _handle_log_sync(self, epoch: int, error: str) -> None:
        self._apply_effects(self._fence.handle_log_sync(epoch, error, read_clock_s()))

    def _handle_rank_error(self, epoch: int, error: str) -> None:
        if self._is_live(epoch):
            self._apply_effects(self._fence.handle_rank_output_error(error, read_clock_s()))

    def _close_abandoned_streams(self) -> None:
        if not self._is_stopping:
            self._saver.close_abandoned_streams(None if self._grant is None else self._grant.epoch)

    def _record_empty_memory(self) -> None:
        self._empty_memory_kib = read_anonymous_memory_kib()

    def _sample_exit(self, containment: Containment, monitor: ExitMonitor | None) -> None:
        now_s = read_clock_s()
        interval_s = _FIRST_EXIT_SAMPLE_INTERVAL_S if monitor is None else _EXIT_SAMPLE_INTERVAL_S
        progress = None if monitor is None else monitor.measure_progress(now_s)
        monitor = monitor or ExitMonitor(containment.supervisor_pid, self._empty_memory_kib, now_s)
        self._exit_timer = self._loop.call_later(interval_s, self._sample_exit, containment, monitor)
        if progress is not None:
            self._apply_effects(self._fence.handle_exit_progress(progress.estimate_s, now_s))

    def _answer_output_request(self, request_id: int, data: bytes | None) -> None:
        connection, pilot_request_id = self._output_requests.pop(request_id)
        connection.send(OutputChunk(pilot_request_id, data))

    def _handle_containment_end(self, containment: Containment) -> None:
        if containment is not self._containment or (grant := self._grant) is None:
            return
        self._containment = None
        for timer in filter(None, (self._exit_timer, self._start_timer)):
            timer.cancel()
        if self._logins is not None:
            self._logins.start_sweep()
        for request_id in list(self._output_requests):
            self._answer_output_request(request_id, None)
        if not (containment.is_emptied and grant.queue_id) or self._held_ending_tasks:
            self._apply_endings(self._read_spooled_endings(grant))
        self.launcher.handle_containment_end()
        self._grant = None
        self._apply_effects(self._fence.handle_containment_end(read_clock_s(), containment.error))
        self._deferral.submit_call(partial(self._saver.close_streams, grant.epoch))
        if not containment.is_emptied:
            self._loop.call_later(MAX_DEFERRAL_S, self._close_abandoned_streams)

    def _read_spooled_endings(self, grant: OpenContainment) -> list[AttemptEnded]:
        """Return what the supervisor of `grant` did not live to send."""
        is_selected = partial(self._fence.is_running, grant.queue_id) if grant.queue_id else lambda _: True
        records = self._spool.read_outcomes(grant.epoch, is_selected)
        endings = [AttemptEnded(record.outcome, record.unsaved) for record in records]
        for index, ending in enumerate(endings):
            if grant.queue_id and self._sentinel is not None and is_killed_by_others(ending.outcome):
                # The batch system may have killed it, and the node's handoff cannot wait for a query.
                endings[index] = AttemptEnded(replace(ending.outcome, kind="lost"), ending.unsaved)
        if grant.queue_id:
            return endings
        return self.launcher.conclude_ranks([each for each in endings if each.outcome.kind == "exited"])

    def _start_command(self, containment: Containment, start: StartProcess) -> None:
        if (grant := self._fence.active_grant) is not None and (rank := grant.rank_command) is not None:
            self._rank_spool.reserve_cells(grant.epoch, 1 if rank.is_once else rank.ranks_per_node)
            delay_s = rank.start_by_s - read_clock_s()
            self._start_timer = self._loop.call_later(delay_s, self._prevent_late_start, containment)
        containment.on_timer_applied = self._request_report
        if not self.launcher.start_command(start):
            self._loop.call_soon(lambda: self._handle_supervisor_messages([RankStarted(True)]))

    def _prevent_late_start(self, containment: Containment) -> None:
        """A supervisor that is stopped after its check of `start_by_s` would start the command later."""
        is_stopped_and_unused = containment.is_stopped_and_unused()
        containment.receive_messages()
        if is_stopped_and_unused and self._fence.is_starting_command:
            containment.kill()
            self._apply_effects(self._fence.handle_rank_start(False, read_clock_s()))

    def _insert_container_launcher(self, start: StartProcess) -> None:
        if self._container_command and CONTAINER_VARIABLE in start.command.environment:
            run_directory = str(self._spool.run_directory.absolute())
            start.command = insert_launcher(start.command, self._container_command, run_directory)

    def _send_run_command(self, command: AgentToSupervisor) -> None:
        if isinstance(command, StartProcess):
            command.spool_offset = self._rank_spool.get_offset(command.attempt_id)
            self._insert_container_launcher(command)
        if self._containment is not None:
            self._containment.send(command)

    def _apply_effects(self, effects: list[Effect]) -> None:
        for effect in effects:
            match effect:
                case SendReport():
                    self._send_report(effect.report)
                case SendToPilot():
                    self._deferral.submit_call(partial(cast(Connection, effect.peer).send, effect.message))
                case SpoolOutcome():
                    self._spool.add_outcome(effect.queue_id, effect.outcome)
                case DeleteOutcome():
                    self._spool.delete_outcome(effect.outcome)
                case OpenContainment():
                    # A pilot waits for its `Attached`.
                    self._deferral.end_within(0.0 if effect.queue_id else COMMAND_START_DELAY_S)
                    self._containment = self._pool.take_containment(COMMAND_START_DELAY_S)
                    self._grant = effect
                    if self._former_owner_file is not None:
                        request = RunHooks(self._fence.latest_owner or "", effect.user)
                        self._former_owner_file.save_request(request)
                    self._spool.open_file()  # The supervisor opens the same file, even if it was deleted.
                    self._rank_spool.clear()
                    self._containment.send(effect)
                    self._deferral.submit_call(self._record_empty_memory)
                    if self._logins is not None:
                        self._logins.admit_user(effect.user)
                case CheckLeasePermit():
                    self._permits.start_check(effect)
                case RunHooks():
                    self._start_hooks(effect)
                case _ if self._containment is None:
                    pass  # It has already ended.
                case StartProcess() if self._grant is not None and self._grant.queue_id:
                    effect.spool_offset = self._spool.reserve_cell(self._grant.epoch, effect.attempt_id)
                    self._insert_container_launcher(effect)
                    self._containment.send(effect)
                case StartProcess():
                    self._start_command(self._containment, effect)
                case CloseContainment():
                    self._containment.send(effect)
                    if self._grant is not None and not self._grant.queue_id and not self._fence.is_revoked:
                        self._containment.send(CheckExits(read_clock_s()))
                    self._exit_timer = self._loop.call_later(
                        _FIRST_EXIT_SAMPLE_INTERVAL_S, self._sample_exit, self._containment, None
                    )
                    if not self._is_stopping:
                        self._pool.create_spare()
                    # The spool of an agent in a batch job can end with the job.
                    if not self._is_stopping and self._sentinel is None:
                        self._deferral.begin(MAX_DEFERRAL_S)
                case SignalProcesses() if self._fence.active_grant is None and self._sentinel is None:
                    self._containment.send(replace(effect, is_final=True))
                    self._deferral.begin(MAX_DEFERRAL_S)
                case SetKillTimer():
                    self._containment.set_kill_timer(
                        effect.kill_at_s, self._fence.close_extension_end_s, self._fence.return_at_s
                    )
                    if (grant := self._fence.active_grant) is not None and grant.rank_command is not None:
                        self._containment.send(CheckExits(effect.kill_at_s - STALL_TOLERANCE_S))
                case _:
                    self._containment.send(effect)
        if (timer_at_s := self._fence.get_timer()) != self._timer_at_s:
            if self._timer is not None:
                self._timer.cancel()
            self._timer_at_s = timer_at_s
            delay_s = max(timer_at_s - read_clock_s(), _TIMER_RESOLUTION_S)
            self._timer = self._loop.call_later(delay_s, self._handle_timer)

    def _start_hooks(self, request: RunHooks) -> None:
        if self._former_owner_file is not None and not request.former_owner:
            request = self._former_owner_file.request

        def apply_result(error: str | None) -> None:
            if self._former_owner_file is not None and error is None:
                self._former_owner_file.save_request(RunHooks())
            self._apply_effects(self._fence.handle_hook_result(error, read_clock_s()))

        async def prepare_node() -> None:
            if self._logins is not None:
                await self._logins.wait_for_sweep(apply_result)
            await self._hook_runner.run_hooks(request, apply_result)

        if not self._is_stopping:
            self._hook_task = self._loop.create_task(prepare_node())
            self._hook_task.add_done_callback(self._finish_task)

    def _send_report(self, report: NodeReport) -> None:
        if self._holder_exit is not None:
            report.leave_at_s = self._holder_exit.leave_at_s
            report.has_unsaved_results = self._has_reported_unsaved_results = self._fence.has_unsaved_results
        else:
            report.is_stopping = self._is_stopping
        # A present owner's processes need no new containment, so that error does not drain them.
        report.health_error = self._health.error or (self._pool.error if self._grant is None else "")
        if (
            self._containment
            and self._grant
            and not (self._grant.queue_id or self._containment.is_timer_applied())
        ):
            report.version = 0  # It confirms no extension.
        self._rank_spool.complete_report(report)
        report.teardown_ms = 0 if self._containment is None else self._containment.teardown_ms
        self._fence.record_teardown_estimate(report.teardown_ms / 1000)
        self.launcher.complete_report(report)
        self._rank_spool.save_exit(report)
        self.link.send(report, "report")
        if (report.epoch, report.state) != self._logged_state:
            self._logged_state = (report.epoch, report.state)
            fields = {"epoch": report.epoch, "end_reason": report.end_reason, "detail": report.detail}
            extra = fields | {"owner": self._fence.latest_owner, "time": time.time()}
            self._deferral.submit_call(partial(_logger.info, "the node is %s", report.state, extra=extra))

    def _finish_task(self, task: asyncio.Task[Any]) -> None:
        if not task.cancelled() and (error := task.exception()) is not None and not self.failure.done():
            self.failure.set_exception(error)
