"""Writes the outcomes of a containment's attempts to the spool, and sends them to the agent."""

import logging
import os
import select

from nodelease.agent.containment.cgroups import ContainmentCgroups
from nodelease.agent.containment.channel import AttemptEnded, Channel, CheckpointReported
from nodelease.agent.effects import OpenContainment
from nodelease.agent.spool import Spool, SpoolRecord, write_record
from nodelease.agent.supervisor.attempt import Attempt
from nodelease.agent.supervisor.checkpoint_pipe import CheckpointPipe
from nodelease.agent.supervisor.pipes import OutputPipes
from nodelease.launch.control import LOST_FILES_EXIT_CODE
from nodelease.launch.leftovers import UNFINISHED_READER_ERROR
from nodelease.launch.oom_kills import OOM_EXIT_CODE, SHARED_OOM_REASON, SharedOomKills
from nodelease.protocol.attempts import AttemptId, OutcomeKind
from nodelease.protocol.clock import read_clock_s

_logger = logging.getLogger(__name__)


class OutcomeWriter:
    """`attempts` are those whose outcomes are not published yet."""

    def __init__(
        self,
        spool: Spool,
        channel: Channel,
        pipes: OutputPipes,
        attempts: dict[AttemptId, Attempt],
        cgroups: ContainmentCgroups | None,
        oom_kills: SharedOomKills,
    ) -> None:
        self.oom_kills = oom_kills
        self._cgroups = cgroups
        self.checkpoint_pipe: CheckpointPipe | None = None
        self._spool = spool
        self._channel = channel
        self._pipes = pipes
        self._attempts = attempts
        self._spool_descriptor: int | None = None

    def open_grant(self, grant: OpenContainment, poller: "select.poll") -> None:
        """It needs the agent's privileges. No failure is fatal."""
        self._grant = grant
        try:
            self._spool_descriptor = self._spool.open_writer()
            if grant.queue_id:
                self.checkpoint_pipe = CheckpointPipe(self._spool.run_directory)
                poller.register(self.checkpoint_pipe.descriptor, select.POLLIN)
        except OSError as error:
            _logger.warning("cannot use the run directory: %s", error, extra={"epoch": grant.epoch})

    def close(self) -> None:
        if self._spool_descriptor is not None:
            os.close(self._spool_descriptor)
        if self.checkpoint_pipe is not None:
            os.close(self.checkpoint_pipe.descriptor)

    def record_checkpoints(self) -> None:
        if self.checkpoint_pipe is not None and (task_ids := self.checkpoint_pipe.read_task_ids()):
            for attempt_id, attempt in self._attempts.items():
                if attempt_id.task_id in task_ids:
                    attempt.saved_s = read_clock_s() - attempt.started_at_s
                    self._channel.enqueue(CheckpointReported(attempt_id, attempt.saved_s))

    def spool_outcomes(self, attempts: list[Attempt]) -> list[SpoolRecord]:
        """Every process of `attempts` must be dead or killed."""
        kinds = [attempt.get_kind() for attempt in attempts]
        if kinds.count("exited") < len(kinds):  # A signal handler may have reported one since the last poll.
            self.record_checkpoints()
        records = []
        for attempt, kind in zip(attempts, kinds, strict=True):
            if kind == "exited":
                self._check_oom_kills(attempt)
            self._check_leftovers(attempt, kind)
            unsaved = self._pipes.drain_pipes(attempt)
            outcome = attempt.create_outcome(self._grant.epoch, kind)
            records.append(record := self._spool.create_record(self._grant.queue_id, outcome, unsaved))
            if attempt.start.spool_offset is not None:
                write_record(self._spool_descriptor, attempt.start.spool_offset, record)
        return records

    def _check_oom_kills(self, attempt: Attempt) -> None:
        start = attempt.start
        if attempt.exit_code is None or start.is_step_server:
            return
        if not attempt.oom_reason:
            if self._cgroups is not None and start.limits is not None:
                attempt.oom_reason = self._cgroups.describe_oom_kill(attempt.tag, start.limits)
            elif self.oom_kills.check_command(attempt.first_oom_count):
                attempt.oom_reason, attempt.is_oom_suspect = SHARED_OOM_REASON, attempt.exit_code == 0
            if attempt.oom_reason:
                self._pipes.write_error(attempt, f"nodelease: {attempt.oom_reason}\n")
        if attempt.oom_reason:
            attempt.exit_code = attempt.exit_code or OOM_EXIT_CODE

    def _check_leftovers(self, attempt: Attempt, kind: OutcomeKind) -> None:
        if (wait := attempt.leftover_wait) is None:
            return
        attempt.kill_reason = attempt.kill_reason or wait.reason
        if kind == "exited" and attempt.exit_code == 0 and wait.has_killed_reader and not wait.is_cut_short:
            self._pipes.write_error(attempt, f"nodelease: {UNFINISHED_READER_ERROR}\n")
            attempt.exit_code = LOST_FILES_EXIT_CODE

    def publish_outcomes(self, attempts: list[Attempt]) -> None:
        for attempt, record in zip(attempts, self.spool_outcomes(attempts), strict=True):
            self._pipes.close_pipes(attempt)
            del self._attempts[attempt.start.attempt_id]
            self._channel.enqueue(AttemptEnded(record.outcome, record.unsaved))
