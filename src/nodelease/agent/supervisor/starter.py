"""Turns a `StartProcess` into an attempt's main process, or into a request to an idle worker."""

import itertools
from functools import partial

from nodelease.agent.effects import OpenContainment, StartProcess
from nodelease.agent.process_tags import FIRST_ATTEMPT_TAG
from nodelease.agent.supervisor.account_switch import AccountSwitch
from nodelease.agent.supervisor.attempt import Attempt
from nodelease.agent.supervisor.environment import Environments
from nodelease.agent.supervisor.pipes import OutputPipes
from nodelease.agent.supervisor.reaper import Reaper
from nodelease.agent.supervisor.spawner import (
    MissingDirectoryError,
    Spawn,
    Spawner,
    StartMissedError,
    is_node_error,
)
from nodelease.protocol.clock import read_clock_s

EXEC_FAILURE_EXIT_CODE = 127
_MAX_ERROR_LENGTH = 1000


class Starter:
    def __init__(
        self,
        reaper: Reaper,
        accounts: AccountSwitch,
        spawner: Spawner,
        pipes: OutputPipes,
        environments: Environments,
    ) -> None:
        self.timed_starts: list[Attempt] = []  # Those that have had a `start_by_s`.
        self._reaper = reaper
        self._accounts = accounts
        self._spawner = spawner
        self._pipes = pipes
        self._environments = environments
        self._tags = itertools.count(FIRST_ATTEMPT_TAG)

    def open_grant(self, grant: OpenContainment) -> None:
        self._grant = grant
        if grant.queue_id:
            self._accounts.require_account(grant.user, lambda _: None)

    def start_attempt(self, start: StartProcess) -> None:
        attempt = self.add_attempt(start)
        has_parent_results = len(start.stale_directories) > len(start.optional_directories)
        is_request = start.command.worker_request is not None
        next_step = self._revalidate_for_worker if is_request and has_parent_results else self._spawn_command
        self._accounts.require_account(self._grant.user, partial(next_step, attempt))

    def add_attempt(self, start: StartProcess) -> Attempt:
        attempt = Attempt(start, next(self._tags), read_clock_s(), start_by_s=start.start_by_s)
        attempt.first_oom_count = self._reaper.outcomes.oom_kills.read_count()
        self._reaper.attempts[start.attempt_id] = attempt
        self._reaper.time_out_at_s = min(self._reaper.time_out_at_s, start.time_out_at_s)
        if start.start_by_s is not None:
            self.timed_starts.append(attempt)
        return attempt

    def apply_deadlines(self, now_s: float) -> list[float]:
        """End each start whose `start_by_s` has passed, and return that time of the others."""
        for attempt in self.timed_starts:
            if attempt.start_by_s is not None and now_s > attempt.start_by_s:
                if self._reaper.has_executed(attempt):
                    self._reaper.report_start(attempt, is_started=True)
                else:
                    self._miss_start(attempt)
        self.timed_starts = [attempt for attempt in self.timed_starts if attempt.start_by_s is not None]
        return [attempt.start_by_s for attempt in self.timed_starts if attempt.start_by_s is not None]

    def _revalidate_for_worker(self, attempt: Attempt, account_error: Exception | None) -> None:
        def send_request(is_revalidated: bool | None, error: Exception | None) -> None:
            attempt.is_revalidated = bool(is_revalidated)
            self._spawn_command(attempt, error)

        if account_error is None:
            self._spawner.revalidate_directories(attempt.start, send_request)
        else:
            self._spawn_command(attempt, account_error)

    def _spawn_command(self, attempt: Attempt, earlier_error: Exception | None) -> None:
        if not attempt.is_starting:
            return
        start, reaper = attempt.start, self._reaper
        try:
            writers = self._pipes.open_pipes(attempt)
            if earlier_error is not None:
                raise earlier_error
            command, descriptors = start.command, {1: writers[0], 2: writers[1]}
            self._environments.prepare_directories(command)
            if (checkpoint_pipe := reaper.outcomes.checkpoint_pipe) is not None:
                checkpoint_pipe.add_variable(command.environment)
            if command.worker_request is not None and self._grant.queue_id:
                worker = reaper.workers.send_request(command, start.limits, attempt.tag, writers)
                reaper.attach_worker(attempt, worker)
                if worker.child_socket is None:
                    attempt.tag, attempt.is_starting = worker.tag, False
                    reaper.set_main_process(attempt, worker.pid)
                    return
                command = worker.command
                descriptors = {0: worker.child_socket.fileno(), 1: writers[1], 2: writers[1]}
            defaults = self._environments.get_defaults(command, start)
        except (OSError, ValueError) as error:
            self._end_start(attempt, error)
            return
        on_fork, on_end = partial(reaper.set_main_process, attempt), partial(self._end_start, attempt)
        attempt.spawn = Spawn(start, command, defaults, attempt.tag, descriptors, on_fork, on_end)
        reaper.workers.release_resources(start, partial(self._spawner.start_process, attempt.spawn))

    def _end_start(self, attempt: Attempt, error: Exception | None) -> None:
        attempt.is_revalidated = attempt.spawn is not None and attempt.spawn.is_revalidated
        attempt.spawn = None  # It refers to `attempt`, and only the cyclic collector would free the two.
        if not attempt.is_starting:
            return
        if isinstance(error, StartMissedError):
            self._miss_start(attempt)
            return
        attempt.is_starting, attempt.executed_at_s = False, read_clock_s()
        if error is not None:
            message = f"cannot start the command: {error}"[:_MAX_ERROR_LENGTH]
            self._pipes.write_error(attempt, f"nodelease: {message}\n")
            attempt.exit_code = EXEC_FAILURE_EXIT_CODE
            attempt.is_directory_missing = isinstance(error, MissingDirectoryError)
            attempt.node_error = message.encode(errors="replace").decode() if is_node_error(error) else ""
            self._reaper.end_main_process(attempt)
        self._reaper.report_start(attempt, is_started=True)

    def _miss_start(self, attempt: Attempt) -> None:
        self._reaper.kill_attempt(attempt, "lost")  # It reports whether the command was executed.
