"""Kills and reaps the processes of an init's attempts, and decides when an attempt has ended."""

import contextlib
import math
import os
import resource
import select
import signal
from collections.abc import Callable

from nodelease import linux
from nodelease.agent.containment.attempt import Attempt
from nodelease.agent.containment.cgroups import ContainmentCgroups
from nodelease.agent.containment.channel import Channel, MainProcessExited, RankStarted, RunInterrupted
from nodelease.agent.containment.outcomes import OutcomeWriter
from nodelease.agent.containment.pipes import OutputPipes
from nodelease.agent.containment.process_table import (
    ProcessTable,
    has_executed,
    may_succeed,
    read_exit_code,
    read_thread_states,
    send_signal,
)
from nodelease.agent.containment.workers import Worker, WorkerCache
from nodelease.agent.descriptor_limit import get_descriptor_limit, require_free_descriptors
from nodelease.agent.spool import Spool
from nodelease.launch.leftovers import LeftoverWait, Orphan, is_exiting, is_killed
from nodelease.protocol.attempts import AttemptId, OutcomeKind
from nodelease.protocol.clock import read_clock_s

_WAIT_OPTIONS = os.WNOHANG | os.WUNTRACED
_RETRY_INTERVAL_S = 0.1  # After a failure to read /proc.
# Further attempts keep their slots while they wait for their leftovers, because each holds descriptors.
_MAX_RELEASED_COUNT, _DESCRIPTORS_PER_RELEASE = 1024, 32
_FAILED_EXEC_EXIT_CODE = 127  # Of posix_spawn's child. Only the thread that called it knows the cause.


def _has_started(attempt: Attempt) -> bool:
    """A command can exit before the thread that has started it runs again."""
    exit_code = attempt.exit_code
    return not attempt.is_starting or (exit_code is not None and 0 <= exit_code != _FAILED_EXEC_EXIT_CODE)


