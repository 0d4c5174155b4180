"""Kills and reaps the processes of a containment's attempts, and decides when an attempt has ended."""

import contextlib
import math
import os
import select
import signal
from collections.abc import Callable, Iterable

from nodelease import linux
from nodelease.agent.containment.cgroups import ContainmentCgroups
from nodelease.agent.containment.channel import Channel, MainProcessExited, RankStarted, RunInterrupted
from nodelease.agent.containment.process_table import (
    ProcessTable,
    has_executed,
    may_succeed,
    read_exit_code,
    read_parent,
    read_thread_states,
    send_signal,
)
from nodelease.agent.supervisor.attempt import Attempt
from nodelease.agent.supervisor.descriptor_limit import require_free_descriptors
from nodelease.agent.supervisor.init import Init
from nodelease.agent.supervisor.outcomes import OutcomeWriter
from nodelease.agent.supervisor.pipes import OutputPipes
from nodelease.agent.supervisor.shared_state import SharedState
from nodelease.agent.supervisor.workers import Worker, WorkerCache
from nodelease.launch.leftovers import LeftoverWait, Orphan, is_exiting, is_killed
from nodelease.protocol.attempts import SCRIPT_VARIABLE, WARNED_STEPS_SIGNAL, AttemptId, OutcomeKind
from nodelease.protocol.clock import read_clock_s

_WAIT_OPTIONS = os.WNOHANG | os.WUNTRACED
# No signal tells of an orphan's exit, so killed ones are polled. The maximum also follows a failure of /proc.
_MIN_RETRY_INTERVAL_S, _MAX_RETRY_INTERVAL_S = 0.001, 0.1
_MAX_LISTING_COUNT = 5  # In a row, while orphans exit during each. A sweep of all processes follows.
_MAX_TAG_AGE_S = 0.25  # After a longer time without a listing, an orphan's pid may have been reused.
_FAILED_EXEC_EXIT_CODE = 127  # Of posix_spawn's child. Only the thread that called it knows the cause.


def _has_started(attempt: Attempt) -> bool:
    """A command can exit before the thread that has started it runs again."""
    exit_code = attempt.exit_code
    return not attempt.is_starting or (exit_code is not None and 0 <= exit_code != _FAILED_EXEC_EXIT_CODE)


class Reaper:
    def __init__(
        self,
        channel: Channel,
        poller: "select.poll",
        process_table: ProcessTable,
        pipes: OutputPipes,
        init: Init,
        cgroups: ContainmentCgroups | None,
        state: SharedState,
    ) -> None:
        self.attempts: dict[AttemptId, Attempt] = {}  # Until the outcome is published.
        self.running: dict[int, Attempt] = {}  # By the pid of the unreaped main process.
        self.ending: list[Attempt] = []  # They have no main process any more; descendants may remain.
        self.worker_attempts: dict[int, Attempt] = {}  # By the descriptor of the worker's socket.
        self.awaiting_attempts: dict[int, Attempt] = {}  # By each of their `awaited_pidfds`.
        self.workers = WorkerCache()
        self.outcomes = OutcomeWriter(
            state.settings.spool, channel, pipes, self.attempts, cgroups, state.oom_kills
        )
        self.is_closed = False
        self.time_out_at_s = math.inf  # No time limit of an attempt ends earlier.
        # Gets the pid of each child that has stopped or exited, and whether it has stopped.
        self.on_child_change: Callable[[int, bool], None] | None = None
        self._channel = channel
        self._is_walltime_ended = False
        self._poller = poller
        self._process_table = process_table
        self._pipes = pipes
        self._cgroups = cgroups
        self._init = init
        self._orphan_tags: dict[int, int | None] = {}  # By pid, as of the latest listing.
        self._listed_at_s, self._is_listing_failed = -math.inf, False
        self._killed_orphans: set[Orphan] = set()  # In the latest pass.
        self._retry_at_s, self._retry_interval_s = math.inf, _MIN_RETRY_INTERVAL_S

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
        if self._is_listing_failed:
            return self._retry_at_s
        times_s = [attempt.await_until_s for attempt in self.ending if attempt.awaited_pidfds]
        waits = (attempt.leftover_wait for attempt in self.ending)
        return min(
            [self._retry_at_s, *times_s, *(wait.check_at_s for wait in waits if wait and not wait.is_ended)]
        )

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
            self._cut_wait_short(attempt, kind)
        if attempt.pid in self.running:
            if not attempt.kill_kind and not attempt.start.is_step_server:
                proc_pid = proc_pid or self._process_table.get_proc_pid(attempt.pid)
                if not self.is_closed and attempt.has_usage:
                    attempt.usage.sample_peaks(proc_pid)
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

    def kill_all_processes(self, kind: OutcomeKind, *, is_walltime_end: bool = False) -> None:
        """The main processes come first, so that none can act on the death of its child."""
        self.reap_children()  # A main process that has exited may have left other processes.
        if self.is_closed:
            return
        self.is_closed, self._is_walltime_ended = True, is_walltime_end
        proc_pids = self._process_table.get_proc_pids(self.running)
        for attempt in list(self.attempts.values()):
            attempt.usage.is_peak_complete = False
            self.kill_attempt(attempt, kind, proc_pids.get(attempt.pid, 0))
        self._require_init()
        self._init.kill()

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
            if (attempt := self.running.pop(pid, None)) is None:
                self._init.is_reaped |= pid == self._init.pid
                self.workers.discard_worker(pid)
                continue
            attempt.exit_code = os.waitstatus_to_exitcode(status)
            if (
                attempt.exit_code == -WARNED_STEPS_SIGNAL
                and SCRIPT_VARIABLE in attempt.start.command.environment
            ):
                attempt.exit_code, attempt.is_interrupted = 0, True
            if attempt.start.command.worker_request is None:
                attempt.usage.add_main_process(usage)
            if not attempt.kill_kind and not attempt.start.is_step_server:
                attempt.is_exit_own = True
            elif not attempt.awaited_pidfds and not self.is_closed:
                send_signal(-pid, signal.SIGKILL)  # Its process group.
            self.end_main_process(attempt)

    def finish_attempts(self, *, may_postpone: bool) -> None:
        """Publish the outcome of each attempt whose processes are all dead.

        With `may_postpone`, those of killed attempts wait for the other main processes and for a killed init,
        because one pass over all of them costs a fraction of one pass for each.
        """
        self._retry_at_s, self._is_listing_failed = math.inf, False
        for pidfd, attempt in list(self.awaiting_attempts.items()):
            if read_clock_s() >= attempt.await_until_s:
                self.close_pidfd(pidfd)
        ended = [attempt for attempt in self.ending if not attempt.is_starting and not attempt.awaited_pidfds]
        if len(ended) > 1:
            ended.sort(key=lambda attempt: attempt.get_kind() != "exited")
        is_exit_pending = self.running or (self.is_closed and not self._init.is_reaped)
        if not ended or (may_postpone and is_exit_pending and ended[0].get_kind() != "exited"):
            return
        try:
            orphans = self._group_orphans()
        except OSError:
            self._retry_at_s, self._is_listing_failed = read_clock_s() + _MAX_RETRY_INTERVAL_S, True
            return
        if orphans:
            for attempt in ended:
                if attempt.tag in orphans and attempt.has_usage and not self.is_closed:
                    attempt.usage.sample_orphans(orphan.proc_pid for orphan in orphans[attempt.tag])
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
        """An idle supervisor is killed soon after `CLOSE_TIMEOUT_S`, however slowly the processes exit.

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
            if attempt.pid in self.running:
                attempt.exit_code = exit_codes[attempt.pid]
                attempt.duration_s = read_clock_s() - attempt.started_at_s
        self.outcomes.spool_outcomes(attempts := list(filter(_has_started, attempts)))
        for attempt in attempts:
            attempt.is_exit_spooled = attempt.exit_code is not None
        return not any(each.exit_code is None and pid in runnable_pids for pid, each in self.running.items())

    def _require_init(self) -> None:
        """If the init has been killed from outside, the exits that follow are no outcomes."""
        if self._init.is_exiting():
            os._exit(1)

    def _group_orphans(self) -> dict[int | None, set[Orphan]]:
        """Return the adopted processes by attempt tag, or raise OSError.

        One that exits before its tag is read may belong to any attempt, and may have left a child.
        """
        if self._init.is_reaped:
            return {}
        table, known_pids = self._process_table, {self._init.pid, *self.running, *self.workers.idle_workers}
        adopted = table.list_adopted()
        for _ in range(_MAX_LISTING_COUNT):
            if not (listing := table.list_orphans(adopted, known_pids)) and not adopted:
                return {}
            orphans = self._group_by_tag(listing)
            if adopted <= (next_adopted := table.list_adopted()):
                return orphans
            adopted = next_adopted
        return self._sweep_orphans(known_pids)

    def _sweep_orphans(self, known_pids: set[int]) -> dict[int | None, set[Orphan]]:
        """Like `_group_orphans`, but without those of running attempts. Each pid is a `proc_pid`."""
        processes = self._group_by_tag(self._process_table.sweep_processes())
        # One that had gone before its tag was read belongs to no attempt. The sweep has covered its children.
        processes[None] = {each for each in processes.get(None, ()) if read_parent(each.proc_pid)}
        exiting_pids = set(filter(is_exiting, self.running))
        for pid in self.running.keys() - exiting_pids:
            processes.pop(self.running[pid].tag, None)
        for worker in self.workers.idle_workers.values():
            processes.pop(worker.tag, None)
        parents = {0, os.getpid(), self._init.pid, *exiting_pids}
        orphans = {
            tag: {each for each in members if each.pid not in known_pids and read_parent(each.pid) in parents}
            for tag, members in processes.items()
        }
        return {tag: members for tag, members in orphans.items() if members}

    def _group_by_tag(self, listing: Iterable[tuple[int, int]]) -> dict[int | None, set[Orphan]]:
        now_s, orphans = read_clock_s(), dict[int | None, set[Orphan]]()
        former_tags = self._orphan_tags if now_s < self._listed_at_s + _MAX_TAG_AGE_S else {}
        self._orphan_tags, self._listed_at_s = {}, now_s
        known_tags = {attempt.tag for attempt in self.attempts.values()}
        leaders = {attempt.pid: attempt for attempt in self.ending} | self.running
        for pid, proc_pid in listing:
            tag = former_tags[pid] if pid in former_tags else self._process_table.read_orphan_tag(proc_pid)
            self._orphan_tags[pid] = tag
            if tag not in known_tags:
                with contextlib.suppress(KeyError, ProcessLookupError):
                    tag = leaders[os.getpgid(pid)].tag  # It has changed its hard limit, but not its group.
            orphans.setdefault(tag, set()).add(Orphan(pid, proc_pid))
        return orphans

    def _kill_main_process(self, attempt: Attempt, kind: OutcomeKind, proc_pid: int) -> None:
        """Only after the SIGKILL is it certain whether the process has exited first, and has left others."""
        was_exiting = is_exiting(proc_pid)
        send_signal(attempt.pid, signal.SIGKILL)
        if not may_succeed(proc_pid):
            return
        if was_exiting or not is_killed(proc_pid):
            self._cut_wait_short(attempt, kind, Orphan(attempt.pid, proc_pid))
        else:  # Before Linux 5.17, /proc shows exit status 0 until a killed process has ended.
            attempt.signal_kind = attempt.signal_kind or kind

    def _cut_wait_short(self, attempt: Attempt, kind: OutcomeKind, *unreaped: Orphan) -> None:
        """An awaited process that is killed may have been about to finish, so the attempt is no success."""
        wait = attempt.leftover_wait = attempt.leftover_wait or LeftoverWait(attempt.pid)
        if wait.is_ended:
            return
        try:
            wait.cut_short(wait.checked_orphans or set())  # A listing examines the orphans of all attempts.
            for _ in range(2):  # The second listing has the children of a process that exited in the first.
                if not wait.is_cut_short:
                    wait.cut_short({*unreaped, *self._group_orphans().get(attempt.tag, ())})
        except OSError as error:
            wait.handle_error(error, is_final=True)
        if not attempt.exit_code and wait.is_cut_short:
            if self._is_walltime_ended:
                attempt.is_interrupted = True
            else:
                attempt.signal_kind = attempt.signal_kind or kind

    def _await_leftovers(self, attempt: Attempt, orphans: dict[int | None, set[Orphan]]) -> bool:
        """Return whether `attempt`, which has no main process any more, still waits for its other ones."""
        if attempt.leftover_wait is None and attempt.is_exit_own and attempt.tag in orphans:
            attempt.leftover_wait = LeftoverWait(
                attempt.pid,
                is_failed_rank=attempt.start.limits is None and attempt.exit_code != 0,
                is_signalled=attempt.signal_kind is not None,
            )
            if not attempt.start.queue_id:
                self._channel.enqueue(MainProcessExited(attempt.start.attempt_id))
        if (wait := attempt.leftover_wait) is None or wait.is_ended:
            return False
        try:
            wait.check_orphans(orphans.get(attempt.tag, set()))
        except OSError as error:
            wait.handle_error(error)
        if wait.is_ended and attempt.tag in orphans:
            send_signal(-attempt.pid, signal.SIGKILL)  # Its process group.
        return not wait.is_ended

    def _kill_orphans(self, orphans: dict[int | None, set[Orphan]], spared_tags: set[int]) -> set[int | None]:
        """Kill each adopted process that has none of `spared_tags`, and return their attempt tags.

        Every descendant of an ended attempt is such a process or descends from one. Killing one makes its
        children orphans for the next pass.
        """
        orphan_tags = orphans.keys() - spared_tags
        killed_orphans = {orphan for tag in orphan_tags for orphan in orphans[tag]}
        for orphan in killed_orphans:
            send_signal(orphan.pid, signal.SIGKILL)
        if killed_orphans:
            interval_s = 2 * self._retry_interval_s if killed_orphans == self._killed_orphans else 0.0
            self._retry_interval_s = min(max(interval_s, _MIN_RETRY_INTERVAL_S), _MAX_RETRY_INTERVAL_S)
            self._retry_at_s = read_clock_s() + self._retry_interval_s
        self._killed_orphans = killed_orphans
        return orphan_tags

    def _detach_worker(self, attempt: Attempt) -> None:
        if attempt.worker is not None:
            del self.worker_attempts[attempt.worker.socket.fileno()]
            self._poller.unregister(attempt.worker.socket)
            attempt.worker = None

    def _publish_outcomes(self, attempts: list[Attempt]) -> None:
        if not self.is_closed:
            self._require_init()
        self.outcomes.publish_outcomes(attempts)
        if not self.is_closed:  # After the close, the agent removes the cgroups.
            tags = {each.tag for each in self.attempts.values()}
            tags.update(worker.tag for worker in self.workers.idle_workers.values())
            self._process_table.remove_unused_tags(tags)
            if self._cgroups:
                self._cgroups.remove_unused(tags)