class Supervisor:
    def __init__(
        self,
        channel: Channel,
        poller: "select.poll",
        process_table: ProcessTable,
        pipes: OutputPipes,
        spool: Spool,
        cgroups: ContainmentCgroups | None,
    ) -> None:
        self.attempts: dict[AttemptId, Attempt] = {}  # Until the outcome is published.
        self.running: dict[int, Attempt] = {}  # By the pid of the unreaped main process.
        self.ending: list[Attempt] = []  # They have no main process any more; descendants may remain.
        self.worker_attempts: dict[int, Attempt] = {}  # By the descriptor of the worker's socket.
        self.awaiting_attempts: dict[int, Attempt] = {}  # By each of their `awaited_pidfds`.
        self.workers = WorkerCache()
        self.outcomes = OutcomeWriter(spool, channel, pipes, self.attempts, cgroups)
        self.is_closed = False
        self.time_out_at_s = math.inf  # No time limit of an attempt ends earlier.
        # Gets the pid of each child that has stopped or exited, and whether it has stopped.
        self.on_child_change: Callable[[int, bool], None] | None = None
        self._channel = channel
        self._poller = poller
        self._process_table = process_table
        self._pipes = pipes
        self._cgroups = cgroups
        self._orphan_tags: dict[int, int | None] = {}  # By pid, until the orphan is reaped.
        self._retry_at_s = math.inf

    def set_main_process(self, attempt: Attempt, pid: int) -> None:
        """A `pid` of 0 means that the child has failed to execute the command."""
        self.running.pop(attempt.pid, None)
        attempt.pid = pid
        if pid:
            self.running[pid] = attempt
            if attempt.worker is not None:
                attempt.worker.set_pid(pid)

    def end_main_process(self, attempt: Attempt) -> None:
        self.discard_worker(attempt)
        attempt.duration_s = read_clock_s() - attempt.started_at_s
        if attempt not in self.ending:
            self.ending.append(attempt)

    def has_executed(self, attempt: Attempt) -> bool:
        if not attempt.is_starting or not attempt.pid:
            return not attempt.is_starting
        return attempt.pid not in self.running or has_executed(self._process_table.get_proc_pid(attempt.pid))

    def report_start(self, attempt: Attempt, *, is_started: bool) -> None:
        if attempt.start_by_s is not None:
            attempt.start_by_s = None
            self._channel.enqueue(RankStarted(is_started, read_clock_s()))

    def collect_answer(self, attempt: Attempt) -> bool:
        """End `attempt` if its worker has answered before any signal, and return whether it has."""
        worker = attempt.worker
        if worker is None or attempt.kill_kind or attempt.signal_kind:
            return False
        if (exit_code := worker.receive_exit_code()) is None:
            return False
        self._detach_worker(attempt)
        attempt.exit_code, attempt.duration_s = exit_code, read_clock_s() - attempt.started_at_s
        attempt.is_starting = False
        del self.running[worker.pid]
        self.workers.idle_workers[worker.pid] = worker
        self._publish_outcomes([attempt])
        return True

    def attach_worker(self, attempt: Attempt, worker: Worker) -> None:
        attempt.worker = worker
        self.worker_attempts[worker.socket.fileno()] = attempt
        self._poller.register(worker.socket, select.POLLIN)

    def discard_worker(self, attempt: Attempt) -> None:
        if (worker := attempt.worker) is not None:
            self._detach_worker(attempt)
            worker.close()

    def await_processes(self, attempt: Attempt, pids: list[int], until_s: float) -> None:
        """Keep `attempt` from ending before `pids` have exited, or `until_s` has come."""
        attempt.await_until_s = until_s
        for pid in pids:
            with contextlib.suppress(OSError):
                require_free_descriptors()
                attempt.awaited_pidfds.add(pidfd := linux.open_pidfd(pid))
                self.awaiting_attempts[pidfd] = attempt
                self._poller.register(pidfd, select.POLLIN)

    def interrupt_ranks(self) -> None:
        """A warning is about to reach other processes than the main ones."""
        if not all(attempt.is_interrupted for attempt in self.attempts.values()):
            self._channel.enqueue(RunInterrupted())
            self._channel.flush()
            for attempt in self.attempts.values():
                attempt.is_interrupted = True

    def get_check_time(self) -> float:
        """Return when `finish_attempts` is due even if no process exits."""
        if self._retry_at_s < math.inf:
            return self._retry_at_s
        times_s = [attempt.await_until_s for attempt in self.ending if attempt.awaited_pidfds]
        waits = (attempt.leftover_wait for attempt in self.ending)
        return min([math.inf, *times_s, *(wait.check_at_s for wait in waits if wait and not wait.is_ended)])

    def close_pidfd(self, pidfd: int) -> None:
        self.awaiting_attempts.pop(pidfd).awaited_pidfds.remove(pidfd)
        self._poller.unregister(pidfd)
        os.close(pidfd)

    def kill_attempt(self, attempt: Attempt, kind: OutcomeKind, proc_pid: int = 0) -> None:
        """`proc_pid` is that of the main process, if the caller knows it."""
        if self.collect_answer(attempt):
            return
        for pidfd in list(attempt.awaited_pidfds):
            self.close_pidfd(pidfd)
        if attempt.is_exit_own:
            self._end_leftover_wait(attempt, kind)
        if attempt.pid in self.running:
            if not attempt.kill_kind and not attempt.start.is_step_server:
                proc_pid = proc_pid or self._process_table.get_proc_pid(attempt.pid)
                self._kill_main_process(attempt, kind, proc_pid)
            else:
                send_signal(attempt.pid, signal.SIGKILL)
            attempt.kill_kind = attempt.kill_kind or kind
        if attempt.start_by_s is not None:  # Only after the SIGKILL is a missing exec final.
            self.report_start(attempt, is_started=self.has_executed(attempt))
        if attempt.is_starting and not attempt.pid:
            attempt.kill_kind, attempt.exit_code, attempt.is_starting = kind, None, False
            if attempt.spawn is not None:
                attempt.spawn.is_abandoned = True
            self.end_main_process(attempt)

    def set_time_limits(self, time_out_times_s: list[tuple[AttemptId, float]]) -> None:
        for attempt_id, time_out_at_s in time_out_times_s:
            if (attempt := self.attempts.get(attempt_id)) is not None:
                attempt.start.time_out_at_s = time_out_at_s
                self.time_out_at_s = min(self.time_out_at_s, time_out_at_s)

    def apply_time_limits(self, now_s: float) -> None:
        self.time_out_at_s = math.inf
        self.reap_children()  # A time limit ends at the main process's exit.
        for attempt in [each for each in self.attempts.values() if not each.is_exit_own]:
            if attempt.is_starting and attempt.executed_at_s is None and self.has_executed(attempt):
                attempt.executed_at_s = now_s
            if now_s >= attempt.time_out_at_s:
                if not attempt.kill_kind:
                    attempt.is_start_timed_out = attempt.is_starting and attempt.executed_at_s is None
                self.kill_attempt(attempt, "timed_out")
            else:
                self.time_out_at_s = min(self.time_out_at_s, attempt.time_out_at_s)

    def kill_all_attempts(self, kind: OutcomeKind) -> None:
        self.reap_children()  # A main process that has exited may have left readers.
        self.is_closed = True
        proc_pids = dict(self._process_table.list_unknown_children(set())) if self.running else {}
        for attempt in list(self.attempts.values()):
            self.kill_attempt(attempt, kind, proc_pids.get(attempt.pid, 0))

    def reap_children(self) -> None:
        while True:
            try:
                pid, status, usage = os.wait4(-1, _WAIT_OPTIONS)
            except ChildProcessError:
                return
            if not pid:
                return
            is_stopped = os.WIFSTOPPED(status)
            if self.on_child_change is not None:
                self.on_child_change(pid, is_stopped)
            if is_stopped:
                continue
            orphan_tag = self._orphan_tags.pop(pid, None)
            if (attempt := self.running.pop(pid, None)) is None:
                self._record_orphan_usage(orphan_tag, usage)
                self.workers.discard_worker(pid)
                continue
            attempt.exit_code = os.waitstatus_to_exitcode(status)
            if attempt.start.command.worker_request is None:
                attempt.usage.add_process(usage)
            if not attempt.kill_kind and not attempt.start.is_step_server:
                attempt.is_exit_own = True
            elif not attempt.awaited_pidfds and not self.is_closed:
                send_signal(-pid, signal.SIGKILL)  # Its process group.
            self.end_main_process(attempt)

    def finish_attempts(self, *, may_postpone: bool) -> None:
        """Publish the outcome of each attempt whose processes are all dead.

        With `may_postpone`, those of killed attempts wait for the other main processes, because one pass over
        all of them costs a fraction of one pass for each.
        """
        self._retry_at_s = math.inf
        for pidfd, attempt in list(self.awaiting_attempts.items()):
            if read_clock_s() >= attempt.await_until_s:
                self.close_pidfd(pidfd)
        ended = [attempt for attempt in self.ending if not attempt.is_starting and not attempt.awaited_pidfds]
        if len(ended) > 1:
            ended.sort(key=lambda attempt: attempt.get_kind() != "exited")
        if not ended or (may_postpone and self.running and ended[0].get_kind() != "exited"):
            return
        try:
            orphans = self._group_orphans()
        except OSError:
            self._retry_at_s = read_clock_s() + _RETRY_INTERVAL_S
            return
        if orphans:
            ended = [attempt for attempt in ended if not self._await_leftovers(attempt, orphans)]
            if not ended:
                return
            ended_tags = {attempt.tag for attempt in ended}
            spared_tags = {attempt.tag for attempt in self.attempts.values()} - ended_tags
            orphan_tags = self._kill_orphans(orphans, spared_tags)
            if not orphan_tags <= ended_tags:
                return  # A process that changed its tag may belong to any of them.
            ended = [attempt for attempt in ended if attempt.tag not in orphan_tags]
        for attempt in ended:
            self.ending.remove(attempt)
        self._publish_outcomes(ended)

    def spool_expected_outcomes(self) -> bool:
        """An idle init is killed soon after `CLOSE_TIMEOUT_S`, however slowly the processes exit.

        The agent reads these outcomes only after it has proven the containment empty. Return False if the
        call must be repeated, because a main process shows its exit code only after it has had a core.
        """
        exit_codes, runnable_pids = {}, set()
        for pid in self.running:
            if b"R" in read_thread_states(proc_pid := self._process_table.get_proc_pid(pid)):
                runnable_pids.add(pid)
            exit_codes[pid] = read_exit_code(proc_pid)
        self.reap_children()
        attempts = [attempt for attempt in self.attempts.values() if not attempt.is_exit_spooled]
        for attempt in attempts:
            attempt.usage.uncounted_peak_kib = math.inf  # Some of its processes are not reaped yet.
            if attempt.pid in self.running:
                attempt.exit_code = exit_codes[attempt.pid]
                attempt.duration_s = read_clock_s() - attempt.started_at_s
        self.outcomes.spool_outcomes(attempts := list(filter(_has_started, attempts)))
        for attempt in attempts:
            attempt.is_exit_spooled = attempt.exit_code is not None
        return not any(each.exit_code is None and pid in runnable_pids for pid, each in self.running.items())

    def _record_orphan_usage(self, tag: int | None, usage: resource.struct_rusage) -> None:
        """`tag` is None if the process has ended before any listing, so it may belong to any attempt."""
        for attempt in self.attempts.values():
            if tag is None:
                attempt.usage.uncounted_peak_kib = max(attempt.usage.uncounted_peak_kib, usage.ru_maxrss)
            elif tag == attempt.tag and attempt.start.command.worker_request is None:
                attempt.usage.add_process(usage)

    def _group_orphans(self) -> dict[int | None, set[Orphan]]:
        """Return the adopted processes by attempt tag, or raise OSError."""
        children = self._process_table.list_unknown_children({*self.running, *self.workers.idle_workers})
        orphans: dict[int | None, set[Orphan]] = {}
        known_tags = {attempt.tag for attempt in self.attempts.values()} if children else set()
        for pid, proc_pid in children:
            if pid not in self._orphan_tags:
                self._orphan_tags[pid] = self._process_table.read_child_tag(proc_pid)
            if (tag := self._orphan_tags[pid]) not in known_tags:
                leaders = {attempt.pid: attempt for attempt in self.ending} | self.running
                with contextlib.suppress(KeyError, ProcessLookupError):
                    tag = leaders[os.getpgid(pid)].tag  # It has changed its hard limit, but not its group.
            orphans.setdefault(tag, set()).add(Orphan(pid, proc_pid))
        return orphans

    def _kill_main_process(self, attempt: Attempt, kind: OutcomeKind, proc_pid: int) -> None:
        """Only after the SIGKILL is it certain whether the process has exited first, and has left readers."""
        was_exiting = is_exiting(proc_pid)
        send_signal(attempt.pid, signal.SIGKILL)
        if not may_succeed(proc_pid):
            return
        if was_exiting or not is_killed(proc_pid):
            self._end_leftover_wait(attempt, kind, Orphan(attempt.pid, proc_pid))
        else:  # Before Linux 5.17, /proc shows exit status 0 until a killed process has ended.
            attempt.signal_kind = attempt.signal_kind or kind

    def _end_leftover_wait(self, attempt: Attempt, kind: OutcomeKind, *unreaped: Orphan) -> None:
        """A reader that is cut short may leave a truncated result, so the attempt is no success."""
        wait = attempt.leftover_wait = attempt.leftover_wait or LeftoverWait(attempt.pid)
        if wait.is_ended:
            return
        try:
            for _ in range(2):  # The second listing has the children of a process that exited in the first.
                wait.end_wait([*unreaped, *self._group_orphans().get(attempt.tag, ())])
        except OSError as error:
            wait.handle_error(error, is_final=True)
        if not attempt.exit_code and wait.has_killed_reader:
            attempt.signal_kind = attempt.signal_kind or kind

    def _await_leftovers(self, attempt: Attempt, orphans: dict[int | None, set[Orphan]]) -> bool:
        """Return whether `attempt`, which has no main process any more, still waits for its other ones."""
        if attempt.leftover_wait is None and attempt.is_exit_own and attempt.tag in orphans:
            attempt.leftover_wait = LeftoverWait(
                attempt.pid,
                is_failed_rank=attempt.start.limits is None and attempt.exit_code != 0,
                is_signalled=attempt.signal_kind is not None,
            )
        if (wait := attempt.leftover_wait) is None or wait.is_ended:
            return False
        try:
            wait.check_orphans(orphans.get(attempt.tag, set()))
        except OSError as error:
            wait.handle_error(error)
        if not wait.is_ended:
            self._release_slots(attempt)
        elif attempt.tag in orphans:
            send_signal(-attempt.pid, signal.SIGKILL)  # Its process group.
        return not wait.is_ended

    def _release_slots(self, attempt: Attempt) -> None:
        if attempt.start.queue_id and not attempt.are_slots_released and not attempt.signal_kind:
            max_count = min(_MAX_RELEASED_COUNT, get_descriptor_limit() // _DESCRIPTORS_PER_RELEASE)
            if sum(each.are_slots_released for each in self.ending) < max_count:
                attempt.are_slots_released = True
                self._channel.enqueue(MainProcessExited(attempt.start.attempt_id))

    def _kill_orphans(self, orphans: dict[int | None, set[Orphan]], spared_tags: set[int]) -> set[int | None]:
        """Kill each adopted process that has none of `spared_tags`, and return their attempt tags.

        Every descendant of an ended attempt is such a process or descends from one. Killing one makes its
        children ours, and its SIGCHLD brings the next pass.
        """
        orphan_tags = orphans.keys() - spared_tags
        for tag in orphan_tags:
            for orphan in orphans[tag]:
                send_signal(orphan.pid, signal.SIGKILL)
        return orphan_tags

    def _detach_worker(self, attempt: Attempt) -> None:
        if attempt.worker is not None:
            del self.worker_attempts[attempt.worker.socket.fileno()]
            self._poller.unregister(attempt.worker.socket)
            attempt.worker = None

    def _publish_outcomes(self, attempts: list[Attempt]) -> None:
        self.outcomes.publish_outcomes(attempts)
        if not self.is_closed:  # After the close, the agent removes the cgroups.
            tags = {each.tag for each in self.attempts.values()}
            tags.update(worker.tag for worker in self.workers.idle_workers.values())
            self._process_table.remove_unused_tags(tags)
            if self._cgroups:
                self._cgroups.remove_unused(tags)
